package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestKeyRowsBehaveAsASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var rows keyRows
	var model []keyRow
	last := keyRow{revision: 1}
	for round := range 30 {
		for range random.IntN(2000) {
			if last = last.next(); random.IntN(4) > 0 {
				last = keyRow{revision: last.revision + 1}
			} else if random.IntN(50) == 0 { // as after an override, or a compaction of a long transaction
				last = keyRow{revision: last.revision + fleet.Revision(random.Int64N(3))<<random.IntN(40), part: last.part + random.Uint32N(1000)}
			}
			last.checksum = checksum(random.Uint32())
			rows.append(last)
			model = append(model, last)
		}
		kept := []float64{0, 0.02, 0.9}[round%3]
		model = slices.DeleteFunc(model, func(r keyRow) bool {
			found, ok := rows.find(keyRow{revision: r.revision, part: r.part})
			require.True(t, ok && found == r)
			if random.Float64() < kept {
				return false
			}
			rows.remove(r)
			_, ok = rows.find(r)
			require.False(t, ok)
			return true
		})
		at := keyRow{revision: fleet.Revision(random.Int64N(int64(last.revision) + 1))}
		i, _ := slices.BinarySearchFunc(model, at, keyRow.compare)
		require.True(t, slices.Equal(model[i:], slices.Collect(rows.from(at))))
		for ; i < len(model); i += 1 + random.IntN(20) {
			require.Equal(t, model[max(i-2, 0):i+1], rows.upTo(model[i], 3))
		}
		require.LessOrEqual(t, len(rows.chunks)*chunkBytes, 20*len(model)+chunkBytes, "a compaction frees chunks")
	}
}

// Each key is written again, in random order, with a compaction now and then.
func TestAnAgedDatabasesChecksumsTakeSixBytesARowOutsideTheHeap(t *testing.T) {
	const keys, compactEvery = 200_000, 2700
	var rows keyRows
	for i := range fleet.Revision(keys) {
		rows.append(keyRow{revision: i})
	}
	order, next := rand.New(rand.NewPCG(1, 2)).Perm(keys), fleet.Revision(keys)
	for replaced := range slices.Chunk(order, compactEvery) {
		slices.Sort(replaced)
		for range replaced {
			rows.append(keyRow{revision: next})
			next++
		}
		for _, old := range replaced {
			rows.remove(keyRow{revision: fleet.Revision(old)})
		}
	}
	require.Len(t, slices.Collect(rows.from(keyRow{})), keys)
	require.Less(t, (len(rows.chunks)+len(rows.pool.spare))*chunkBytes, 6*keys)
}

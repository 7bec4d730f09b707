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
		for range random.IntN(4 * chunkRows) {
			if last = last.next(); random.IntN(4) > 0 {
				last = keyRow{revision: last.revision + 1}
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
		require.True(t, slices.Equal(model[search(model, at):], slices.Collect(rows.from(at))))
		var room int
		for _, chunk := range rows.chunks {
			room += cap(chunk)
		}
		require.LessOrEqual(t, room, 3*len(model)+chunkRows, "a compaction gives memory back")
	}
}

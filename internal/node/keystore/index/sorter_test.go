package index

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

func TestASorterKeepsOneBatchInMemoryAndLeavesNoFile(t *testing.T) {
	const count = 4*batchItems + 5
	itemOf := func(n int, deaths bool) item {
		it := item{Row: rows.Row{Place: rows.Place{Revision: fleet.Revision(2 + n/3), Part: uint32(n % 3)}}}
		if deaths {
			it.dies, it.deleted = it.Revision+fleet.Revision(1+n%1000), n%2 == 0
		} else {
			it.Sum = uint32(n) * 0x9e3779b9
		}
		return it
	}
	for _, deaths := range []bool{false, true} {
		dir := t.TempDir()
		s := newSorter(dir, deaths)
		for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
			s.add(itemOf(n, deaths))
		}
		require.Less(t, cap(s.batch), 2*batchItems)
		require.LessOrEqual(t, len(s.scratch.rest), heldBytes)
		require.Positive(t, s.scratch.filed)
		n := 0
		require.NoError(t, s.each(func(it item) {
			if it != itemOf(n, deaths) {
				t.Fatalf("item %d is %+v", n, it)
			}
			n++
		}))
		require.Equal(t, count, n)
		s.close()
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

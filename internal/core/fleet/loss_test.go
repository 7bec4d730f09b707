package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGenerationsLossIsTheNextOneThoughRecoveriesCameBetween(t *testing.T) {
	all := Losses{{Opened: 2, Override: 3}, {Opened: 5, Override: 6}}
	for g, want := range map[Generation]Generation{1: 3, 2: 3, 3: 6, 5: 6, 6: 0} {
		loss, _ := all.Ending(g)
		require.Equal(t, want, loss.Override, g)
	}
}

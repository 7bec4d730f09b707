package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhenADefragmentationPays(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		file, used  int64
		halfFreeFor time.Duration
		want        bool
	}{
		"just compacted":         {400, 100, time.Minute, false},
		"free for long":          {400, 100, time.Hour, true},
		"too little to gain":     {60, 1, time.Hour, false},
		"mostly used":            {400, 300, time.Hour, false},
		"at the quota":           {950, 700, 0, true},
		"at the quota, and full": {950, 900, time.Hour, false},
	} {
		require.Equal(t, c.want, Room{File: c.file * mib, Used: c.used * mib, Quota: 1000 * mib}.Bloated(c.halfFreeFor), name)
	}
}

func TestAMemberThatIsListedAsNearItsQuotaIsDefragmentedAtOnce(t *testing.T) {
	require.True(t, Room{File: 850 << 20, Used: 600 << 20, Quota: 1000 << 20}.Bloated(0))
	require.False(t, Room{File: 790 << 20, Used: 500 << 20, Quota: 1000 << 20}.Bloated(0))
}

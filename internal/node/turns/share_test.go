package turns

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersOnOneMachineCountEachOtherUntilTheyAreIdle(t *testing.T) {
	t.Parallel()
	machine := t.TempDir()
	var shares []*Share
	for range 17 {
		shares = append(shares, &Share{Dir: machine})
	}
	require.Eventually(t, func() bool {
		fewest := len(shares)
		for _, s := range shares {
			fewest = min(fewest, s.Workers())
		}
		return fewest == len(shares)
	}, time.Minute, time.Millisecond)
	require.Equal(t, 1, (&Share{Dir: t.TempDir()}).Workers(), "another machine's")
	require.Equal(t, 1, new(Share).Workers())
	require.Eventually(t, func() bool { return shares[0].Workers() == 1 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return min(shares[0].Workers(), shares[1].Workers()) == 2 }, time.Minute, time.Millisecond)
}

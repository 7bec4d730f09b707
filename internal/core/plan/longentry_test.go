package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// atOneEntry has three voters at work on an entry for some time, while they commit more. The first begins it again when it is restarted,
// by the planner or at restartAt, unless that is zero.
func atOneEntry(takes, restartAt time.Duration) error {
	const step = 5 * time.Second
	s := healthy(3)
	s.loseQuorum()
	var began [3]time.Duration
	for at := step; at < takes; at += step {
		if at == restartAt {
			began[0] = at
		}
		for i := range began {
			s.see(i+1, func(v *Seen) {
				v.Member.Commit, v.Member.Latency, v.Member.Toiling = v.Member.Commit+1, at-began[i], at > began[i]
			})
		}
		if slices.Contains(s.after(step), "restart c.1 on m1") {
			began[0] = at
		}
		if s.Cluster.Phase != fleet.Open {
			return fmt.Errorf("the generation was closed after %v, and the next begins the entry again: %s", at, s.last.Conclusion)
		}
	}
	return nil
}

func TestALongEntryCostsNoGeneration(t *testing.T) {
	require.NoError(t, atOneEntry(10*time.Minute, 0))
	require.NoError(t, atOneEntry(20*time.Minute, 0))
	require.NoError(t, atOneEntry(10*time.Minute, 20*time.Second), "a voter restarts in its first minute")
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// A new generation would wait for the same disk.
func TestVotersOnOneJammedDiskAreNotRecovered(t *testing.T) {
	// Each commit takes a sync at the leader and then one at a follower, and no proof waits that long.
	const sync, commitEvery = 8 * time.Second, 16 * time.Second
	s := healthy(3)
	var result error
	for since := time.Duration(0); since < 2*sickGrace && result == nil; since += time.Second {
		for _, seen := range s.Volumes {
			commit := fleet.Index(10 + since/commitEvery)
			seen.Member.Proved, seen.Member.Latency, seen.Member.Commit, seen.Member.Applied = false, sync, commit, commit
		}
		s.after(time.Second)
		if s.Cluster.Phase != fleet.Open {
			result = fmt.Errorf("its generation is closed after %v: %s", since, s.last.Conclusion)
		}
	}
	known.Bug{Name: "a-jammed-disk-costs-a-generation", Symptom: "There is no quorum"}.Always(t, result)
}

package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestALoneDisputedCopysLastRevisionsAreArchivedUnderTheirNumbers(t *testing.T) {
	labelled := func(lost ...int) error {
		s := healthy(3)
		s.Cluster.Dispute = "the copies differ"
		for _, seen := range s.Volumes {
			seen.Member.Floor = fleet.Floor{Commit: entry(12), Revision: 9}
		}
		s.strand(lost...)
		p := planner{Observation: s.Observation, next: s.Cluster}
		tail := p.committed()
		require.Equal(t, entry(12), tail.Commit)
		if tail.Revision != 9 {
			return fmt.Errorf("the tail is stored under revision %d", tail.Revision)
		}
		return nil
	}
	require.NoError(t, labelled(1))
	known.Bug{Name: "a-lone-disputed-tail-has-no-revision", Symptom: "under revision 0"}.Always(t, labelled(1, 2))
}

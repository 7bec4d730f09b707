package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

func TestOnlyANewPriorityOrLabelLeavesALookStanding(t *testing.T) {
	for want, edit := range map[Version]func(*fleet.Cluster){
		2: func(c *fleet.Cluster) { c.Spec.Priority++ },
		1: func(c *fleet.Cluster) { c.Spec.Priority++; c.Members[0].Starts++ },
	} {
		g := newRig(t)
		g.decision = closes(g)
		g.lose(detect.Suspect, "a", "b")
		g.sightings["c"].Alarm = true
		g.step(Start{})
		g.beginLook()
		g.record = &Record{g.record.Clone(), 2}
		edit(&g.record.Cluster)
		g.step(alarmed(one[AskAgent](g)))
		require.Equal(t, want, one[Write](g).Next.Version)
		require.EqualValues(t, want-1, one[Decided](g).Seen.Cluster.Spec.Priority)
	}
}

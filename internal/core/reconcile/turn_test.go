package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

func TestARecoveryGivesUpItsTurnToLookBeforeItWaitsForTheLedger(t *testing.T) {
	g := newRig(t)
	g.decision = closes(g)
	g.lose(detect.Suspect, "a", "b")
	g.sightings["c"].Alarm = true
	g.step(Start{})
	g.beginLook()
	one[Yield](g)
	g.step(alarmed(one[AskAgent](g)))
	require.Equal(t, fleet.Closing, one[Write](g).Next.Phase)
	one[Release](g)
}

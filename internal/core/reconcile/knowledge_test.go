package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMirrorThatWasReadBeforeItWasMadeIsAskedAgain(t *testing.T) {
	var k knowledge
	c := &fleet.Cluster{State: fleet.State{Generation: 1, Phase: fleet.Open, Mirrors: []fleet.Mirror{{ID: "m", State: fleet.Attaching}}}}
	missing := fleet.MirrorTestimony{ID: "m", Fault: fleet.Refuse(fleet.Empty, "there is no such mirror")}
	k.hearMirror(c, missing, time.Time{})
	require.Len(t, k.heardOfMirrors(c), 1)
	c.Mirrors[0].State = fleet.InForce
	require.Empty(t, k.heardOfMirrors(c))
	k.hearMirror(c, missing, time.Time{})
	require.Len(t, k.heardOfMirrors(c), 1, "by now it is a finding")
}

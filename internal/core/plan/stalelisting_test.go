package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestALoneVoterIsNotGivenUpOnTheWordOfAMachineThatItHasLeft(t *testing.T) {
	s := laidOut(1, 0, 1, 2)
	s.settleMirrors()
	s.retired(9, nil)
	s.see(1, func(v *Seen) {
		v.Where.Machine, v.Member = machineID(3), nil
		v.Agent = &message.VolumeState{Fault: fleet.Refuse(fleet.OutOfReach, "it is not mounted")}
	})
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, s.last.Conclusion)
}

package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/admission"
	"requorum/internal/orchestrator"
)

func TestASlowMovesHedgeWaitsForEveryFirstMove(t *testing.T) {
	s := healthy(5)
	s.kill(3, 4, 5)
	s.loseQuorum()
	s.see(3, func(v *Seen) {
		v.Moving = &orchestrator.Call{Verb: orchestrator.Detach, Volume: vol(3), Machine: machineID(3)}
	})
	classes := func() (all []admission.Class) {
		for _, step := range s.last.Steps {
			all = append(all, step.Class)
		}
		return all
	}
	require.Equal(t, []string{"detach c.4 on m4", "detach c.5 on m5"}, s.after(hedgeDelay))
	require.Equal(t, []admission.Class{admission.Hedge, admission.Hedge}, classes())
	s.after(slowMove)
	require.Equal(t, []admission.Class{admission.Overtake, admission.Hedge}, classes())
}

func TestWithNoSoundVolumeAMajorityMustReturn(t *testing.T) {
	s := healthy(5)
	s.strand(1, 2, 3, 4, 5)
	s.next()
	require.Equal(t, Blocked, s.last.Verdict)
	require.Equal(t, 3, s.last.Block.Need)
}

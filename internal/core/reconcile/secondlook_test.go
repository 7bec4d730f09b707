package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// The voter hears its leader again, and its agent's last report is from before that.
func TestAnAlarmThatItsVoterHasTakenBackClosesNothing(t *testing.T) {
	g := newRig(t)
	g.decision = closes(g)
	g.lose(detect.Suspect, "a", "b")
	g.sightings["c"].Alarm = true
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	require.Empty(t, take[Write](g))
}

// alarmed is the answer of a leader that has lost its majority.
func alarmed(e AskAgent) Event {
	state := &message.VolumeState{Running: true, Address: fleet.Address{Control: string(e.Machine)}}
	return e.Answer(AgentWord{state, &message.MemberState{Leader: e.Identity.Member, Alarm: true}}, nil)
}

package reconcile

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// stricken has had its survivor's answer and alarm, and nothing from the ledger.
func stricken(t *testing.T, decide func(*rig) plan.Decision) *rig {
	g := newRig(t)
	g.decision = decide(g)
	g.lose(detect.Suspect, "a", "b")
	g.sightings["c"].Alarm = true
	g.step(Start{})
	g.step(one[AwaitTurn](g).Answer(None{}, nil))
	g.step(alarmed(one[AskAgent](g)))
	return g
}

func closes(g *rig) plan.Decision {
	closed := g.record.Clone()
	closed.Phase = fleet.Closing
	return plan.Decision{Record: &closed, Steps: []plan.Step{{Volume: closed.Members[2].Volume, Machine: "c", Testify: &message.TestifyRequest{}}}}
}

func (g *rig) store() {
	g.Helper()
	write := one[Write](g)
	g.record = &Record{write.Next.Cluster, g.record.Version + 1}
	g.step(write.Answer(g.record, nil))
}

func sealedWithoutFloors(t *testing.T) *rig {
	g := stricken(t, closes)
	require.Empty(t, take[ReadRecord](g))
	one[Decided](g)
	g.store()
	g.decision = plan.Decision{}
	g.step(one[Command](g).Answer(Reply{Testimony: &fleet.Testimony{Volume: g.record.Members[2].Volume}}, nil))
	g.step(one[AskOperators](g).Answer(None{}, nil))
	require.Empty(t, take[Decided](g))
	return g
}

func TestAGenerationClosesBeforeTheFloorsAreReadAndIsJudgedOnlyAfter(t *testing.T) {
	g := sealedWithoutFloors(t)
	floors := fleet.Floors{g.record.Identity(g.record.Members[0]).FloorKey(): {Starts: 3}}
	g.step(one[ReadFloors](g).Answer(floors, nil))
	require.Equal(t, floors, one[RaiseFloors](g).Floors)
	require.False(t, one[Decided](g).Looked)
}

func TestWithoutTheFloorsAVerdictNeedsALook(t *testing.T) {
	g := sealedWithoutFloors(t)
	g.step(one[ReadFloors](g).Answer(nil, errors.New("no quorum")))
	require.Empty(t, take[Decided](g))
	one[AwaitTurn](g)

	g = sealedWithoutFloors(t)
	g.step(News{})
	require.Empty(t, take[Decided](g))
	one[AwaitTurn](g)
}

func TestALookThatReadNoRecordLeadsToNothingButAClose(t *testing.T) {
	g := stricken(t, func(g *rig) plan.Decision { return plan.Decision{Steps: closes(g).Steps} })
	require.Empty(t, take[Command](g))
	g.sleep(0)
	g.step(one[AwaitTurn](g).Answer(None{}, nil))
	one[ReadRecord](g)
}

func TestATailIsSentWhileTheVerdictIsWrittenAndAgainIfItHasNotArrived(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		g := sealedWithoutFloors(t)
		next := g.record.Clone()
		next.Phase, next.Origin = fleet.Opening, fleet.Origin{Hot: true, Tail: []fleet.Stretch{{Mirror: "m"}}}
		g.decision = plan.Decision{Record: &next, Certificate: new(fleet.Certificate), Steps: []plan.Step{{Machine: "c", Carry: &message.CarryRequest{Origin: next.Origin}}}}
		g.step(one[ReadFloors](g).Answer(nil, nil))
		if relay := one[RelayTail](g); arrives {
			g.step(relay.Answer(None{}, nil))
		}
		require.Empty(t, take[Command](g))
		g.store()
		if !arrives {
			require.Empty(t, take[Command](g))
			g.step(one[RelayTail](g).Answer(None{}, nil))
		}
		require.NotNil(t, one[Command](g).Step.Carry)
	}
}

func TestAnEarlyLookEndsWhenAVerdictPutsTheWillInEffect(t *testing.T) {
	g := newRig(t)
	g.lose(detect.Suspect, "a", "b")
	g.step(Start{})
	g.beginLook()
	g.step(alarmed(one[AskAgent](g)))
	g.sleep(recheckEvery)
	require.True(t, g.r.look.early)
	require.Empty(t, take[Passed](g), "no report shows the alarm")

	g.record = &Record{g.record.Clone(), g.record.Version + 1}
	g.record.Will = &fleet.Will{Stage: fleet.WillInEffect}
	g.step(Nudge{})
	require.False(t, one[Passed](g).Acted)
}

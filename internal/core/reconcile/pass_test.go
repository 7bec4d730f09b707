package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

func TestAnOverrideOpensOnlyStraightAfterALook(t *testing.T) {
	g := newRig(t)
	g.record.Generation, g.record.Phase, g.record.Origin = 2, fleet.Opening, fleet.Origin{MinRevision: 1e9}
	opened := g.record.Clone()
	opened.Open(g.now)
	g.decision = plan.Decision{Record: &opened, WantsArchive: true}
	look := func(listing time.Duration) {
		require.Empty(t, take[Write](g))
		g.step(one[ReadRecord](g).Answer(g.record, nil))
		for _, e := range take[ReadFloors](g) {
			g.step(e.Answer(nil, nil))
			g.step(one[AskOperators](g).Answer(None{}, nil))
		}
		for _, e := range take[AskAgent](g) {
			g.step(e.Answer(AgentWord{Volume: &message.VolumeState{}}, nil))
		}
		g.sleep(listing)
		g.step(one[FindArchive](g).Answer(nil, nil))
	}
	g.step(Start{})
	g.step(one[AwaitTurn](g).Answer(None{}, nil))
	g.r.hearMirror(&g.record.Cluster, fleet.MirrorTestimony{ID: "m", Fault: fleet.Refuse(fleet.Unchecked, "no answer")}, g.now)
	look(0)
	g.sleep(3 * time.Second)
	g.step(one[TellStore](g).Answer(None{}, nil))
	look(3 * time.Second)
	look(0)
	require.Empty(t, g.r.heardOfMirrors(&g.record.Cluster), "a fault from before the wait")
	require.Empty(t, take[TellStore](g), "a store that is always slow would keep it shut")
	require.EqualValues(t, 2, one[Write](g).Next.Opened)
}

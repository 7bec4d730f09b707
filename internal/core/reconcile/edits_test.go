package reconcile

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestOnlyANewSpecLeavesALookStanding(t *testing.T) {
	for want, edit := range map[Version]func(*fleet.Cluster){
		2: func(c *fleet.Cluster) { c.Spec.Priority++; c.Spec.Members++; c.Spec.Tuning.QuotaBytes++ },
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

func TestAnEditThatOvertakesAWriteCostsARecoveryNoLook(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(*rig)
		stands bool
	}{
		"a setting":          {func(g *rig) { g.record.Spec.Retention++ }, true},
		"another's decision": {func(g *rig) { g.record.Serial++ }, false},
		"the look is old":    {func(g *rig) { g.record.Spec.Retention++; g.now = g.now.Add(2 * maxLook) }, false},
	} {
		g := newRig(t)
		g.decision = closes(g)
		g.lose(detect.Suspect, "a", "b")
		g.step(Start{})
		g.beginLook()
		g.step(leads(one[AskAgent](g)))
		g.sightings["c"].Alarm = true
		g.step(Report{})
		g.record = &Record{g.record.Clone(), 2}
		c.edit(g)
		g.step(one[Write](g).Answer(nil, fleet.Refuse(fleet.Mismatch, "the record has changed")))
		if c.stands {
			require.EqualValues(t, 2, one[Write](g).Next.Version, name)
		} else {
			require.Empty(t, take[Write](g), name)
		}
	}
}

func TestAnEditLeavesAnOverridesLookStanding(t *testing.T) {
	writesOnTheEdit := func(override *fleet.Override) error {
		g := newRig(t)
		g.record.Override = override
		g.decision = closes(g)
		g.lose(detect.Suspect, "a", "b")
		g.sightings["c"].Alarm = true
		g.step(Start{})
		g.beginLook()
		g.record = &Record{g.record.Clone(), 2}
		g.record.Spec.Priority++
		g.step(alarmed(one[AskAgent](g)))
		if writes := take[Write](g); len(writes) != 1 || writes[0].Next.Version != 2 {
			return errors.New("the edit has voided the look")
		}
		return nil
	}
	require.NoError(t, writesOnTheEdit(nil))
	known.Bug{Name: "edits-starve-an-override", Symptom: "has voided the look"}.Always(t, writesOnTheEdit(&fleet.Override{}))
}

package reconcile

import (
	"errors"
	"testing"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestAChangeOfPriorityCostsARecoveryNoLook(t *testing.T) {
	g := newRig(t)
	g.decision = closes(g)
	g.lose(detect.Suspect, "a", "b")
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	g.sightings["c"].Alarm = true
	g.step(Report{})
	g.record = &Record{g.record.Clone(), g.record.Version + 1}
	g.record.Spec.Priority++
	g.step(one[Write](g).Answer(nil, fleet.Refuse(fleet.Mismatch, "the record has changed")))
	g.sleep(detect.Timeout)
	var result error
	if len(take[Write](g)) == 0 && len(take[AwaitTurn](g)) > 0 {
		result = errors.New("it begins again")
	}
	known.Bug{Name: "edits-starve-a-recovery", Symptom: "begins again"}.Always(t, result)
}

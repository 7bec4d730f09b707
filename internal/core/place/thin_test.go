package place

import (
	"errors"
	"testing"

	"requorum/internal/lab/known"
)

// Two of three machines are dead in each zone. The last is the store.
func TestOneMachineInEachZoneAndTheStoreHoldADecision(t *testing.T) {
	r, floors := zonesOf("Y..", "Y..", "Y..", "Y")
	var result error
	if r.Held(history, floors) < history.Revision {
		result = errors.New("the decision waits for the dead")
	}
	known.Bug{Name: "no zone has half its holders", Symptom: "waits for the dead"}.Always(t, result)
}

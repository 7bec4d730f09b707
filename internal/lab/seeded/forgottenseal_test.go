package seeded

import (
	"errors"
	"testing"

	"requorum/internal/lab/known"
)

// One survey sees a mirror's seal and blocks the cluster. The mirror then goes back, and the next survey proves the old
// generation. It takes five faults, so a change that moves the draws needs a new seed.
func TestASealThatASurveySawIsNotForgotten(t *testing.T) {
	var result error
	if breach := runWith("ledger goes back to sealed mirrors", 512, nil).Breach; breach != nil {
		result = errors.New(breach.Promise)
	}
	known.Bug{Name: "a forgotten seal", Symptom: "the last generation that opened"}.Sometimes(t, result)
}

package reconcile

import (
	"testing"

	"requorum/internal/core/admission"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// An override passes over a volume that does not testify, long before one lost request would time out.
func TestALostRequestForThoroughTestimonyIsSentAgain(t *testing.T) {
	for _, class := range []admission.Class{admission.Down, admission.Hedge, admission.Background} {
		g := newRig(t)
		g.pass(plan.Step{Class: class, Testify: &message.TestifyRequest{Thorough: true}})
		one[Command](g)
		g.sleep(ResendAfter)
		one[Command](g)
	}
}

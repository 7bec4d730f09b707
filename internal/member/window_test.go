package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
	"requorum/internal/member/gate"
)

// A member of the generation before may be alive, with a proof from just before this process began.
func TestANewProcessAnswersNobodyUntilEveryOlderProofHasRunOut(t *testing.T) {
	c := newCluster(t)
	for range 3 { // a boot that is slower than the window shows nothing
		p := c.create(fleet.AsSource)
		began := time.Now()
		serve(time.Hour, p.run())
		require.GreaterOrEqual(t, time.Since(began), gate.Window)
		p.kill()
	}
}

package admin

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

// catchingUp shows one more machine at each listing.
type catchingUp struct {
	orchestrator.Scheduler
	known []scheduling.Machine
}

func (c *catchingUp) Machines(context.Context) ([]scheduling.Machine, error) {
	c.known = append(c.known, scheduling.Machine{})
	return c.known, nil
}

func TestApplyWaitsForAMachineThatHasJustJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Deps: Deps{Scheduler: new(catchingUp)}}
		machines, err := s.awaitMachines(t.Context(), 3)
		require.NoError(t, err)
		require.Len(t, machines, 3)
	})
}

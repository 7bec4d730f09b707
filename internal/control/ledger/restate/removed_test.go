package restate

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The person gave those volumes up, so their end is no new evidence.
func TestAnOverrideStandsWhenTheMachinesThatItGaveUpAreRemoved(t *testing.T) {
	held := restated(nameOnly, []Finding{holding(1, 1, 3), unread(2), unread(3)})
	held.Override = &fleet.Override{Plan: held.Unproved.Plan}
	after := restated(held, []Finding{holding(1, 1, 3), destroyed(2), destroyed(3)})
	require.NotNil(t, after.Unproved)
	var outcome error
	if after.Override == nil {
		outcome = errors.New("the override is dropped")
	}
	known.Bug{Name: "a-removal-drops-an-override", Symptom: "override is dropped"}.Always(t, outcome)
}

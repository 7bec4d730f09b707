package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// The person gave those volumes up, so their end is no new evidence.
func TestAnOverrideStandsWhenTheMachinesThatItGaveUpAreRemoved(t *testing.T) {
	held := restated(nameOnly, []Finding{holding(1, 1, 3), unread(2), unread(3)})
	held.Override = &fleet.Override{Plan: held.Hold.Plan}
	after := restated(held, []Finding{holding(1, 1, 3), destroyed(2), destroyed(3)})
	require.Equal(t, held, after)
	require.Equal(t, held, restated(held, []Finding{holding(1, 1, 3), destroyed(2), unread(3)}))

	for name, found := range map[string][]Finding{
		"the survivor is lost too": {destroyed(1), destroyed(2), destroyed(3)},
		"one is read":              {holding(1, 1, 3), destroyed(2), holding(3, 1, 3)},
		"another turns up":         {holding(1, 1, 3), destroyed(2), destroyed(3), unread(2000)},
		"a later generation shows": {holding(1, 2, 3), destroyed(2), destroyed(3)},
	} {
		require.Nil(t, restated(held, found).Override, name)
	}

	held.Override = nil
	require.Empty(t, restated(held, []Finding{holding(1, 1, 3), destroyed(2), destroyed(3)}).Blocked.Missing, "with no override, it waits for neither")
}

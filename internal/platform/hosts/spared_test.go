package hosts_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
)

func TestAMachineThatTheLedgerNeedsIsRemovedOnlyIfDestroyed(t *testing.T) {
	b := newBed(t)
	require.NoError(t, b.store.UpdateSettings(t.Context(), func(s *fleet.Settings) {
		s.Wardens.Current = fleet.WardenSet{Wardens: []fleet.Warden{{Machine: "m1"}}, Quorum: 1}
	}))
	_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1"})
	require.ErrorContains(t, err, "requorum drain m1")
	_, err = hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1", Destroyed: true})
	require.NoError(t, err)
}

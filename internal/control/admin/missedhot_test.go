package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestOnlyAHotRecoveryPutsATailInDoubt(t *testing.T) {
	history := api.History{Certificates: make([]fleet.Certificate, 2)}
	history.Certificates[0].Case.Opened = 1
	history.Certificates[1].Case.Opened, history.Certificates[1].Origin.Hot = 2, true
	require.False(t, recoveryLoss(history, 1, 2, fleet.Log{}).Carried)
	require.True(t, recoveryLoss(history, 2, 3, fleet.Log{}).Carried)
}

package keeper

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/mirror"
	"requorum/internal/lab/known"
)

func TestAKeeperThatRestartsWithNoLedgerTakesItsMemberBack(t *testing.T) {
	dir := t.TempDir()
	filled(t, dir, &mirror.Standing{Live: true}, 3)
	k, err := Open(Config{Dir: dir, Machine: "k", Ask: func(context.Context, []mirror.Ref) ([]mirror.Standing, error) {
		return nil, errors.New("the ledger has no quorum")
	}})
	require.NoError(t, err)
	_, err = connect(t, k)
	known.Bug{Name: "a-keeper-needs-the-ledger", Symptom: "the ledger has no quorum"}.Always(t, err)
}

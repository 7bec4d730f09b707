package keeper

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/mirror"
)

func withNoLedger(t *testing.T, dir string) *Keeper {
	k, err := Open(Config{Dir: dir, Machine: "k", Ask: func(context.Context, []mirror.Ref) ([]mirror.Standing, error) {
		return nil, errors.New("the ledger has no quorum")
	}})
	require.NoError(t, err)
	return k
}

// A machine's directory is moved to another host, and its mirror is sealed there. The first host has seen none of that.
func TestAKeeperOnTheCopyThatAMoveLeftAnswersNobodyWithNoLedger(t *testing.T) {
	left, moved := t.TempDir(), t.TempDir()
	filled(t, left, &mirror.Standing{Live: true}, 3)
	require.NoError(t, os.CopyFS(moved, os.DirFS(left)))
	require.True(t, withNoLedger(t, moved).Testify(ref.ID, true).Sealed)
	_, err := connect(t, withNoLedger(t, left))
	require.Error(t, err)
}

// Its disk may have gone back to before a seal, which only the ledger would know.
func TestAKeeperThatRestartsWithNoLedgerAnswersNobody(t *testing.T) {
	dir := t.TempDir()
	filled(t, dir, &mirror.Standing{Live: true}, 3)
	_, err := connect(t, withNoLedger(t, dir))
	require.ErrorContains(t, err, "the ledger has no quorum")
}

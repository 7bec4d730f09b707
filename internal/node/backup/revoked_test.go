package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAFleetThatWentBackToTheLastReleaseListsNoRevokedClients(t *testing.T) {
	s, ctx, floor := open(t, t.TempDir()), t.Context(), fleet.LedgerFloor{Fleet: "fleet", Revision: 7}
	lists := func() bool {
		whole, err := s.ListsRevoked(ctx, floor.Fleet)
		require.NoError(t, err)
		return whole
	}
	require.NoError(t, s.NoteRevokedClients(ctx, floor.Fleet, nil))
	require.NoError(t, os.Chtimes(filepath.Join(s.dir, RevokedKey(floor.Fleet)), time.Time{}, time.Now().Add(-time.Minute)))
	require.NoError(t, s.PutLedgerFloor(ctx, "op0", floor))
	require.True(t, lists())
	old, err := floor.Encode()
	require.NoError(t, err)
	require.NoError(t, s.write(ctx, floorKey(floor.Fleet, "op0"), old))
	require.False(t, lists())
}

package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOnlyABridgeOfTheGenerationThatOpenedIsABase(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	old := putAt(t, s, c, fleet.Generation(1).FirstTerm(), 10, []byte("x"))
	record := fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{
		Generation: 2, Opened: 2, History: 1e9, Losses: fleet.Losses{{Opened: 1, Override: 2}}, Openings: []fleet.OpenedAt{{Generation: 2}},
	}}
	first := fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 13}
	reaches := func() error {
		began, err := s.Began(t.Context(), record, func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error) { return nil, nil })
		require.NoError(t, err)
		furthest, err := s.Furthest(t.Context(), c, began)
		require.NoError(t, err)
		if furthest.Last != first {
			return errors.New("the store has no base for the new history")
		}
		return nil
	}
	putWhole(t, s, c, fleet.Position{Term: fleet.Generation(3).FirstTerm(), Index: 13})
	require.Error(t, reaches())
	whole := putWhole(t, s, c, first)
	require.NoError(t, reaches())
	require.Equal(t, []fleet.Backup{old}, listed(t, s, c), "a bridge is no snapshot")
	require.NoError(t, s.Delete(t.Context(), whole))

	require.NoError(t, s.PutBridge(t.Context(), c, Segment{After: old.Applied, Last: first, Revision: 1e9, At: time.Now()}, nil, Crossing{}))
	require.NoError(t, reaches())
}

func putWhole(t *testing.T, s *Store, c Cluster, applied fleet.Position) fleet.Backup {
	b, err := s.put(t.Context(), c, record{Backup: fleet.Backup{Applied: applied, Bytes: 1}, Bridge: true}, strings.NewReader("x"))
	require.NoError(t, err)
	return b
}

func TestANamesakesFirstDatabaseIsABaseOnlyOfItsFirstHistory(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	first := fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 1}, Revision: 1e9, Bytes: 1}
	_, err := s.put(t.Context(), c, record{Backup: first, Bridge: true}, strings.NewReader("x"))
	require.NoError(t, err)
	baseOf := func(history fleet.Revision) *fleet.Backup {
		base, err := s.bridged(t.Context(), fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{History: history, Openings: []fleet.OpenedAt{{Generation: 1}}}})
		require.NoError(t, err)
		return base
	}
	require.NotNil(t, baseOf(1e9))
	require.Nil(t, baseOf(2e9), "a rebuilt record may lack the override that began a later one")
	require.Nil(t, baseOf(1e9-1), "a member of an earlier release gives its database even after it has taken writes")
}

func TestAWholeBridgeIsKeptAsLongAsASnapshotWouldBe(t *testing.T) {
	dir := t.TempDir()
	s, c := open(t, dir), Cluster{"shop", "u"}
	stale := putWhole(t, s, c, fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 1})
	oldest := putAt(t, s, c, fleet.Generation(1).FirstTerm(), 10, []byte("x"))
	needed := putWhole(t, s, c, fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 13})
	for _, key := range []string{needed.Key, needed.Key + recordSuffix} {
		require.NoError(t, os.Chtimes(filepath.Join(dir, key), time.Time{}, time.Now().Add(-2*abandonedAfter)))
	}
	require.NoError(t, s.pruneBefore(t.Context(), c, oldest, nil))
	require.NoFileExists(t, filepath.Join(dir, stale.Key))
	require.FileExists(t, filepath.Join(dir, needed.Key))
	require.FileExists(t, filepath.Join(dir, needed.Key+recordSuffix))
}

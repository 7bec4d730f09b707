package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// storeOfSnapshots returns a store, and a function that gives cluster a a backup at an index.
func storeOfSnapshots(t *testing.T) (string, *backup.Store, func(fleet.Index) fleet.Backup) {
	dir := t.TempDir()
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	require.NoError(t, store.Mark(t.Context()))
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "a", "uid"), 0o700))
	return dir, store, func(i fleet.Index) fleet.Backup {
		at := fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: i}
		b := fleet.Backup{Key: fmt.Sprintf("a/uid/%016x-%016x-20260101T000000.000000000Z-1.db", uint64(at.Term), uint64(i)), Bytes: 1, Applied: at, Revision: fleet.Revision(i)}
		record, err := json.Marshal(b)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, b.Key), []byte("x"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, b.Key+".v1.json"), record, 0o600))
		return b
	}
}

func TestAnOlderBackupIsOfferedIfTheNewestRecordCannotBeRead(t *testing.T) {
	dir, store, put := storeOfSnapshots(t)
	older, newest := put(10), put(20)
	// The driver fails the reading of an object whose attributes it can't parse, even for root.
	require.NoError(t, os.WriteFile(filepath.Join(dir, newest.Key+".v1.json.attrs"), []byte("junk"), 0o600))
	rest, err := store.List(t.Context(), backup.Cluster{Name: "a", UID: "uid"})
	require.ErrorIs(t, err, backup.ErrSomeUnread)
	require.Equal(t, []fleet.Backup{older}, rest)

	o, c := &Operator{backups: store}, fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Generation: 1, Opened: 1}}
	offered := new(lookups).newest.get(t.Context(), c, patience{usual: lookupTimeout}, o.fallback)
	require.Error(t, offered.err, "a person must hear that there may be a fresher one")
	require.Equal(t, &older, offered.found)

	overridden := c
	overridden.Generation, overridden.Opened, overridden.History = 2, 2, 100
	found, err := o.fallback(t.Context(), overridden)
	require.Error(t, err)
	require.Nil(t, found, "it has a history that was given up")

	var l lookup[fleet.Backup]
	again := func() *fleet.Backup {
		l.done = nil
		return l.get(t.Context(), c, patience{usual: lookupTimeout}, o.fallback).found
	}
	require.Equal(t, &older, again())
	require.NoError(t, store.Delete(t.Context(), older))
	require.Nil(t, again(), "a stand-in is looked up afresh")
	put(10)
	attributes := filepath.Join(dir, newest.Key+".v1.json.attrs")
	require.NoError(t, os.Remove(attributes))
	require.Equal(t, &newest, again())
	require.NoError(t, os.WriteFile(attributes, []byte("junk"), 0o600))
	for range 2 {
		require.Equal(t, &newest, again(), "a passing error costs no writes")
	}
}

func TestWhatAnEarlierOutageFoundIsOfferedOnlyWhileItIsTheBest(t *testing.T) {
	for _, since := range []string{"more backups", "a pruning", "damage", "an override", "only the unread one"} {
		t.Run(since, func(t *testing.T) {
			dir, store, put := storeOfSnapshots(t)
			o, c := &Operator{backups: store}, fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Generation: 1, Opened: 1}}
			var l lookup[fleet.Backup]
			oldest, earlier := put(5), put(10)
			require.Equal(t, &earlier, l.get(t.Context(), c, patience{usual: lookupTimeout}, o.fallback).found)

			var want *fleet.Backup
			switch since {
			case "more backups":
				want = new(put(20))
			case "a pruning":
				require.NoError(t, store.Delete(t.Context(), oldest))
				require.NoError(t, store.Delete(t.Context(), earlier))
			case "damage":
				require.NoError(t, os.WriteFile(filepath.Join(dir, earlier.Key+".damaged"), nil, 0o600))
				want = &oldest
			case "an override":
				c.Generation, c.Opened, c.History = 2, 2, 100
			default:
				want = &earlier
			}
			require.NoError(t, os.WriteFile(filepath.Join(dir, put(30).Key+".v1.json.attrs"), []byte("junk"), 0o600))
			for range 2 {
				l.done = nil
				offered := l.get(t.Context(), c, patience{usual: lookupTimeout}, o.fallback)
				require.ErrorIs(t, offered.err, backup.ErrNewestUnread)
				require.Equal(t, want, offered.found)
			}
		})
	}
}

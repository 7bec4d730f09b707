package etcddir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
)

// install does what etcd does with a snapshot.
func install(t *testing.T, dataDir, content string) {
	m := locate(dataDir)
	require.NoError(t, os.MkdirAll(m.snap(), 0o700))
	require.NoError(t, os.WriteFile(m.incoming(1), []byte(content), 0o600))
	require.NoError(t, os.Rename(m.incoming(1), m.db()))
}

func requireFormers(t *testing.T, dataDir string, want map[fleet.Revision]string) {
	t.Helper()
	kept, err := Formers(dataDir)
	require.NoError(t, err)
	found := map[fleet.Revision]string{}
	for _, at := range kept {
		content, err := os.ReadFile(formerPath(dataDir, at))
		require.NoError(t, err)
		found[at] = string(content)
	}
	require.Equal(t, want, found)
}

func TestSnapshotAfterSnapshotLeavesOnlyTheFirstDatabaseAndTheLast(t *testing.T) {
	dir := t.TempDir()
	install(t, dir, "own")
	for i, next := range []string{"a", "b", "c", "d"} {
		require.NoError(t, KeepFormer(dir, fleet.Revision(8+i)))
		install(t, dir, next)
	}
	requireFormers(t, dir, map[fleet.Revision]string{8: "own", 11: "c"})

	require.NoError(t, KeepFormer(dir, 12))
	install(t, dir, "e")
	require.NoError(t, KeepFormer(dir, 12)) // a barred cluster's revision stands still
	install(t, dir, "f")
	require.NoError(t, KeepFormer(dir, 3)) // a wrong copy's may be anything
	install(t, dir, "g")
	requireFormers(t, dir, map[fleet.Revision]string{8: "own", 12: "d"})
}

func TestASnapshotThatRaftIgnoredLeavesNoFormerDatabase(t *testing.T) {
	dir := t.TempDir()
	install(t, dir, "own")
	require.NoError(t, KeepFormer(dir, 5))
	requireFormers(t, dir, map[fleet.Revision]string{})

	require.NoError(t, KeepFormer(dir, 9))
	install(t, dir, "a")
	requireFormers(t, dir, map[fleet.Revision]string{9: "own"})
}

func TestAPersonsCopyOfAFormerDatabaseIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	install(t, dir, "own")
	saved := filepath.Join(dir, "former.7.db.saved")
	require.NoError(t, os.WriteFile(saved, nil, 0o600))
	requireFormers(t, dir, map[fleet.Revision]string{})
	require.NoError(t, RemoveFormers(dir))
	require.FileExists(t, saved)
}

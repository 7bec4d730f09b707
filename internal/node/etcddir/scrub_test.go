package etcddir

import (
	"bytes"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

func TestAScrubFindsTheOldPagesThatAReadPassesOver(t *testing.T) {
	n := alone(t, "a")
	n.put("old/", 1, 100)
	n.put("new/", 200, 1000)
	n.stop()
	require.NoError(t, Scrub(n.dir))

	const pageBytes = 4096
	for name, spoil := range map[string]func(b []byte, key int){
		"a page of zeroes":   func(b []byte, key int) { clear(b[key/pageBytes*pageBytes:][:pageBytes]) },
		"a key's own length": func(b []byte, key int) { b[key-1] = 0xff },
		"a revision":         func(b []byte, key int) { b[key-12] ^= 0x40 },
	} {
		dir := clone(t, n.dir)
		edit(t, DatabasePath(dir), func(b []byte) []byte {
			for _, at := range occurrences(b, "old/") {
				spoil(b, at)
			}
			return b
		})
		_, err := Read(dir)
		require.NoError(t, err, name)
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(Scrub(dir)), name)
	}
}

// `etcdutl snapshot restore --bump-revision` marks the new revision with a row that holds no key.
func TestARestoreWithABumpedRevisionIsSound(t *testing.T) {
	n := alone(t, "a")
	n.put("k/", 3, 10)
	n.stop()
	saved, restored := filepath.Join(t.TempDir(), "snapshot.db"), filepath.Join(t.TempDir(), "etcd")
	require.NoError(t, WriteSnapshot(n.dir, n.read().Log.Last, saved))
	require.NoError(t, snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: saved, OutputDataDir: restored, Name: n.name, PeerURLs: []string{n.peer}, InitialCluster: n.name + "=" + n.peer,
		RevisionBump: 1000, MarkCompacted: true,
	}))
	n.dir = restored
	n.start().ready().put("later/", 1, 10)
	n.stop()
	require.NoError(t, Scrub(n.dir))

	var lines bytes.Buffer
	require.NoError(t, Salvage(n.dir, fleet.Loss{KeptRevision: 1}, &lines))
	require.Equal(t, 4, bytes.Count(lines.Bytes(), []byte(`{"from":"database"`)), lines.String())
	require.Len(t, regexp.MustCompile(`"from":"database".*"op":"put"`).FindAll(lines.Bytes(), -1), 4, lines.String())
}

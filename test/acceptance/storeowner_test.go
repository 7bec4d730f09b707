package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func newKeyFile(t *testing.T) string {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(key.String()), 0o600))
	return path
}

func (h smallHosts) restartOperator(flags ...string) {
	h.stop[h.operator]()
	h.stop[h.operator] = h.serve(h.operator, append(flags, "--backup-every", "0")...)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "list") })
}

// A copy in another Kubernetes cluster differs from its original only in the installation that its operators are given.
func TestAnotherInstallationOfAFleetWritesNothingUntilItClaimsTheStore(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 21000)
	h.create()
	h.run("backup", "shop")
	refused := func() {
		h.eventually(func(t *assert.CollectT) {
			out, _ := h.try("backup", "shop")
			require.Contains(t, out, "another installation of this fleet")
		})
	}
	h.restartOperator("--installation", "copy")
	refused()
	require.Len(t, h.snapshotRecords(h.store), 1)

	h.run("store", "claim", "--reason", "the original is gone")
	h.run("backup", "shop")
	h.restartOperator()
	refused()
	require.Len(t, h.snapshotRecords(h.store), 2)
}

func TestOnlyAClaimMovesAFleetToANewStore(t *testing.T) {
	t.Parallel()
	h, next := onSmallHosts(t, 22000), t.TempDir()
	h.create()
	h.restartOperator("--backup-url", next)
	h.await(message.Healthy, 1)
	out, err := h.try("backups", "shop")
	require.Error(t, err, out)
	require.Contains(t, out, "requorum store claim")
	h.run("store", "claim")
	h.run("backups", "shop")
}

func TestMachinesWithNoKeyArchiveWithoutTheOperatorsAndRestore(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 23000)
	keyed := []string{"--backup-url", "file://" + h.store + "?key=" + newKeyFile(t), "--lease", "10m"} // the machines have joined without it
	h.restartOperator(keyed...)
	h.create()
	etcd := h.members()
	h.awaitArchived(h.put(etcd, "first"))
	segments := func() []string {
		found, _ := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*", "*.gz")) // the pattern is well formed
		return found
	}

	h.stop[h.operator]()
	for _, dir := range h.machines {
		h.stop[dir]()
		h.stop[dir] = h.serve(dir)
	}
	before := len(segments())
	h.eventually(func(t *assert.CollectT) {
		h.put(etcd, "second")
		require.Greater(t, len(segments()), before)
	})
	for _, segment := range segments() {
		stored, err := os.ReadFile(segment)
		require.NoError(t, err)
		require.Regexp(t, "^age-encryption", string(stored))
	}

	h.stop[h.operator] = h.serve(h.operator, keyed...)
	h.await(message.Healthy, 1)
	h.run("restore", "shop", "--to-revision", "3", "--as", "restored")
}

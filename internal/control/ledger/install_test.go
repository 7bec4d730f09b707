//go:build external

package ledger

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// A power cut could otherwise keep the new manifest and undo the renames, so that a new member ran on the old data.
func TestTheRenamesOfAnInstallAreSyncedBeforeItsManifestIsWritten(t *testing.T) {
	const traced = "REQUORUM_TEST_INSTALL"
	if dir := directory(os.Getenv(traced)); dir != "" {
		require.NoError(t, (&replica{dir: dir, notes: &notebook{dir: dir}}).become(fleet.NewMemberID(1, 2), 0))
		return
	}
	dir := directory(filepath.Join(t.TempDir(), "ledger"))
	require.NoError(t, errors.Join(os.MkdirAll(dir.data(), 0o700), os.Mkdir(dir.staging(), 0o700)))
	strace := exec.Command("strace", "-f", "-y", "-e", "trace=/^rename,fsync", "-e", "signal=none", os.Args[0], "-test.run=^"+t.Name()+"$")
	strace.Env = append(os.Environ(), traced+"="+string(dir))
	calls, err := strace.CombinedOutput()
	require.NoError(t, err, "%s", calls)
	require.Regexp(t, `(?s)/etcd\.old".*/etcd\.new".*fsync\(\d+<[^>]*/ledger>.*/replica\.json"`, string(calls))
}

//go:build external

package acceptance

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/drilltest"
)

func in(dir string, program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	return cmd
}

// runsTheDemo runs a binary far from any checkout, with no other program on its PATH.
func runsTheDemo(t *testing.T, binary string) {
	require.Regexp(t, `^requorum version \S+ \(etcd 3\.7`, must(t, exec.Command(binary, "--version")))
	drilltest.AwaitRoom(t)
	demo := in(t.TempDir(), binary, "demo")
	demo.Env = []string{"PATH=" + filepath.Dir(binary), "TMPDIR=" + t.TempDir()}
	t.Log(must(t, demo))
}

func TestTheReleaseArchiveRunsTheDemo(t *testing.T) {
	t.Parallel()
	dist := t.TempDir()
	archive := strings.TrimSpace(must(t, exec.Command("../../scripts/release", dist, runtime.GOARCH)))
	must(t, in(dist, "sha256sum", "--check", "SHA256SUMS"))
	must(t, in(dist, "tar", "-xzf", archive))
	runsTheDemo(t, filepath.Join(strings.TrimSuffix(archive, ".tar.gz"), "requorum"))
}

func TestAnInstallFromAGitURLRunsTheDemo(t *testing.T) {
	t.Parallel()
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	clone, bin := t.TempDir(), t.TempDir()
	must(t, exec.Command("git", "clone", "--quiet", "file://"+checkout, clone))
	install := in(clone, "go", "install", "./cmd/requorum")
	install.Env = append(os.Environ(), "GOBIN="+bin)
	must(t, install)
	require.NoError(t, os.RemoveAll(clone))
	runsTheDemo(t, filepath.Join(bin, "requorum"))
}

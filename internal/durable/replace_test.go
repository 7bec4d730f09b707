package durable

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireReads(t *testing.T, path, want string) {
	t.Helper()
	text, err := ReadReplaced(path, func(text []byte) bool { return bytes.HasSuffix(text, []byte(".")) })
	require.NoError(t, err)
	require.Equal(t, want, string(text))
}

func TestAReplacedFileIsAsEarlierReleasesLeftIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	for _, text := range []string{"first.", "second."} {
		require.NoError(t, Replace(path, []byte(text)))
		found, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, text, string(found))
		require.NoFileExists(t, nextOf(path))
	}
}

func TestWhatALossOfPowerLeavesIsReadAndThenReplaced(t *testing.T) {
	for left, want := range map[string]string{"new.": "new.", "ne": "old.", "": "old."} {
		path := filepath.Join(t.TempDir(), "f")
		require.NoError(t, Replace(path, []byte("old.")))
		require.NoError(t, os.WriteFile(nextOf(path), []byte(left), 0o600))
		requireReads(t, path, want)
		require.NoError(t, Replace(path, []byte("newest.")))
		requireReads(t, path, "newest.")
	}
}

func TestAJottingIsReadAndLeavesTheSyncedFileAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Replace(path, []byte("old.")))
	require.NoError(t, Jot(path, []byte("new.")))
	requireReads(t, path, "new.")
	require.NoError(t, os.Truncate(nextOf(path), 0))
	requireReads(t, path, "old.")
	require.NoError(t, Jot(path, []byte("newest.")))
	requireReads(t, path, "newest.")
}

func TestFurtherJottingsLeaveItAloneToo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, Replace(path, []byte("old.")))
	for _, text := range []string{"the first.", "less."} {
		require.NoError(t, JotAgain(path, []byte(text)))
		requireReads(t, path, text)
	}
	require.NoError(t, os.Truncate(nextOf(path), 0))
	requireReads(t, path, "old.")
}

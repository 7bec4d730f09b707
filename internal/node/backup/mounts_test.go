package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADirectoryIsMarkedOnceTwoOperatorsShareIt(t *testing.T) {
	s := openUnmarked(t, t.TempDir())
	for range 2 {
		require.ErrorIs(t, s.Found(t.Context(), "fleet", "op0"), ErrUnmarked)
	}
	require.NoError(t, s.Found(t.Context(), "fleet", "op1"))
	require.NoError(t, s.marked(t.Context()))
}

func TestAMountPointWithNothingOnItIsNotMarked(t *testing.T) {
	top := t.TempDir()
	defer func(wanted, present string) { wantedMounts, presentMounts = wanted, present }(wantedMounts, presentMounts)
	wantedMounts, presentMounts = filepath.Join(top, "fstab"), filepath.Join(top, "mounts")
	root, line := "/dev/vda / ext4 rw 0 0\n", "filer:/backups "+top+`/the\040mount/ nfs nofail 0 0`+"\n"
	require.NoError(t, os.Mkdir(top+"/the mount", 0o700))
	require.NoError(t, os.Symlink("the mount", top+"/link"))
	require.NoError(t, os.WriteFile(wantedMounts, []byte(root+"#old "+top+" nfs\n"+line), 0o600))
	require.NoError(t, os.WriteFile(presentMounts, []byte(root), 0o600))
	for _, dir := range []string{"/the mount", "/the mount/store", "/link/store"} {
		require.ErrorIs(t, openUnmarked(t, top+dir).Found(t.Context(), "fleet", ""), ErrUnmounted, dir)
	}
	require.NoError(t, openUnmarked(t, top+"/the mountain").Found(t.Context(), "fleet", ""))

	require.NoError(t, os.WriteFile(presentMounts, []byte(root+line), 0o600))
	require.NoError(t, openUnmarked(t, top+"/link/store").Found(t.Context(), "fleet", ""))
	require.FileExists(t, top+"/the mount/store/"+markKey)
}

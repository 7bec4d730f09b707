package hosts_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
)

func TestACrashBeforeADeletionsCheckLosesNothing(t *testing.T) {
	dir := orchestrator.MachineDir(t.TempDir())
	require.NoError(t, os.MkdirAll(filepath.Join(string(dir), "unchecked", "shop.1", "data"), 0o700))
	_, err := hosts.OpenDisks(hosts.Machine{}, dir)
	require.NoError(t, err)
	require.DirExists(t, filepath.Join(dir.Volume("shop.1"), "data"))
}

package hosts_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
)

func TestAMachineDoesNotStartWithoutItsListOfVolumes(t *testing.T) {
	dir := orchestrator.MachineDir(t.TempDir())
	start := func() error { _, err := hosts.OpenDisks(hosts.Machine{}, dir); return err }
	require.NoError(t, start())
	require.NoError(t, start())

	placements := filepath.Dir(dir.Placement("shop.1"))
	require.NoError(t, os.RemoveAll(placements))
	mark := filepath.Join(placements, "mounted.txt")
	require.ErrorContains(t, start(), mark)
	require.ErrorContains(t, start(), mark, "nor at a second try")
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	require.NoError(t, start())
}

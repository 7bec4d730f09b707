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
	require.NoError(t, os.MkdirAll(filepath.Join(string(dir), "unchecked-shop.1", "data"), 0o700))
	_, err := hosts.OpenDisks(hosts.Machine{}, dir)
	require.NoError(t, err)
	require.DirExists(t, filepath.Join(dir.Volume("shop.1"), "data"))
}

// A disk with no free block has no room for one.
func TestAMachineStartsWithNoDirectoryThatTheLastReleaseLacked(t *testing.T) {
	dir := t.TempDir()
	_, err := hosts.OpenDisks(hosts.Machine{}, orchestrator.MachineDir(dir))
	require.NoError(t, err)
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	var made []string
	for _, entry := range entries {
		if entry.IsDir() {
			made = append(made, entry.Name())
		}
	}
	require.ElementsMatch(t, []string{"placements", "trash", "volumes"}, made)
}

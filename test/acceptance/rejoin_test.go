package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
)

// On Kubernetes this is a pod that gets the claim of a machine which was scaled away.
func TestARemovedMachinesEmptyDiskJoinsUnderANewTag(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	u.run("init", "--operator", "a="+host+":4300", "--backup-url", t.TempDir())
	u.serve(filepath.Join(u.dir, "operators", "op0"))
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	disk, token := filepath.Join(sites, "disk"), u.file(u.run("token"))
	join := []string{"join", disk, "--token-file", token, "--name", "pod", "--tag", "--zone", "a", "--host", host, "--port", "4400"}
	first := report[map[string]string](t, u, join...)["name"]
	u.run("machines", "remove", first)

	volume := filepath.Join(disk, "volumes", "shop.1")
	require.NoError(t, os.MkdirAll(volume, 0o700))
	out, err := u.try(join...)
	require.Error(t, err)
	require.Contains(t, out, "still has its volumes")

	require.NoError(t, os.Remove(volume))
	second := report[map[string]string](t, u, join...)["name"]
	require.NotEqual(t, first, second)
	require.FileExists(t, filepath.Join(disk, "removed", first, "part.json"))
	u.serve(disk)
	u.eventually(func(t *assert.CollectT) {
		machines := report[[]hosts.MachineState](t, u, "machines")
		require.Len(t, machines, 1)
		require.Equal(t, []any{second, false}, []any{string(machines[0].ID), machines[0].Silent})
	})
}

package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
)

// A directory of each operator's own stands for the bare mount point on its host.
func TestANewFleetWhoseStoreIsNotMountedOpensNoEmptyNamesake(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	lost := up(t, "backups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop}]")
	lost.run("backup", "shop")
	lost.run("down")

	u, host, sites := onHosts(t)
	u.run("init", "--operator", "a="+host+":23000", "--operator", "b="+host+":23010", "--operator", "c="+host+":23020", "--backup-url", store)
	mounts := []string{t.TempDir() + "/mount", t.TempDir() + "/mount", t.TempDir() + "/mount"}
	for i, mount := range mounts {
		require.NoError(t, os.Mkdir(mount, 0o700))
		u.serve(filepath.Join(u.dir, "operators", fmt.Sprint("op", i)), "--backup-url", mount)
	}
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c"} {
		u.run("join", filepath.Join(sites, zone), "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(23100+300*i))
		u.serve(filepath.Join(sites, zone))
	}
	file := u.file("clusters: [{name: shop}]")
	out, err := u.try("apply", "-f", file)
	require.Error(t, err, out)
	require.Contains(t, out, "may not be mounted")

	for _, mount := range mounts {
		u.eventually(func(t *assert.CollectT) {
			require.NoError(t, os.RemoveAll(mount))
			require.NoError(t, os.Symlink(store, mount))
		})
	}
	require.Contains(t, u.run("apply", "-f", file), "BLOCKED")
}

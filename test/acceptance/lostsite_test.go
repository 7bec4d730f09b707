package acceptance

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

// objectsOf returns the contents of every file in the store that lies under one of the UIDs.
func objectsOf(t *testing.T, store string, uids ...fleet.ClusterUID) map[string]string {
	all := map[string]string{}
	require.NoError(t, filepath.WalkDir(store, func(path string, entry fs.DirEntry, _ error) error {
		for _, uid := range uids {
			if strings.Contains(path, "/"+string(uid)) && !entry.IsDir() {
				content, err := os.ReadFile(path)
				all[path] = string(content)
				return err
			}
		}
		return nil
	}))
	return all
}

func TestANewFleetOnALostOnesStoreOpensNoEmptyNamesake(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	site := "lease: 2s\nbackups: {url: 'file://" + store + "', every: 720h}\n"
	const clusters = "clusters: [{name: shop}, {name: bank}]"
	lost := up(t, site+clusters)
	lost.put(lost.etcd(), "in the snapshot")
	lost.run("backup", "shop")
	lost.awaitArchived(lost.put(lost.etcd(), "only in the archive"))
	want, reached := lost.contents("shop")
	lost.eventually(func(t *assert.CollectT) { // it has no snapshot, and no record
		require.Positive(t, report[struct{ NewestRevision int64 }](t, lost, "backups", "bank").NewestRevision)
	})
	summary := func(t require.TestingT, u user, name string) message.Summary {
		return report[access.Explanation](t, u, "explain", name).Summary
	}
	shop, bank := summary(t, lost, "shop").UID, summary(t, lost, "bank").UID
	lost.run("down")
	left := objectsOf(t, store, shop, bank)

	u := up(t, site+"clusters: []")
	file := u.file(clusters)
	require.Contains(t, u.run("apply", "-f", file, "--dry-run"), "BLOCKED")
	require.NoError(t, os.Rename(store, store+".away"))
	out, err := u.try("apply", "-f", file)
	require.Error(t, err, out)
	require.NoError(t, os.Rename(store+".away", store))

	printed := regexp.MustCompile(`requorum (restore shop .*)`).FindStringSubmatch(u.run("apply", "-f", file))
	require.NotNil(t, printed)
	u.await(message.Blocked, 1)
	require.Equal(t, shop, summary(t, u, "shop").UID)
	require.Contains(t, u.run("plan", "shop"), printed[0])
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("status") // it exits 3 while a cluster is blocked
		require.Contains(t, out, "wait to be restored")
	})
	require.Contains(t, u.run("explain", "shop"), printed[0])
	out, err = u.try("restore", "shop", "--latest", "--accept-data-loss", "--reason", "it may still run")
	require.Error(t, err)
	require.Contains(t, out, "--confirm-stopped")

	must(t, exec.Command("sh", "-c", u.binary+" "+printed[1]))
	got, revision := u.contentsNow("shop")
	require.Equal(t, want, got)
	require.Greater(t, revision, reached)
	u.run("backup", "shop")
	u.run("audit")

	require.Equal(t, message.Blocked, summary(t, u, "bank").State)
	u.run("delete", "bank", "--destroy-data")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "apply", "-f", file)
		require.Equal(t, message.Healthy, summary(t, u, "bank").State)
	})
	require.Equal(t, left, objectsOf(t, store, shop, bank), "only the lost fleet has written there")
}

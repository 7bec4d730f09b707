package acceptance

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// filesWith lists the files under a directory that have some text, but for the parts' own logs.
func filesWith(dir, text string) (found []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
		if err != nil || !entry.Type().IsRegular() || strings.Contains(path, "/logs/") {
			return nil
		}
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			found = append(found, path)
		}
		return nil
	})
	return found
}

func (u user) membersOf(cluster string) []sim.Process {
	return slices.DeleteFunc(report[[]sim.Process](u.t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" || p.Cluster != cluster })
}

func TestADrainMovesWhatAnOverrideKept(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, shopFleet+fmt.Sprintf("world: {volumes: local}\nbackups: {url: 'file://%s', every: 720h}\n", store))
	shop := report[access.Explanation](t, u, "explain", "shop").Record
	keeper, members := string(shop.Mirrors[0].Keeper), u.membersOf("shop")
	survivor := members[slices.IndexFunc(members, func(p sim.Process) bool { return strings.HasPrefix(p.Machine, "z1") })]
	u.run("pause", "shop", "--reason", "so that the survivor stays behind")
	u.run("sim", "kill", survivor.Machine)
	u.put(u.etcd(), "given-up")
	u.run("sim", "kill", "z0")
	u.run("sim", "kill", keeper)
	u.run("sim", "revive", survivor.Machine)
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, survivor.Name, report[struct{ Block struct{ Source string } }](t, u, "plan", "shop").Block.Source)
	})
	require.Contains(t, u.run("plan", "shop"), fmt.Sprintf("the mirror of %s on %s", shop.Mirrors[0].Of.Volume, keeper))
	u.overrideShop()
	u.eventually(func(t *assert.CollectT) {
		require.Greater(t, report[access.Explanation](t, u, "explain", "shop").Record.Opened, shop.Opened)
	})
	u.run("sim", "revive", "all")
	u.await(message.Healthy, 2)

	salvaged := func(t *assert.CollectT) {
		out, err := u.try("salvage", "shop")
		require.NoError(t, err, out)
		require.Contains(t, out, `"key":"given-up"`)
	}
	u.eventually(salvaged)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "drain", "z0", keeper) }) // an operator has only just started
	u.eventually(func(t *assert.CollectT) { require.Empty(t, filesWith(filepath.Join(u.dir, "machines"), "given-up")) })
	u.eventually(salvaged)
	kept := report[[]api.KeptVolume](t, u, "salvage", "shop", "--list")
	require.Len(t, kept, 3)
	for _, k := range kept {
		require.Contains(t, filesWith(store, "given-up"), filepath.Join(store, k.Uploaded))
	}
	require.Contains(t, must(t, exec.Command("tar", "-tf", filepath.Join(store, kept[0].Uploaded))), "etcd/member/snap/db")

	u.run("delete", "shop", "--destroy-data")
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "erase", "shop", "--uid", string(shop.UID), "--destroy-data") })
	require.Empty(t, filesWith(store, "given-up"))
}

// One copy of shop's data is with a keeper that is away for the deletion, and one is on a volume of another cluster.
func TestADeletionReachesEveryCopyOfItsClustersDataAndNoOtherClusters(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 2s\nrebalance: false\nclusters: [{name: shop, mirror: all}, {name: other, mirror: none}, {name: third, mirror: none}]")
	shop := u.awaitMirrors(1)
	u.put(u.etcd(), "secret")
	plant := func(cluster string) (machine string) {
		from, to := u.membersOf("shop")[0], u.membersOf(cluster)[0]
		u.run("pause", "--fleet", "--reason", "so that no operator sees half a copy")
		u.run("sim", "pause", from.Machine)
		u.run("sim", "kill", to.Machine)
		must(t, exec.Command("sh", "-c", `find "$2" -mindepth 1 -delete && cp -a "$1/." "$2"`, "sh", from.Volume, to.Volume))
		u.run("sim", "resume", from.Machine)
		return to.Machine
	}
	u.eventually(func(t *assert.CollectT) { require.NotEmpty(t, filesWith(u.membersOf("shop")[0].Volume, "secret")) })

	// No agent has shown this one when its cluster is deleted.
	dead := plant("third")
	u.run("delete", "third", "--destroy-data", "--no-backup")
	u.run("resume", "--fleet")
	u.eventually(func(t *assert.CollectT) {
		block := report[access.Explanation](t, u, "explain", "third").Record.Blocked
		require.NotNil(t, block)
		require.Equal(t, fleet.Foreign, block.Cause)
	})
	u.run("sim", "revive", dead)

	u.run("sim", "revive", plant("other"))
	u.run("resume", "--fleet")
	u.eventually(func(t *assert.CollectT) { require.Contains(t, u.run("explain", "other"), "holds the data of shop") })

	keeper := string(u.awaitMirrors(shop.Generation).InForce(shop.Generation)[0].Keeper)
	u.run("pause", "shop", "--reason", "so that the mirror is not replaced")
	u.run("sim", "kill", keeper)
	u.run("delete", "shop", "--destroy-data", "--no-backup")
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[[]message.Summary](t, u, "list"), 1) })
	u.run("sim", "revive", keeper)
	u.eventually(func(t *assert.CollectT) { require.Empty(t, filesWith(filepath.Join(u.dir, "machines"), "secret")) })
}

// The record forgets a released mirror while its keeper is away, and that alone deletes nothing.
func TestAMirrorThatReturnsUnlistedIsListedAndThenDeleted(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	mirror := report[access.Explanation](t, u, "explain", "shop").Record.Mirrors[0]
	files := func(t require.TestingT) []string {
		found, err := filepath.Glob(filepath.Join(u.dir, "machines", string(mirror.Keeper), "agent", "mirrors", string(mirror.ID)+".*"))
		require.NoError(t, err)
		return found
	}
	forgotten := func(t *assert.CollectT) {
		record := report[access.Explanation](t, u, "explain", "shop").Record
		require.Nil(t, record.Mirror(mirror.ID))
	}
	u.run("sim", "kill", string(mirror.Keeper))
	u.eventually(forgotten)
	require.NotEmpty(t, files(t))
	u.run("sim", "revive", string(mirror.Keeper))
	u.eventually(func(t *assert.CollectT) { require.Empty(t, files(t)) })
	u.eventually(forgotten)
}

//go:build external

package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/wire/api"
)

var (
	build01       = sync.OnceValues(func() (string, error) { return drilltest.BuildRelease("35b5c1e1") })
	buildBefore01 = sync.OnceValues(func() (string, error) { return drilltest.BuildRelease("ddde32ba") })
)

// program returns an earlier release's. Call it before a fleet is started, whose time limit would count the build.
func program(t *testing.T, build func() (string, error)) string {
	drilltest.Binary(t)
	binary, err := build()
	require.NoError(t, err)
	return binary
}

func (u user) with(binary string) user {
	u.binary = binary
	return u
}

// restartOn puts another program in the place of each part.
func (h smallHosts) restartOn(binary string, dirs ...string) {
	for _, dir := range dirs {
		h.stop[dir]()
		if dir == h.operator {
			h.stop[dir] = h.with(binary).serve(dir, smallHostsFlags...)
		} else {
			h.stop[dir] = h.with(binary).serve(dir)
		}
	}
}

// madeBy returns a fleet that an earlier release made and still runs, with this release's command.
func madeBy(t *testing.T, old string) smallHosts {
	u, host, sites := onHosts(t)
	h := u.with(old).startSmallHosts(host, sites, 11000)
	h.create()
	h.put(h.members(), "before")
	h.binary = u.binary
	return h
}

func (h smallHosts) awaitOutput(text string, args ...string) {
	h.t.Helper()
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try(args...)
		require.Contains(t, out, text)
	})
}

func (h smallHosts) awaitVersion(want fleet.Version) {
	h.t.Helper()
	h.eventually(func(t *assert.CollectT) {
		require.Equal(t, want, report[api.Upgrade](t, h.user, "upgrade", "status").FleetVersion)
	})
}

func TestAnUpgradeIsFinishedOnlyOnceEveryPartRunsTheRelease(t *testing.T) {
	t.Parallel()
	old := program(t, build01)
	h := madeBy(t, old)
	h.requireExit(3, "upgrade the operators first", "upgrade", "finish")

	h.restartOn(h.binary, h.operator)
	h.awaitOutput("have yet to run 0.2: machine in-a, machine in-b, machine in-c", "status")
	h.requireExit(3, "machine in-a, machine in-b, machine in-c", "upgrade", "finish")

	t.Log("a member outlives its agent, and a paused cluster's is not restarted")
	h.run("pause", "shop", "--reason", "so that its members keep their program")
	h.restartOn(h.binary, h.machines...)
	h.awaitOutput("older release than 0.2: member shop.", "upgrade", "finish")
	h.run("resume", "shop")
	h.awaitOutput("upgrade finish", "status")
	h.awaitVersion(fleet.Version01)

	t.Log("a machine that is off may have gone back")
	h.stop[h.machines[2]]()
	h.requireExit(3, "don't answer, and may run that release: machine in-c", "upgrade", "finish")
	require.Contains(t, h.run("upgrade", "finish", "--confirm-stopped"), "before they return: machine in-c")
	h.awaitVersion(fleet.Version02)
	h.run("upgrade", "finish")
	require.Contains(t, h.run("events"), "raised the fleet's version to 0.2")

	t.Log("it has, and is kept out until it is upgraded")
	h.restartOn(old, h.machines[2])
	h.awaitOutput("machine in-c: it is kept out until it runs release 0.2", "status")
	h.with(old).requireExit(3, "install release 0.2", "join", filepath.Join(t.TempDir(), "d"), "--token-file", h.file(h.run("token")),
		"--name", "in-d", "--zone", "d", "--host", "127.0.0.1")
	h.restartOn(h.binary, h.machines[2])
	h.awaitOutput("3 of 3 answer", "status")
	h.await(message.Healthy, 1)
	h.awaitOnlyKeys(h.members(), "before")

	t.Log("the last release's command still works")
	h.with(old).run("status")
	h.with(old).run("backup", "shop")
}

func TestTheFleetsVersionOutlivesItsLedger(t *testing.T) {
	t.Parallel()
	h := madeBy(t, program(t, build01))
	h.restartOn(h.binary, slices.Concat([]string{h.operator}, h.machines)...)
	h.awaitOutput("upgrade finish", "status")
	h.savedRows()
	h.stop[h.operator]()
	h.rebuild()
	h.awaitVersion(fleet.Version01)
	h.await(message.Healthy, 1)

	t.Log("a program finishes the upgrade")
	admin, err := client.Open(h.dir)
	require.NoError(t, err)
	defer admin.Close()
	h.eventually(func(c *assert.CollectT) {
		found, err := admin.Upgrade(t.Context())
		require.NoError(c, err)
		require.Equal(c, client.Upgrade{FleetVersion: "0.1", Release: "0.2", Due: true, Older: []client.Part{}, Silent: []client.Part{}}, found)
	})
	_, err = admin.FinishUpgrade(t.Context(), client.FinishRequest{Version: "0.3"})
	require.ErrorContains(t, err, "can't raise the fleet's version to 0.3")
	finished, err := admin.FinishUpgrade(t.Context(), client.FinishRequest{})
	require.NoError(t, err)
	require.Equal(t, "0.2", finished.FleetVersion)
	for _, dir := range h.machines {
		h.eventually(func(t *assert.CollectT) {
			text, _ := os.ReadFile(filepath.Join(dir, "agent", "policy.json")) // empty fails below
			require.Contains(t, string(text), `"fleetVersion":"0.2"`)
		})
	}
	h.stop[h.operator]()
	h.rebuild()
	require.Equal(t, fleet.Version02, report[api.Upgrade](t, h.user, "upgrade", "status").FleetVersion)

	t.Log("only machines that are away remember it")
	for _, stop := range h.stop {
		stop()
	}
	require.NoError(t, os.Rename(h.store, h.store+".away"))
	h.rebuild()
	require.NoError(t, os.RemoveAll(h.store))
	require.NoError(t, os.Rename(h.store+".away", h.store))
	h.restartOn(h.binary, h.machines...)
	h.awaitVersion(fleet.Version02)
}

func TestProgramsFromBeforeRelease01AreRefused(t *testing.T) {
	t.Parallel()
	old, older := program(t, build01), program(t, buildBefore01)
	h := madeBy(t, old)
	h.restartOn(h.binary, h.operator)
	h.restartOn(older, h.machines[0])
	h.awaitOutput("machine in-a: it is kept out until it runs release 0.2", "status")
	h.with(older).requireExit(3, "install the program of release 0.2", "delete", "shop", "--destroy-data")
	h.with(older).requireExit(3, "install the program of release 0.2", "restore", "shop", "--latest", "--as", "copy")
	h.awaitOnlyKeys(h.members(), "before")
}

func TestAnOperatorExitsIfTheOthersAreFromBeforeRelease01(t *testing.T) {
	t.Parallel()
	older := program(t, buildBefore01)
	u, host, _ := onHosts(t)
	old := u.with(older)
	old.run("init", "--operator", "a="+host+":11000", "--operator", "b="+host+":11010", "--operator", "c="+host+":11020", "--backup-url", t.TempDir())
	dir := func(name string) string { return filepath.Join(u.dir, "operators", name) }
	old.serve(dir("op1"))
	old.serve(dir("op2"))
	stop := old.serve(dir("op0"))
	u.eventually(func(t *assert.CollectT) { old.mustRun(t, "machines") })
	stop()
	u.requireExit(3, "upgrade every part to 0.1 first", "serve", dir("op0"))
}

// The hosts drill goes back after recoveries. This goes back after the orders that people give.
func TestAFleetGoesBackAfterARestoreADeletionAndARebuild(t *testing.T) {
	t.Parallel()
	old := program(t, build01)
	h := madeBy(t, old)
	current, last := h.binary, h
	last.binary = old
	upgrade := func() {
		h.restartOn(current, slices.Concat([]string{h.operator}, h.machines)...)
		h.awaitOutput("upgrade finish", "status")
		h.await(message.Healthy, 1)
	}
	// replace leaves a deleted key and a compaction in the database.
	replace := func(gone, key string) (revision int64) {
		etcd := h.members()
		h.eventually(func(c *assert.CollectT) {
			_, err := etcd.Delete(t.Context(), gone)
			require.NoError(c, err)
		})
		revision = h.put(etcd, key)
		_, err := etcd.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
		require.NoError(t, err)
		return revision
	}

	upgrade()
	wanted := fmt.Sprint(replace("before", "upgraded"))
	h.run("backup", "shop")
	h.awaitArchived(h.put(h.members(), "mistake"))
	h.run("restore", "shop", "--to-revision", wanted, "--accept-data-loss", "--reason", "a mistake")
	h.await(message.Healthy, 2)
	h.run("restore", "shop", "--to-revision", wanted, "--as", "gone")
	h.run("delete", "gone", "--destroy-data")
	h.eventually(func(t *assert.CollectT) { require.Len(t, report[[]message.Summary](t, h.user, "list"), 1) })
	h.stop[h.operator]()
	h.rebuild()
	h.await(message.Healthy, 2)
	etcd := h.members()
	for range 20 { // only a database of some size has its index saved, which 0.1 knows nothing of
		h.eventually(func(c *assert.CollectT) {
			_, err := etcd.Put(t.Context(), "upgraded", strings.Repeat("v", 1<<20))
			require.NoError(c, err)
		})
	}
	h.run("backup", "shop")

	t.Log("release 0.1 reads all that this one wrote")
	h.restartOn(old, append(slices.Clone(h.machines), h.operator)...)
	last.eventually(func(t *assert.CollectT) {
		status := report[api.Status](t, last.user, "status")
		require.Equal(t, []int{1, 0, 0}, []int{status.Counts.Healthy, status.SilentMachines, status.Outdated})
	})
	last.awaitOnlyKeys(last.members(), "upgraded")
	last.run("audit")
	last.run("events")
	require.Len(t, report[[]fleet.Override](t, last.user, "overrides"), 2, "the restore and the rebuild")
	last.run("restore", "shop", "--latest", "--as", "copy")
	last.awaitOnlyKeys(last.membersOf("copy"), "upgraded")
	replace("upgraded", "back")

	t.Log("nothing that this release had saved hides what 0.1 has written since")
	upgrade()
	h.run("upgrade", "finish")
	h.awaitOnlyKeys(h.members(), "back")
	h.awaitOutput("its members pass", "verify", "shop") // this fleet has no gateway
}

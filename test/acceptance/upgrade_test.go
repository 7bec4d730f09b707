//go:build external

package acceptance

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

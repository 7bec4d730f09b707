//go:build external

package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/known"
	"requorum/internal/wire/access"
)

var buildDdde32ba = sync.OnceValues(func() (string, error) { return drilltest.BuildRelease("ddde32ba") })

// ddde32ba returns that release's program. Call it before a fleet is started, whose time limit would count the build.
func ddde32ba(t *testing.T) string {
	drilltest.Binary(t)
	binary, err := buildDdde32ba()
	require.NoError(t, err)
	return binary
}

func (u user) with(binary string) user {
	u.binary = binary
	return u
}

// runOperatorOf puts another program in its place, and returns once that answers.
func (h smallHosts) runOperatorOf(binary string, flags ...string) {
	h.stop[h.operator]()
	h.stop[h.operator] = h.with(binary).serve(h.operator, slices.Concat(smallHostsFlags, flags)...)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "list") })
}

// deletedWithAGap returns a fleet whose deleted shop lacks some segments before the key "last", and the command that restores it as "copy".
func deletedWithAGap(t *testing.T) (h smallHosts, latest []string) {
	h = onSmallHosts(t, 11000)
	h.create()
	etcd := h.members()
	h.run("backup", "shop")
	h.awaitArchived(h.put(etcd, "first"))
	h.awaitArchived(h.put(etcd, "second"))
	gone, _ := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*", "*.gz")) // the pattern is valid
	h.awaitArchived(h.put(etcd, "last"))
	uid := string(h.shopUID())
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitNone()
	for _, path := range gone {
		require.NoError(t, os.RemoveAll(path))
	}
	return h, []string{"restore", "shop", "--uid", uid, "--latest", "--as", "copy", "--wait", "0"}
}

func TestTheLatestIsNotRestoredPastAGapUnsaidWhileOnePartIsNew(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h, latest := deletedWithAGap(t)
	h.requireExit(3, "To do without that", latest...)
	h.with(old).requireExit(3, "its archive has a gap", latest...)
	h.runOperatorOf(old)
	h.requireExit(3, "finish the upgrade", latest...)
}

func TestTheLatestOfDdde32baDoesNotStopShortAtItsOwnOperator(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h, latest := deletedWithAGap(t)
	h.runOperatorOf(old)
	h.eventually(func(t *assert.CollectT) { // the operator may have yet to hear its machines
		restored, _ := h.with(old).try(latest...)
		out, err := h.try("explain", "copy")
		require.NoError(t, err, restored+out)
	})
	h.eventually(func(t *assert.CollectT) {
		require.Equal(t, message.Healthy, report[access.Explanation](t, h.user, "explain", "copy").Summary.State)
	})
	known.Bug{Name: "an-old-part-took-a-gap-for-the-latest", Symptom: "lacks the write"}.Always(t, h.lacks(h.membersOf("copy"), "last"))
}

func TestAnOperatorOfDdde32baIsGivenNoDeletion(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h := onSmallHosts(t, 11000)
	h.create()
	h.runOperatorOf(old)
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("delete", "shop", "--destroy-data")
		require.Contains(t, out, "too old")
	})
	h.put(h.members(), "still")
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitNone()
}

func TestADeletionThatAnOperatorOfDdde32baTakesOverStoresTheLastWrites(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h := onSmallHosts(t, 11000)
	h.create()
	etcd := h.members()
	h.run("pause", "shop", "--reason", "so that it serves after its last backup")
	deleted := report[message.ClusterRef](t, h.user, "delete", "shop", "--destroy-data")
	h.runOperatorOf(old)
	archive := filepath.Join(h.store, "~log", "shop")
	h.eventually(func(t *assert.CollectT) { // with a file in its place, no agent archives the write by chance
		require.NoError(t, os.RemoveAll(archive))
		require.NoError(t, os.WriteFile(archive, nil, 0o600))
	})
	h.put(etcd, "late")
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "resume", "shop") })
	h.awaitNone()

	require.NoError(t, os.Remove(archive))
	h.runOperatorOf(h.binary)
	h.eventually(func(t *assert.CollectT) { // the operator may have yet to hear its machines
		restored, _ := h.try("restore", "shop", "--uid", string(deleted.UID), "--latest", "--as", "back", "--wait", "0")
		out, err := h.try("explain", "back")
		require.NoError(t, err, restored+out)
	})
	h.eventually(func(t *assert.CollectT) {
		require.Equal(t, message.Healthy, report[access.Explanation](t, h.user, "explain", "back").Summary.State)
	})
	known.Bug{Name: "an-old-operator-deleted-the-last-writes", Symptom: "lacks the write"}.Always(t, h.lacks(h.membersOf("back"), "late"))
}

// lacks is nil if a cluster has the key.
func (u user) lacks(etcd *clientv3.Client, key string) (result error) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		got, err := etcd.Get(ctx, key)
		require.NoError(t, err)
		if got.Count == 0 {
			result = fmt.Errorf("it serves, and lacks the write of %q", key)
		}
	})
	return result
}

// behindItsStore is a copy of a fleet, whose shop is blocked for lacking the key "original".
func behindItsStore(t *testing.T) smallHosts {
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.run("backup", "shop")
	h.putBackAfter(func() { h.awaitArchived(h.put(h.members(), "original")) })()
	h.turnOn(h.machines...)
	h.runOperatorOf(h.binary, "--installation", "copy")
	h.await(message.Healthy, 1)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "store", "claim") })
	h.await(message.Blocked, 1)
	return h
}

func TestSalvageDoubtsWhatAnAgentOfDdde32baCannotJudge(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h := behindItsStore(t)
	h.run("restore", "shop", "--latest", "--accept-data-loss", "--reason", "the original had the clients")
	h.await(message.Healthy, 2)
	for _, dir := range h.machines {
		h.stop[dir]()
		h.stop[dir] = h.with(old).serve(dir)
	}
	var out string
	h.eventually(func(t *assert.CollectT) {
		out, _ = h.try("salvage", "shop")
		require.Contains(t, out, `"key":"early"`)
	})
	for line := range strings.Lines(out) {
		if strings.Contains(line, `"key":"early"`) {
			require.Contains(t, line, `"mayBeKept":true`, "both histories have it")
		}
	}
}

func TestGoingBackOpensNoClusterThatIsBehindItsStore(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h := behindItsStore(t)
	h.runOperatorOf(old, "--installation", "copy")
	h.await(message.Healthy, 1)
	known.Bug{Name: "going-back-opens-a-cluster-that-is-behind", Symptom: "lacks the write"}.Always(t, h.lacks(h.members(), "original"))
}

func TestAListedRevisionIsRestoredByAMachineThatCan(t *testing.T) {
	t.Parallel()
	old := ddde32ba(t)
	h := onSmallHosts(t, 11000)
	h.runOperatorOf(h.binary, "--backup-every", "720h") // so that the store keeps the restore's base
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "apply", "-f", h.file("clusters: [{name: shop}]")) })
	h.await(message.Healthy, 1)
	first := h.put(h.members(), "first")
	h.awaitArchived(first)
	h.run("restore", "shop", "--to-revision", fmt.Sprint(first), "--accept-data-loss", "--reason", "a mistake")
	h.await(message.Healthy, 2)
	etcd := h.members()
	wanted := h.put(etcd, "wanted")
	h.awaitArchived(h.put(etcd, "later"))
	h.run("backup", "shop")
	h.run("pause", "shop", "--reason", "so that no member is restarted on another program")
	runOn := func(dir, binary string) {
		h.stop[dir]()
		h.stop[dir] = h.with(binary).serve(dir)
	}
	for _, dir := range h.machines {
		runOn(dir, old)
	}
	restore := []string{"restore", "shop", "--to-revision", fmt.Sprint(wanted), "--as", "copy", "--wait", "0"}
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try(restore...)
		require.Regexp(t, "upgrade the machines|is on record|copy exists", out) // a routine snapshot may have come before that write
	})
	runOn(h.machines[0], h.binary)
	h.eventually(func(t *assert.CollectT) {
		restored, _ := h.try(restore...)
		out, err := h.try("explain", "copy")
		require.NoError(t, err, restored+out)
	})
}

package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
)

func TestAClusterThatTheStoreIsAheadOfStopsServing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	u := up(t, siteOn(dir)+"clusters: [{name: shop}]")
	u.awaitArchived(u.put(u.etcd(), "early"))
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	term := fleet.Generation(100).FirstTerm() // which no election or recovery reaches meanwhile
	later := backup.Segment{After: fleet.Position{Term: term, Index: 900}, Last: fleet.Position{Term: term, Index: 920}, Revision: 22, At: time.Now()}
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: u.shopUID()}, &later, backup.Contents{}))
	blockedByABackup := func() {
		u.eventually(func(t *assert.CollectT) {
			out, _ := u.try("backup", "shop")
			require.Contains(t, out, "the backup store has entry")
			require.NotEqual(t, message.Healthy, report[access.Explanation](t, u, "explain", "shop").Summary.State)
		})
	}
	blockedByABackup()
	u.await(message.Blocked, 1)

	// A stray object leaves no trace once it is gone.
	segments, _ := filepath.Glob(filepath.Join(dir, "~log", "shop", "*", "*.gz")) // the pattern is valid
	require.NoError(t, os.Remove(segments[len(segments)-1]))
	u.await(message.Healthy, 1)
	require.Less(t, report[access.Explanation](t, u, "explain", "shop").Record.NextGeneration(), fleet.Generation(100))
	u.run("backup", "shop")

	// An override goes past one that stays.
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: u.shopUID()}, &later, backup.Contents{}))
	blockedByABackup()
	u.keepShop()
	u.await(message.Healthy, 101)
	u.awaitOnlyKeys(u.etcd(), "early")
	u.run("backup", "shop")
	u.run("audit")
}

func (u user) awaitOnlyKeys(etcd *clientv3.Client, want ...string) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		got, err := etcd.Get(ctx, "", clientv3.WithPrefix())
		require.NoError(t, err)
		var keys []string
		for _, kv := range got.Kvs {
			keys = append(keys, string(kv.Key))
		}
		require.ElementsMatch(t, want, keys)
	})
}

func TestACopyThatClaimsTheStoreWaitsForAChoiceOfHistory(t *testing.T) {
	t.Parallel()
	for kept, choose := range map[string]func(smallHosts){
		"copy": func(h smallHosts) { h.keepShop() },
		"original": func(h smallHosts) {
			h.run("restore", "shop", "--latest", "--accept-data-loss", "--reason", "the original had the clients")
		},
	} {
		t.Run(kept, func(t *testing.T) {
			t.Parallel()
			h := onSmallHosts(t, 11000)
			h.create()
			h.awaitArchived(h.put(h.members(), "early"))
			h.run("backup", "shop")
			forgetFloor := h.putBackAfter(func() { h.awaitArchived(h.put(h.members(), "original")) })
			forgetFloor()
			h.turnOn(h.machines...)
			h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "2s")
			h.await(message.Healthy, 1)
			h.put(h.members(), "copy")

			h.run("store", "claim", "--reason", "the original is gone")
			require.True(t, report[access.Explanation](t, h.user, "explain", "shop").Record.BehindStore(), "the claim returned before the comparison")
			h.await(message.Blocked, 1)
			choose(h)
			h.await(message.Healthy, 2)
			h.awaitOnlyKeys(h.members(), "early", kept)
			h.awaitArchived(h.put(h.members(), "afterwards"))
			h.run("backup", "shop")
		})
	}
}

func TestAfterAnOverrideOfACopyNoRestoreGivesTheOtherHistoryUnasked(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.run("backup", "shop")
	var theirs int64
	var between time.Time
	h.putBackAfter(func() {
		theirs, between = h.put(h.members(), "original"), time.Now()
		h.awaitArchived(h.put(h.members(), "later"))
	})()
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "2s")
	h.await(message.Healthy, 1)
	h.put(h.members(), "copy")
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "store", "claim") })
	h.await(message.Blocked, 1)
	h.keepShop()
	h.await(message.Healthy, 2)
	h.eventually(func(t *assert.CollectT) {
		out, err := h.try("salvage", "shop")
		require.Error(t, err)
		require.Contains(t, out, "the backup store had another history")
	})

	require.Contains(t, h.run("overrides"), "every write that only the backup store has")

	// A restore may find no machine free, and is then refused for that.
	refusedFor := func(why string, flags ...string) {
		h.eventually(func(c *assert.CollectT) {
			out, err := h.try(append([]string{"restore", "shop"}, flags...)...)
			require.Error(t, err, "a moment that the kept cluster had was restored from the other history")
			require.Contains(c, out, why)
		})
	}
	const why = "a history that an override of shop gave up"
	refusedFor(why, "--to-revision", fmt.Sprint(theirs), "--as", "earlier")
	refusedFor(why, "--to-revision", fmt.Sprint(theirs), "--accept-data-loss", "--reason", "a slip")
	refusedFor(why, "--to-time", between.Format(time.RFC3339Nano), "--as", "earlier")
	h.awaitOnlyKeys(h.members(), "early", "copy")

	h.awaitArchived(h.put(h.members(), "afterwards"))
	h.run("restore", "shop", "--latest", "--as", "kept")
	h.awaitOnlyKeys(h.membersOf("kept"), "early", "copy", "afterwards")
	h.run("restore", "shop", "--to-revision", fmt.Sprint(theirs), "--as", "earlier", "--accept-data-loss", "--reason", "its writes are wanted")
	h.awaitOnlyKeys(h.membersOf("earlier"), "early", "original")
}

func TestASoundCopyThatClaimsTheStoreBeforeItsRebuildServesAgain(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.savedRows()
	etcd := h.members()
	store, err := backup.Open(t.Context(), h.store)
	require.NoError(t, err)
	defer store.Close()
	owners, _ := filepath.Glob(filepath.Join(h.store, "~operators", "*", "owner-*")) // the pattern is valid
	require.Len(t, owners, 1)
	store.WriteAs(fleet.ID(filepath.Base(filepath.Dir(owners[0]))), "copy")
	require.NoError(t, store.Claim(t.Context(), "the original is gone", fleet.Version02)) // as an operator does before it finds its ledger down
	h.put(etcd, "unarchived")
	h.stop[h.operator]()
	h.turnOff()

	require.NoError(t, os.RemoveAll(filepath.Join(h.operator, "ledger")))
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "2s")
	h.turnOn(h.machines...)
	h.eventually(func(t *assert.CollectT) {
		h.mustRun(t, "ledger", "rebuild", "--accept-data-loss", "--reason", "it was not copied")
	})
	h.await(message.Healthy, 1)
	h.awaitOnlyKeys(h.members(), "early", "unarchived")
	h.awaitArchived(h.put(h.members(), "afterwards"))
}

func TestAClaimShutsAClusterThoughTheLedgerIsDown(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.putBackAfter(func() { h.awaitArchived(h.put(h.members(), "original")) })()
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "10m")
	h.await(message.Healthy, 1)
	etcd := h.members()
	h.put(etcd, "copy")
	h.stop[h.operator]()
	require.NoError(t, os.RemoveAll(filepath.Join(h.operator, "ledger")))
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "10m")
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("store", "claim")
		require.Contains(t, out, "no cluster was compared")
	})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var result error
	for ; result == nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if got, err := etcd.Get(ctx, "original"); err == nil && got.Count == 0 {
			result = errors.New("it answers without its original's write")
		}
	}
	known.Bug{Name: "a-claim-with-no-ledger-shuts-nothing", Symptom: "without its original's write"}.Always(t, result)
}

func TestAClaimStopsAClusterWhoseAgentsItCannotReach(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.putBackAfter(func() { h.awaitArchived(h.put(h.members(), "original")) })()
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "10m")
	h.await(message.Healthy, 1)
	etcd := h.members()
	h.put(etcd, "copy")
	h.run("pause", "shop", "--reason", "work on the network")
	for _, dir := range h.machines {
		h.stop[dir]()
	}
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("store", "claim")
		require.Contains(t, out, "could not be sealed")
	})

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var result error
	if got, err := etcd.Get(ctx, "original"); err == nil && got.Count == 0 {
		result = errors.New("it answers without its original's write")
	}
	known.Bug{Name: "a-blocked-copy-serves-until-it-is-reached", Symptom: "without its original's write"}.Sometimes(t, result)
}

func TestWhatAFormerOwnerUploadsAfterAClaimChangesNoRestore(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	backups := func() []string {
		snapshots, _ := filepath.Glob(filepath.Join(h.store, "shop", "*", "*.db*")) // the patterns are valid
		segments, _ := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*", "*.gz"))
		return append(snapshots, segments...)
	}
	early := backups()
	h.putBackAfter(func() {
		etcd := h.members()
		for range 20 { // so that it ends further on than the copy will
			h.put(etcd, "original")
		}
		h.awaitArchived(h.put(etcd, "original"))
		h.run("backup", "shop")
	})()
	// Those uploads are still on their way.
	late := slices.DeleteFunc(backups(), func(path string) bool { return slices.Contains(early, path) })
	away := t.TempDir()
	for _, path := range late {
		require.NoError(t, os.Rename(path, filepath.Join(away, filepath.Base(path))))
	}
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--lease", "2s", "--backup-every", "0")
	h.await(message.Healthy, 1)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "store", "claim") })
	for _, path := range late {
		require.NoError(t, os.Rename(filepath.Join(away, filepath.Base(path)), path))
	}

	h.awaitArchived(h.put(h.members(), "copy"))
	h.run("restore", "shop", "--latest", "--as", "replayed")
	h.awaitOnlyKeys(h.membersOf("replayed"), "early", "copy")
	h.run("backup", "shop")
}

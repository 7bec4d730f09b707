package acceptance

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
)

// awaitStoredDeletion waits until the store shows shop as deleted, or no longer does.
func (h smallHosts) awaitStoredDeletion(shown bool) {
	store, err := backup.Open(h.t.Context(), h.store)
	require.NoError(h.t, err)
	defer store.Close()
	h.eventually(func(t *assert.CollectT) {
		left, err := store.Remains(h.t.Context(), "shop")
		require.NoError(t, err)
		require.Len(t, left, 1)
		require.Equal(t, shown, !left[0].Survives())
	})
}

func (h smallHosts) requireBlockedByADeletion() {
	require.Len(h.t, report[[]message.Summary](h.t, h.user, "list"), 1, "it was forgotten")
	require.NotNil(h.t, report[access.Explanation](h.t, h.user, "explain", "shop").Record.Hold, "it serves, or is being destroyed")
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("explain", "shop")
		require.Contains(t, out, "requorum delete shop --destroy-data")
	})
	h.await(message.Blocked, 1)
}

func (u user) keepShop() {
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "override", "shop", "--plan", report[shownPlan](t, u, "plan", "shop").ID, "--accept-data-loss", "--confirm-stopped", "--reason", "it is wanted as it is")
	})
}

func TestARebuildBlocksAClusterWhoseDeletionStillWaited(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.savedRows()
	h.stop[h.machines[0]]()
	h.stop[h.machines[1]]()
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitStoredDeletion(true)
	h.stop[h.operator]()
	h.turnOn(h.machines[:2]...)
	h.rebuild()
	h.requireBlockedByADeletion()
	h.run("delete", "shop", "--destroy-data", "--no-backup", "--confirm-stopped")
	h.awaitNone()
}

// awaitWaitForTheStore waits until a rebuilt ledger says that of shop.
func (u user) awaitWaitForTheStore() {
	u.eventually(func(t *assert.CollectT) {
		doubt := report[access.Explanation](t, u, "explain", "shop").Record.Hold
		require.NotNil(t, doubt)
		require.Equal(t, fleet.StoreAway, doubt.Cause)
	})
}

func TestARebuildWithoutTheStoreWaitsForItsWordOfADeletion(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.savedRows()
	h.stop[h.machines[0]]()
	h.stop[h.machines[1]]()
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitStoredDeletion(true)
	h.stop[h.operator]()
	mark := filepath.Join(h.store, "requorum-store.txt")
	require.NoError(t, os.Remove(mark))
	bringBack := h.takeFromStore("shop")
	h.turnOn(h.machines[:2]...)
	h.rebuild()
	h.awaitWaitForTheStore()
	h.eventually(func(t *assert.CollectT) {
		out, err := h.try("override", "shop", "--plan", report[shownPlan](t, h.user, "plan", "shop").ID, "--accept-data-loss", "--confirm-stopped", "--reason", "it is wanted")
		require.Error(t, err)
		require.Contains(t, out, "until the backup store is back")
	})

	bringBack()
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("explain", "shop")
		require.Contains(t, out, "requorum delete shop --destroy-data")
	})
	h.requireBlockedByADeletion()
}

// copyBesideADeletion leaves the fleet off and as it was with shop, and the store with the note of its deletion.
func (h smallHosts) copyBesideADeletion() (forgetFloor func()) {
	h.create()
	forgetLaterEntries := h.noteArchive()
	forgetFloor = h.putBackAfter(func() {
		h.run("delete", "shop", "--destroy-data", "--no-backup")
		h.awaitNone()
	})
	forgetLaterEntries()
	return forgetFloor
}

// noteArchive returns a function that removes what has been archived of shop since. An original that runs for
// a few seconds archives its new leader's first entry, and its copy is then rightly blocked for lacking that.
func (h smallHosts) noteArchive() (forgetLater func()) {
	list := func() []string {
		folders, _ := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*")) // the patterns are valid
		segments, _ := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*", "*.gz"))
		return append(folders, segments...)
	}
	earlier := list()
	return func() {
		for _, path := range list() {
			if !slices.Contains(earlier, path) {
				require.NoError(h.t, os.RemoveAll(path))
			}
		}
	}
}

// putBackAfter copies the fleet, lets the original run on, and leaves the copy in its place, turned off.
// The result takes the later floor of the ledger out of the store, as if only machines had held it.
func (h smallHosts) putBackAfter(original func()) (forgetFloor func()) {
	h.savedRows()
	h.stop[h.operator]()
	h.turnOff()
	forgetFloor = h.saveCopy(filepath.Join(h.store, "~operators"))
	var putBack []func()
	for _, dir := range append([]string{h.operator}, h.machines...) {
		putBack = append(putBack, h.saveCopy(dir))
	}
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, smallHostsFlags...)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "list") })
	original()
	h.stop[h.operator]()
	h.turnOff()
	for _, f := range putBack {
		f()
	}
	return forgetFloor
}

func TestACopysRebuildKeepsAClusterThatItsOriginalDeleted(t *testing.T) {
	t.Parallel()
	for name, rebuild := range map[string]func(smallHosts){
		"from nothing": smallHosts.rebuild,
		"from its old ledger": func(h smallHosts) {
			h.stop[h.operator] = h.serve(h.operator, smallHostsFlags...)
			h.eventually(func(t *assert.CollectT) {
				out, _ := h.try("ledger", "status")
				require.Contains(t, out, "old copy")
			})
			h.run("ledger", "rebuild", "--accept-data-loss", "--reason", "the copy replaces its original")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := onSmallHosts(t, 11000)
			h.copyBesideADeletion()
			h.turnOn(h.machines...)
			rebuild(h)
			h.requireBlockedByADeletion()
			h.keepShop()
			h.await(message.Healthy, 2)
			h.awaitStoredDeletion(false)
		})
	}
}

func TestAClaimWithdrawsTheFormerSitesDeletion(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	forgetFloor := h.copyBesideADeletion()
	forgetFloor()
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, "--installation", "copy", "--backup-every", "0")
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "list") })
	h.awaitStoredDeletion(true)
	h.run("store", "claim", "--reason", "the original is gone")
	h.awaitStoredDeletion(false)
}

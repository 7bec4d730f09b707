package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

// blockedAheadOfItsStore blocks a cluster whose last write the store lacks, by killing two members' machines.
// The store takes nothing until mend is called.
func blockedAheadOfItsStore(t *testing.T) (u user, last int64, mend, revive func()) {
	store := t.TempDir()
	u = up(t, siteOn(store)+"suspectAfter: 2s\nmirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	u.awaitArchived(u.put(u.etcd(), "first"))
	mark, away := filepath.Join(store, "requorum-store.txt"), filepath.Join(t.TempDir(), "mark")
	require.NoError(t, os.Rename(mark, away))
	last = u.put(u.etcd(), "last")
	var past fleet.Index // each look commits an entry, which followers may not show yet, so the goal is taken once
	u.eventually(func(t *assert.CollectT) {
		look := report[access.Explanation](t, u, "explain", "shop")
		require.GreaterOrEqual(t, int64(look.GuaranteedRevision), last)
		past = look.GuaranteedIndex
	})
	u.eventually(func(t *assert.CollectT) {
		for _, line := range report[access.Explanation](t, u, "explain", "shop").Volumes {
			require.GreaterOrEqual(t, line.Commit, past)
		}
	})
	u.run("pause", "shop", "--reason", "the first member is not replaced before the second dies")
	dead := report[access.Explanation](t, u, "explain", "shop").Record.Members[:2]
	for _, m := range dead {
		u.run("sim", "kill", string(m.Machine), "--volumes", "unreachable")
	}
	u.run("resume", "shop")
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) {
		block := report[access.Explanation](t, u, "explain", "shop").Record.Blocked
		require.NotNil(t, block)
		require.GreaterOrEqual(t, int64(block.GuaranteedRevision), last)
		last = int64(block.GuaranteedRevision)
	})
	return u, last, func() { require.NoError(t, os.Rename(away, mark)) }, func() {
		for _, m := range dead {
			u.run("sim", "revive", string(m.Machine))
		}
	}
}

func TestABlockedClustersLastWritesAreArchived(t *testing.T) {
	t.Parallel()
	u, last, mend, _ := blockedAheadOfItsStore(t)
	unarchived := func(t *assert.CollectT) []string {
		return report[struct{ Unarchived []string }](t, u, "status").Unarchived
	}
	u.eventually(func(t *assert.CollectT) { require.Equal(t, []string{"shop"}, unarchived(t)) })
	mend()
	u.awaitArchived(last)
	u.eventually(func(t *assert.CollectT) { require.Empty(t, unarchived(t)) })
	require.Contains(t, u.run("restore", "shop", "--latest", "--as", "copy", "--wait", "0"), fmt.Sprint("revision ", last))
}

func TestTheLastWritesBeforeAnOverrideAreArchived(t *testing.T) {
	t.Parallel()
	restoreToBeforeAnOverride(t, true)
}

func TestAnOverridesSourceArchivesItsLastWritesBeforeItDropsThem(t *testing.T) {
	t.Parallel()
	restoreToBeforeAnOverride(t, false)
}

func restoreToBeforeAnOverride(t *testing.T, othersReturn bool) {
	u, last, mend, revive := blockedAheadOfItsStore(t)
	u.keepShop()
	u.eventually(func(t *assert.CollectT) {
		require.Nil(t, report[access.Explanation](t, u, "explain", "shop").Record.Blocked)
	})
	mend()
	u.put(u.etcd(), "afterwards")
	if othersReturn {
		revive()
	}
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "restore", "shop", "--to-revision", fmt.Sprint(last), "--as", "copy", "--wait", "0")
	})
}

func TestTheLatestIsRefusedIfTheClusterIsKnownToHaveMore(t *testing.T) {
	t.Parallel()
	u, last, mend, _ := blockedAheadOfItsStore(t)
	survivor := report[access.Explanation](t, u, "explain", "shop").Record.Members[2]
	u.run("sim", "kill", string(survivor.Machine), "--volumes", "unreachable")
	mend()
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("restore", "shop", "--latest", "--as", "copy", "--wait", "0")
		require.Contains(t, out, fmt.Sprintf("it reached revision %d at least", last))
	})
}

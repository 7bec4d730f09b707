package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

var restoreLostSite = []string{"restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--revoke-leases", "1s", "--reason", "lost"}

func siteOn(store string) string {
	return "lease: 2s\ntopology: {racksPerZone: 1, machinesPerRack: 2}\nbackups: {url: 'file://" + store + "', every: 720h}\n"
}

func (u user) shopUID() fleet.ClusterUID {
	return report[access.Explanation](u.t, u, "explain", "shop").Record.UID
}

func (u user) isRefused(args ...string) string {
	out, err := u.try(args...)
	require.ErrorContains(u.t, err, "exit status 3", out)
	return out
}

func (u user) deleteShop() (erase []string) {
	erase = report[struct{ Erase []string }](u.t, u, "delete", "shop", "--destroy-data", "--no-backup").Erase
	u.eventually(func(t *assert.CollectT) { require.Empty(t, report[[]message.Summary](t, u, "list")) })
	return erase
}

func TestAPersonChoosesBetweenTwoFleetsNamesakes(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	first := up(t, siteOn(store)+"clusters: [{name: shop}]")
	first.put(first.etcd(), "early")
	first.run("backup", "shop")
	uid := string(first.shopUID())

	second := up(t, siteOn(store)+"clusters: []")
	require.Contains(t, second.isRefused("erase", "shop", "--uid", uid, "--destroy-data"), "--confirm-stopped")
	second.run("restore", "shop", "--uid", uid, "--latest", "--as", "shop")
	require.Contains(t, second.run(restoreLostSite...), "NOT RESTORED: shop ("+uid)
	second.deleteShop()
	require.Contains(t, second.run("apply", "-f", second.file("clusters: [{name: shop}]"), "--dry-run"), "BLOCKED", "a rehearsal declines nothing")
	second.run("restore", "shop", "--uid", uid, "--latest", "--as", "shop")

	first.run("apply", "-f", first.file("clusters: [{name: shop, priority: 9}]"))
	first.awaitArchived(first.put(first.etcd(), "late"))
	second.eventually(func(t *assert.CollectT) {
		priorities := map[string]int{}
		for _, c := range report[[]api.Stored](t, second, "backups", "--all") {
			priorities[string(c.UID)] = c.Spec.Priority
		}
		require.Equal(t, 9, priorities[uid])
	})
	want, _ := first.contents("shop")
	first.run("down")
	second.run("down")

	u := up(t, siteOn(store)+"clusters: []")
	require.Contains(t, u.isRefused(restoreLostSite...), uid)
	u.run(append([]string{"restore", "shop", "--uid", uid}, restoreLostSite[2:]...)...)
	got, _ := u.contentsNow("shop")
	require.Equal(t, want, got)
	require.Equal(t, 9, report[access.Explanation](t, u, "explain", "shop").Record.Spec.Priority)

	erase := u.deleteShop()
	require.Len(t, erase, 2)
	require.Contains(t, erase[1], uid, "that has the same tenant's values")
	u.run("erase", "shop", "--uid", uid, "--destroy-data")
}

func TestTheLatestOfALostSiteIsAllThatTheStoreShows(t *testing.T) {
	t.Parallel()
	dir, ctx := t.TempDir(), t.Context()
	lost := up(t, siteOn(dir)+"clusters: [{name: shop}]")
	good := lost.put(lost.etcd(), "good")
	lost.put(lost.etcd(), "a mistake")
	lost.run("restore", "shop", "--to-revision", fmt.Sprint(good), "--accept-data-loss", "--reason", "a mistake")
	var last int64
	for _, key := range []string{"first", "second", "third"} {
		last = lost.put(lost.etcd(), key)
		lost.run("backup", "shop")
	}
	want, _ := lost.contents("shop")
	c := backup.Cluster{Name: "shop", UID: lost.shopUID()}
	store, err := backup.Open(ctx, dir)
	require.NoError(t, err)
	defer store.Close()
	lost.eventually(func(t *assert.CollectT) {
		segments, err := store.Segments(ctx, c)
		require.NoError(t, err)
		require.EqualValues(t, last, segments[len(segments)-1].Revision)
	})
	lost.run("down")

	// The site is lost as if before its first snapshot, and while its last write was part of a backlog.
	snapshots, _ := filepath.Glob(filepath.Join(dir, "shop", string(c.UID), "*")) // the patterns are valid
	for _, path := range snapshots {
		require.NoError(t, os.Remove(path))
	}
	segments, _ := filepath.Glob(filepath.Join(dir, "~log", "shop", "*", "*.gz"))
	for _, path := range segments {
		require.NoError(t, os.Rename(path, strings.Replace(path, fmt.Sprintf("-%016x-", last), fmt.Sprintf("-%016x-", last-1), 1)))
	}
	u := up(t, siteOn(dir)+"clusters: []")
	u.run("restore", "shop", "--uid", string(c.UID), "--latest", "--as", "whole")
	got, _ := u.contentsNow("whole")
	require.Equal(t, want, got)

	sound, err := store.Segments(ctx, c)
	require.NoError(t, err)
	beyond := sound[len(sound)-1]
	beyond.After, beyond.Revision = fleet.Position{Term: beyond.Last.Term, Index: beyond.Last.Index + 5}, fleet.Revision(last+9)
	beyond.Last.Index += 20
	require.NoError(t, store.PutSegment(ctx, c, &beyond, backup.Contents{}))
	printed := regexp.MustCompile("`requorum (restore shop [^`]*)`").FindStringSubmatch(u.isRefused(restoreLostSite...))
	require.NotNil(t, printed)
	u.run(strings.Fields(printed[1])...)
	require.EqualValues(t, 10, report[[]fleet.Override](t, u, "overrides")[0].Block.LostRevisions)
}

func TestARefusedRestoreLeavesNoCopy(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "topology: {racksPerZone: 1, machinesPerRack: 1, volumesPerMachine: 1}\nbackups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop}]")
	u.isRefused("restore", "shop", "--to-revision", fmt.Sprint(u.put(u.etcd(), "secret")), "--as", "copy")
	left, err := os.ReadDir(filepath.Join(store, "copy", "imported"))
	require.NoError(t, err)
	require.Empty(t, left)
}

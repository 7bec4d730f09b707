package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/lab/known"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/access"
)

// hold puts a key under a new lease, and returns the revision of that.
func (u user) hold(etcd *clientv3.Client, key string, ttl time.Duration) (id clientv3.LeaseID, revision int64) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		lease, err := etcd.Grant(ctx, int64(ttl/time.Second))
		require.NoError(t, err)
		reply, err := etcd.Put(ctx, key, "mine", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		id, revision = lease.ID, reply.Header.Revision
	})
	return id, revision
}

func (u user) release(etcd *clientv3.Client, key string, id clientv3.LeaseID) {
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		_, _ = etcd.Revoke(ctx, id) // an earlier try may have done it
		found, err := etcd.Get(ctx, key)
		require.NoError(t, err)
		require.Zero(t, found.Count)
	})
}

// restoreOver takes the cluster back to before a change to the long lease of its one key, and returns the keys that it then has.
func restoreOver(t *testing.T, change func(user, *clientv3.Client, clientv3.LeaseID)) map[string]string {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	etcd := u.etcd()
	lease, point := u.hold(etcd, "key", time.Hour)
	change(u, etcd, lease)
	u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake")
	left, _ := u.contents("shop")
	return left
}

func TestARestoreKeepsAKeyThatOutlivedItsLongLease(t *testing.T) {
	require.Equal(t, map[string]string{"key": "mine"}, restoreOver(t, func(u user, etcd *clientv3.Client, lease clientv3.LeaseID) {
		u.put(etcd, "key")
		u.release(etcd, "no such key", lease)
	}))
}

func TestARestoreRevivesNoLongLeaseThatWasReleased(t *testing.T) {
	var result error
	if len(restoreOver(t, func(u user, etcd *clientv3.Client, lease clientv3.LeaseID) { u.release(etcd, "key", lease) })) > 0 {
		result = errors.New("the released lock is back")
	}
	known.Bug{Name: "a-restore-revived-a-long-lease", Symptom: "lock is back"}.Always(t, result)
}

// One member's mirror is all that is left of the writes since the backup, and it can't be joined to that.
func TestAnOverrideLearnsOfLeasesFromAMirror(t *testing.T) {
	t.Parallel()
	const lockLife = 2 * time.Minute
	store := t.TempDir()
	u := up(t, "lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop, layout: [z0, z0, z1]}]")
	etcd := u.etcd()
	u.hold(etcd, "held", time.Hour)
	released, _ := u.hold(etcd, "released", time.Hour)
	u.eventually(func(c *assert.CollectT) {
		require.Len(c, report[access.Explanation](c, u, "explain", "shop").Record.InForce(1), 1)
	})
	u.run("backup", "shop")
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(t, os.Remove(mark)) // so that nothing more is archived
	u.release(etcd, "released", released)
	u.hold(etcd, "taken", 3*time.Hour)
	u.hold(etcd, "lock", lockLife)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") }) // so the mirrored member has them all
	u.loseEveryVolume()
	require.NoError(t, os.WriteFile(mark, nil, 0o600))

	plan := u.blockedPlan()
	u.eventually(func(c *assert.CollectT) {
		require.Regexp(c, `(?s)in the lost writes.*of 120s, with 1 key: "lock".*of 10800s, with 1 key: "taken"`, u.run("plan", "shop"))
		plan = report[shownPlan](c, u, "plan", "shop", "--revoke-leases", "5m")
		require.EqualValues(c, lockLife/time.Second, plan.Leases.LongestLost)
	})
	u.run("override", "shop", "--plan", plan.ID, "--accept-data-loss", "--confirm-stopped", "--revoke-leases", "5m", "--reason", "fire")
	u.eventually(func(c *assert.CollectT) {
		require.Regexp(c, `stays shut for [1-9]`, u.run("explain", "shop"))
	})
	u.eventually(func(c *assert.CollectT) { // the gates are still shut
		processes := report[[]sim.Process](c, u, "sim", "ps")
		source := string(report[access.Explanation](c, u, "explain", "shop").Record.Origin.Source)
		i := slices.IndexFunc(processes, func(p sim.Process) bool { return strings.Contains(p.DataDir, source) })
		require.GreaterOrEqual(c, i, 0)
		left, err := etcddir.Leases(processes[i].DataDir, etcddir.LeaseQuery{Until: time.Now().Add(time.Minute)})
		require.NoError(c, err)
		require.Len(c, left.Kept, 1)
		require.Equal(c, []string{"held"}, left.Kept[0].Keys)
	})
}

func TestAPlanSaysThatItCouldNotSearchTheArchiveForLeases(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "lease: 2s\nmirror: none\nrebalance: false\nbackups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop}]")
	etcd := u.etcd()
	u.run("backup", "shop")
	_, revision := u.hold(etcd, "taken", time.Hour)
	u.eventually(func(c *assert.CollectT) {
		require.GreaterOrEqual(c, report[struct{ NewestRevision int64 }](c, u, "backups", "shop").NewestRevision, revision)
	})
	u.loseEveryVolume()
	const doubt = "may have more leases"
	u.eventually(func(c *assert.CollectT) {
		out, err := u.try("plan", "shop")
		require.NoError(c, err, out)
		require.Contains(c, out, `with 1 key: "taken"`)
		require.NotContains(c, out, doubt)
	})

	segments, err := filepath.Glob(filepath.Join(store, "~log", "shop", "*", "*.gz"))
	require.NoError(t, err)
	for _, path := range segments {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	u.eventually(func(c *assert.CollectT) {
		out, err := u.try("plan", "shop")
		require.NoError(c, err, out)
		require.Contains(c, out, doubt)
	})
}

func TestARestoreKeepsAShortLeasesKeysIfItIsToldTo(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	_, point := u.hold(u.etcd(), "key", time.Minute)
	out := u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake", "--revoke-leases", "0s")
	require.NotContains(t, out, "It lacks")
	left, _ := u.contents("shop")
	require.Equal(t, map[string]string{"key": "mine"}, left)
}

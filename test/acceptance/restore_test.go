package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func (u user) client(name string) *clientv3.Client {
	tenant := report[access.Tenant](u.t, u, "env", name)
	config, err := tenant.TLS()
	require.NoError(u.t, err)
	client, err := traffic.Dial(tenant.Endpoints, config)
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = client.Close() })
	return client
}

// contents returns a cluster's keys and values, and its revision. It waits out an election or a recovery.
func (u user) contents(name string) (all map[string]string, revision int64) {
	etcd := u.client(name)
	u.eventually(func(t *assert.CollectT) { all, revision = u.readAll(t, etcd) })
	return all, revision
}

// contentsNow asks only once, since a cluster must serve as soon as its restore has returned.
func (u user) contentsNow(name string) (map[string]string, int64) {
	return u.readAll(u.t, u.client(name))
}

func (u user) readAll(t require.TestingT, etcd *clientv3.Client) (map[string]string, int64) {
	reply, err := etcd.Get(u.t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	all := map[string]string{}
	for _, kv := range reply.Kvs {
		all[string(kv.Key)] = string(kv.Value)
	}
	return all, reply.Header.Revision
}

func TestDeletedAndCompactedKeysComeBackFromAcrossAHotRecovery(t *testing.T) {
	t.Parallel()
	store, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "key")
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(keyFile, []byte(key.String()), 0o600))
	u := up(t, "world: {volumes: zonal}\ntopology: {machinesPerRack: 2}\nrebalance: false\nbackups: {url: 'file://"+store+"?key="+keyFile+"', every: 720h}\nclusters: [{name: shop, layout: [z0, z0, z1]}]\n")
	shop := u.client("shop")
	put := func(prefix string) {
		for i := range 20 {
			u.eventually(func(c *assert.CollectT) {
				_, err := shop.Put(t.Context(), fmt.Sprint(prefix, i), prefix)
				require.NoError(c, err)
			})
		}
	}
	eras := func(c require.TestingT) []fleet.Era {
		return report[struct{ Eras []fleet.Era }](c, u, "backups", "shop").Eras
	}
	put("early")
	early, earlyRevision := u.contents("shop")
	u.eventually(func(c *assert.CollectT) { // with no command, and no snapshot
		require.Len(c, eras(c), 1)
		require.EqualValues(c, earlyRevision, eras(c)[0].To.Revision)
	})
	put("unarchived")
	u.run("sim", "kill", "z0")
	u.await(message.Healthy, 2)
	require.True(t, report[access.Explanation](t, u, "explain", "shop").Record.Origin.Hot)
	put("late")
	whole, wholeRevision := u.contents("shop")
	u.run("restore", "shop", "--to-revision", fmt.Sprint(earlyRevision), "--as", "early") // it archives all that there is first
	beforeTheMistake := eras(t)[0].To.Time

	deleted, err := shop.Delete(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = shop.Compact(t.Context(), deleted.Header.Revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	u.run("restore", "shop", "--to-time", beforeTheMistake.Format(time.RFC3339Nano), "--as", "timed")
	for name, want := range map[string][]any{"early": {early, earlyRevision}, "timed": {whole, wholeRevision}} {
		keys, revision := u.contentsNow(name)
		require.Equal(t, want, []any{keys, revision}, name)
	}

	// A cluster that began from a snapshot has no history from the empty one, which would lack those keys.
	u.run("backup", "timed")
	require.Equal(t, wholeRevision, report[struct{ OldestRevision int64 }](t, u, "backups", "timed").OldestRevision)

	refused := func(code int, why string, args ...string) {
		t.Helper()
		out, err := u.try(append([]string{"restore", "shop"}, args...)...)
		var exit *exec.ExitError
		require.ErrorAs(t, err, &exit, out)
		require.Equal(t, code, exit.ExitCode(), out)
		require.Contains(t, out, why)
	}
	inPlace := []string{"--to-revision", fmt.Sprint(wholeRevision), "--accept-data-loss", "--reason", "a mistaken delete"}
	refused(3, "--accept-data-loss", inPlace[:2]...)
	refused(2, "exists", "--to-revision", "2", "--as", "early")
	refused(3, "can't restore that moment", "--to-revision", "9999", "--as", "future")
	refused(3, "that early", "--to-time", "2001-01-01T00:00:00Z", "--as", "past")
	segments, err := filepath.Glob(filepath.Join(store, "~log", "shop", "*", "*.gz"))
	require.NoError(t, err)
	sound, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(segments[0], []byte(strings.Repeat("x", len(sound))), 0o600))
	refused(3, "checksum", inPlace...)
	require.NoError(t, os.Remove(segments[0]))
	refused(3, "can't restore that moment", inPlace...)
	require.NoError(t, os.WriteFile(segments[0], sound, 0o600))

	u.run(append([]string{"restore", "shop"}, inPlace...)...)
	keys, revision := u.contentsNow("shop")
	require.Equal(t, whole, keys)
	require.Greater(t, revision, deleted.Header.Revision)
	require.Contains(t, u.run("overrides"), "a mistaken delete")
	u.run("audit")

	// The new history goes on from a snapshot, and the one that was given up is still there.
	u.run("backup", "shop")
	put("after")
	latest, latestRevision := u.contents("shop")
	u.run("restore", "shop", "--to-revision", fmt.Sprint(latestRevision), "--as", "latest")
	u.run("restore", "shop", "--to-revision", fmt.Sprint(deleted.Header.Revision), "--as", "undone")
	keys, _ = u.contentsNow("latest")
	require.Equal(t, latest, keys)
	keys, _ = u.contentsNow("undone")
	require.Empty(t, keys)
	require.Len(t, eras(t), 2)
	var fields map[string]any
	require.NoError(t, json.Unmarshal([]byte(u.run("backups", "shop", "-o", "json")), &fields))
	require.Subset(t, fields, map[string]any{"oldestRevision": 1.0, "newestRevision": float64(latestRevision)})
}

func TestAClusterThatLostEveryVolumeIsRestoredFromItsArchiveAlone(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "world: {volumes: zonal}\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop, mirror: none, layout: [z0, z0, z0]}]\n")
	shop := u.client("shop")
	mark := filepath.Join(store, "requorum-store.txt")
	u.eventually(func(c *assert.CollectT) { require.NoError(c, os.Remove(mark)) }) // as if it were not mounted
	for i := range 20 {
		_, err := shop.Put(t.Context(), fmt.Sprint("key", i), "value")
		require.NoError(t, err)
	}
	want, revision := u.contents("shop")
	u.eventually(func(c *assert.CollectT) {
		require.Contains(c, u.run("status"), "BACKUPS ARE BEHIND for shop")
		status := report[api.Status](c, u, "status") // another operator may answer, which has yet to hear of it
		require.NotEmpty(c, status.Unarchived)
		assert.Greater(t, status.BackupAge, 20*time.Second)
	})
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	u.eventually(func(c *assert.CollectT) {
		require.Empty(c, report[api.Status](c, u, "status").Unarchived)
		require.Equal(c, revision, report[struct{ NewestRevision int64 }](c, u, "backups", "shop").NewestRevision)
	})
	u.run("sim", "kill", "z0", "--volumes", "lose")
	u.await(message.Blocked, 1)
	require.Contains(t, u.run("plan", "shop"), fmt.Sprint("restore shop --to-revision ", revision))
	u.run("restore", "shop", "--to-revision", fmt.Sprint(revision), "--accept-data-loss", "--confirm-stopped", "--reason", "the zone is gone")
	got, _ := u.contentsNow("shop")
	require.Equal(t, want, got)
	u.run("audit")
}

// The cluster's own history is the reference: nothing is compacted, so it can be read at any revision.
func TestARestoreMatchesTheClustersOwnHistoryAfterFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	u := up(t, "world: {volumes: zonal}\ntopology: {machinesPerRack: 2}\nrebalance: false\nbackups: {url: 'file://"+t.TempDir()+"', every: 720h}\nclusters: [{name: shop, layout: [z0, z0, z1]}]\n")
	shop := u.client("shop")
	load, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var acknowledged atomic.Int64
	defer writers.Wait()
	defer stop()
	for w := range 4 {
		writers.Go(func() {
			for i := 0; load.Err() == nil; i++ {
				ctx, cancel := context.WithTimeout(load, 2*time.Second)
				key := fmt.Sprint("key", (w+i)%50)
				reply, err := shop.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "<", 5)).
					Then(clientv3.OpPut(key, strings.Repeat(fmt.Sprint(w, i), 200))).Else(clientv3.OpDelete(key)).Commit()
				if cancel(); err == nil {
					acknowledged.Store(reply.Header.Revision)
				}
			}
		})
	}
	var revisions []int64
	note := func() {
		from := acknowledged.Load()
		u.eventually(func(c *assert.CollectT) { require.Greater(c, acknowledged.Load(), from+200) })
		revisions = append(revisions, acknowledged.Load())
	}
	note()
	u.run("sim", "kill", "z0")
	note()
	u.await(message.Healthy, 2)
	u.run("backup", "shop")
	note()
	volumes := report[access.Explanation](t, u, "explain", "shop").Volumes
	leader := slices.IndexFunc(volumes, func(v message.VolumeLine) bool { return v.Leads })
	require.GreaterOrEqual(t, leader, 0)
	u.run("sim", "kill", string(volumes[leader].Machine))
	note()
	for i, revision := range revisions {
		name := fmt.Sprint("at", i)
		u.run("restore", "shop", "--to-revision", fmt.Sprint(revision), "--as", name)
		want, err := shop.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
		require.NoError(t, err)
		got, err := u.client(name).Get(t.Context(), "", clientv3.WithPrefix())
		require.NoError(t, err)
		require.Equal(t, revision, got.Header.Revision)
		require.Equal(t, fmt.Sprint(want.Kvs), fmt.Sprint(got.Kvs), name)
	}
	require.Len(t, report[struct{ Eras []fleet.Era }](t, u, "backups", "shop").Eras, 1)

	stop()
	uid := report[struct{ UID string }](t, u, "delete", "shop", "--destroy-data").UID
	u.run("restore", "shop", "--uid", uid, "--to-revision", fmt.Sprint(revisions[0]), "--as", "deleted")
	want, _ := u.contentsNow("at0")
	got, _ := u.contentsNow("deleted")
	require.Equal(t, want, got)
}

func TestAGapInTheArchiveEndsByItselfAndRetentionIsByTime(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "backups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop, retention: 1s}]\n")
	restorable := func() (oldest int64) {
		reply, err := u.client("shop").Put(t.Context(), "key", "value")
		require.NoError(t, err)
		u.eventually(func(c *assert.CollectT) {
			r := report[struct{ OldestRevision, NewestRevision int64 }](c, u, "backups", "shop")
			require.GreaterOrEqual(c, r.NewestRevision, reply.Header.Revision)
			oldest = r.OldestRevision
		})
		return oldest
	}
	restorable()
	restorable()
	segments, err := filepath.Glob(filepath.Join(store, "~log", "shop", "*", "*.gz"))
	require.NoError(t, err)
	u.run("down")
	require.NoError(t, os.Remove(segments[0]))
	u.run("up", "--detach")
	oldest := restorable()
	require.Equal(t, int64(1), oldest, "the members still had the lost entries")
	u.eventually(func(c *assert.CollectT) { require.Empty(c, report[api.Status](c, u, "status").Unarchived) })

	// Its retention is its own, and the fleet's 24 snapshots would keep all of these.
	restorable()
	u.run("backup", "shop")
	time.Sleep(time.Second)
	u.run("backup", "shop")
	require.Greater(t, restorable(), oldest)
}

func TestADeletedClusterComesBackWithItsSpecAndItsLastLeases(t *testing.T) {
	t.Parallel()
	u := up(t, "topology: {machinesPerRack: 2}\nbackups: {url: 'file://./store', every: 720h}\nclusters: [{name: shop, quota: 64GiB, priority: 4}]\n")
	shop := u.client("shop")
	revision := u.put(shop, "key")
	snapshot := report[fleet.Backup](t, u, "backup", "shop")
	var lease *clientv3.LeaseGrantResponse
	asked := time.Now()
	u.eventually(func(c *assert.CollectT) {
		var err error
		lease, err = shop.Grant(t.Context(), 3600)
		require.NoError(c, err)
	})
	u.eventually(func(c *assert.CollectT) {
		require.True(c, report[struct{ NewestTime time.Time }](c, u, "backups", "shop").NewestTime.After(asked))
	})
	u.run("restore", "shop", "--to-revision", fmt.Sprint(revision), "--as", "copy")
	restored := u.client("copy")
	u.eventually(func(c *assert.CollectT) {
		left, err := restored.TimeToLive(t.Context(), lease.ID)
		require.NoError(c, err)
		require.Positive(c, left.TTL, "it was granted after the last revision")
	})

	old := report[access.Explanation](t, u, "explain", "shop").Record
	u.run("delete", "shop", "--destroy-data")
	u.eventually(func(c *assert.CollectT) { require.Len(c, report[[]message.Summary](c, u, "list"), 1) })
	u.run("restore", "shop", "--uid", string(old.UID), "--to-revision", fmt.Sprint(revision), "--as", "back", "--wait", "0")
	spec := report[access.Explanation](t, u, "explain", "back").Record.Spec
	require.Equal(t, []any{old.Spec.Tuning, 4}, []any{spec.Tuning, spec.Priority})

	// The store is relative to the fleet's directory, and this command runs in another.
	u.run("import", "imported", filepath.Join(u.dir, "store", snapshot.Key))
}

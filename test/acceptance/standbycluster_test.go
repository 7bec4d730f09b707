package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// chainedWrite is a write that a client saw acknowledged.
type chainedWrite struct {
	key      string
	revision int64
	sent     time.Time
}

// writeChains makes each write depend on the revision of the one before, so a copy with other revisions would drop it.
func (u user) writeChains() (stop func() []chainedWrite) {
	const writers = 3
	etcd := u.etcd()
	writing, end := context.WithCancel(u.t.Context())
	var group sync.WaitGroup
	var mu sync.Mutex
	var all []chainedWrite
	for w := range writers {
		group.Go(func() {
			last := chainedWrite{key: "none"}
			for i := 0; writing.Err() == nil; i++ {
				key, sent := fmt.Sprintf("chain/%d/%d", w, i), time.Now()
				ctx, cancel := context.WithTimeout(writing, 2*time.Second)
				reply, err := etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(last.key), "=", last.revision)).Then(clientv3.OpPut(key, key)).Commit()
				if cancel(); err == nil && assert.True(u.t, reply.Succeeded, "%s is lost", last.key) {
					last = chainedWrite{key, reply.Header.Revision, sent}
					mu.Lock()
					all = append(all, last)
					mu.Unlock()
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() []chainedWrite {
		end()
		group.Wait()
		return all
	}
	u.t.Cleanup(func() { stop() })
	return stop
}

func (u user) awaitFollowed(revision int64) {
	u.t.Helper()
	u.eventually(func(t *assert.CollectT) {
		standbys := report[[]api.Standby](t, u, "standby", "status")
		require.GreaterOrEqual(t, int64(standbys[0].Revision), revision, standbys[0])
		require.Empty(t, standbys[0].Problem)
	})
}

func (u user) awaitRefusal(etcd *clientv3.Client, why string) {
	u.t.Helper()
	u.eventually(func(t *assert.CollectT) {
		e := report[access.Explanation](t, u, "explain", "shop")
		require.Contains(t, e.Conclusion, why)
		require.Equal(t, message.Blocked, e.Summary.State)
	})
	ctx, cancel := context.WithTimeout(u.t.Context(), 2*time.Second)
	defer cancel()
	_, err := etcd.Get(ctx, "chain/", clientv3.WithSerializable())
	require.Error(u.t, err)
}

func TestAStandbyClusterReplacesASourceThatIsLostAndReturns(t *testing.T) {
	t.Parallel()
	euStore, usStore, wayToUS := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "us")
	require.NoError(t, os.Symlink(usStore, wayToUS))
	const emptyFleet = "topology: {zones: 3, racksPerZone: 1, machinesPerRack: 1, operators: 3}\nlease: 10s\nclusters: []\n"
	eu := up(t, shopFleet+"backups: {url: 'file://"+euStore+"', every: 720h}\n")
	us := up(t, emptyFleet+"backups: {url: 'file://"+usStore+"', every: 720h}\n")
	source := eu.etcd()
	kept := eu.put(source, "kept")
	eu.awaitArchived(eu.put(source, "undone"))
	us.run("standby", "add", "shop", "--from", "file://"+euStore, "--store", "file://"+wayToUS)
	require.NotNil(t, report[[]message.Summary](t, us, "list")[0].Standby)
	us.eventually(func(t *assert.CollectT) {
		_, err := us.etcd().Put(us.t.Context(), "too early", "")
		require.ErrorContains(t, err, "is a standby")
	})

	eu.run("restore", "shop", "--to-revision", fmt.Sprint(kept), "--accept-data-loss", "--reason", "a mistake", "--revoke-leases", "0s")
	eu.await(message.Healthy, 2)
	eu.hold(source, "lock", 5*time.Minute)
	stopWriting := eu.writeChains()
	us.awaitFollowed(eu.put(source, "after the restore"))
	eu.run("sim", "kill", "z0")
	followed := eu.put(source, "after the loss of a zone")
	us.awaitFollowed(followed)

	eu.run("sim", "kill", "all")
	require.NoError(t, os.Rename(euStore, euStore+".away"))
	require.NoError(t, os.Remove(wayToUS))
	lostAt := time.Now()
	us.requireExit(3, "--confirm-stopped", "standby", "promote", "shop", "--accept-data-loss", "--reason", "eu may still run")
	promoted := report[[]api.Standby](t, us, "standby", "promote", "shop", "--accept-data-loss", "--confirm-stopped", "--reason", "eu is lost")[0]
	t.Log("the promotion took", time.Since(lostAt))
	require.GreaterOrEqual(t, int64(promoted.Guaranteed), followed)
	successor := us.etcd()
	has, err := successor.Get(t.Context(), "", clientv3.WithPrefix())
	require.NoError(t, err, "it serves as soon as the command has returned")
	us.refusesLeases(successor, 4*time.Minute)
	require.Equal(t, fleet.CarriedOut, report[[]fleet.Override](t, us, "overrides")[0].Outcome)
	stopAndCheck := us.write()

	require.NoError(t, os.Rename(euStore+".away", euStore))
	rebuilt := up(t, emptyFleet+"backups: {url: 'file://"+euStore+"', every: 720h}\n")
	restoreAll := []string{"restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "eu is lost"}
	rebuilt.requireExit(3, "may have been promoted", restoreAll...)
	require.NoError(t, os.Symlink(usStore, wayToUS))
	rebuilt.requireExit(3, "has been replaced", restoreAll...)
	rebuilt.run("down")

	require.NoError(t, os.Remove(wayToUS))
	eu.run("sim", "revive", "all")
	eu.awaitRefusal(source, "It has been down")
	require.NoError(t, os.Symlink(usStore, wayToUS))
	eu.awaitRefusal(source, "Its standby was promoted")
	eu.requireExit(3, "has been replaced", "standby", "forget", "shop", "--confirm-stopped")
	stopAndCheck()
	us.run("audit")

	revisions := map[string]int64{}
	for _, kv := range has.Kvs {
		revisions[string(kv.Key)] = kv.ModRevision
	}
	require.Contains(t, revisions, "kept")
	require.NotContains(t, revisions, "undone")
	written, guaranteed := stopWriting(), 0
	for _, w := range written {
		require.True(t, w.sent.Before(lostAt), "the source took %s after its loss", w.key)
		require.Less(t, w.revision, has.Header.Revision)
		if w.revision <= int64(promoted.Guaranteed) {
			guaranteed++
			require.Equal(t, w.revision, revisions[w.key], w.key)
		}
	}
	require.Positive(t, guaranteed)
	t.Log(len(written), "writes were acknowledged, and", guaranteed, "guaranteed")

	// The source still has the others.
	eu.eventually(func(t *assert.CollectT) { eu.mustRun(t, "restore", "shop", "--latest", "--as", "last") })
	last, _ := eu.contents("last")
	for _, w := range written {
		require.Equal(t, w.key, last[w.key])
	}
	eu.run("delete", "shop", "--destroy-data") // which takes a last backup
}

package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func TestANightOnCall(t *testing.T) {
	t.Parallel()
	u := up(t, unmirroredShop)
	etcdctl := u.etcdctl()
	must(t, etcdctl("put", "kept", "yes"))

	revision := func() string {
		_, after, _ := strings.Cut(must(t, etcdctl("get", "kept", "-w", "fields")), `"Revision"`)
		return strings.SplitN(after, "\n", 2)[0]
	}
	before := revision()
	require.Equal(t, 3, report[[]access.Verification](t, u, "verify")[0].Agreeing)
	require.Equal(t, before, revision(), "verify must leave no trace")
	require.Equal(t, []fleet.ClusterName{"shop"}, report[api.Forecast](t, u, "whatif", "--lose", "z0", "--with-volumes").Blocked)

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.await(message.Blocked, 1)
	out, err := u.try("verify")
	require.Error(t, err)
	require.Contains(t, out, "the write failed")
	u.eventually(func(t *assert.CollectT) {
		status := report[api.Status](t, u, "status")
		require.Equal(t, []api.BlockedGroup{{Cause: fleet.OutOfReach, Clusters: []fleet.ClusterName{"shop"}}}, status.Blocked)
		require.Equal(t, []string{"zone z0"}, status.Silent)
	})
	require.True(t, report[[]review.Outage](t, u, "report")[0].Ongoing)

	kim := user{t, u.binary, t.TempDir()}
	u.run("credentials", "kim", "--role", "admin", "--out", kim.dir)
	plans := strings.ReplaceAll(kim.run("plan", "--blocked"), "approve: false", "approve: true")
	kim.run("override", "-f", u.file(plans), "--accept-data-loss", "--reason", "z0 burned down")
	u.await(message.Healthy, 2)

	require.Equal(t, "kept\nyes\n", must(t, etcdctl("get", "kept")))
	u.run("verify")
	u.run("audit")
	outages := report[[]review.Outage](t, u, "report")
	require.Len(t, outages, 1)
	require.Equal(t, "kim", outages[0].Override.By)
	require.Greater(t, outages[0].Seconds, 10.0, "the outage includes the lease that the override waited out")
}

func TestAPauseOutlivesARestartAndHoldsARecoveryBack(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	u.run("pause", "shop", "--reason", "copying its volumes")
	for _, operator := range []string{"op0", "op1", "op2"} {
		u.run("sim", "kill", operator)
	}
	u.run("sim", "revive", "all")
	u.eventually(func(t *assert.CollectT) {
		require.Contains(t, report[api.Status](t, u, "status").Paused, fleet.ClusterName("shop"))
	})
	u.run("sim", "kill", "z0")
	u.await(message.Recovering, 1)
	time.Sleep(5 * time.Second) // unpaused, the recovery begins at once
	record := report[access.Explanation](t, u, "explain", "shop").Record
	require.Equal(t, []any{fleet.Generation(1), fleet.Open}, []any{record.Generation, record.Phase})
	u.run("resume", "shop")
	u.await(message.Healthy, 2)
}

func TestVerifyFailsAClusterThatIsOutOfSpace(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1}
	_, err := pb.NewMaintenanceClient(u.etcd().ActiveConnection()).Alarm(t.Context(), alarm, grpc.WaitForReady(true))
	require.NoError(t, err)
	out, err := u.try("verify")
	require.Error(t, err, out)
	require.Contains(t, out, "database space exceeded")
}

func (u user) etcd() *clientv3.Client {
	tenant := report[access.Tenant](u.t, u, "env", "shop")
	config, err := tenant.TLS()
	require.NoError(u.t, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config, Logger: zap.NewNop()})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

// write sends writes to shop without a break. The result stops them, and checks each that was acknowledged.
func (u user) write() (stopAndCheck func()) {
	const writers = 4
	etcd := u.etcd()
	writing, stop := context.WithCancel(u.t.Context())
	var group errgroup.Group
	var acknowledged [writers][]string
	for w := range writers {
		group.Go(func() error {
			for i := 0; writing.Err() == nil; i++ {
				key := fmt.Sprintf("load/%d/%d", w, i)
				ctx, cancel := context.WithTimeout(writing, 2*time.Second)
				if _, err := etcd.Put(ctx, key, key); err == nil {
					acknowledged[w] = append(acknowledged[w], key)
				}
				cancel()
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		})
	}
	return func() {
		stop()
		require.NoError(u.t, group.Wait())
		ctx, cancel := context.WithTimeout(u.t.Context(), patience)
		defer cancel()
		all, err := etcd.Get(ctx, "load/", clientv3.WithPrefix())
		require.NoError(u.t, err)
		stored := map[string]string{}
		for _, kv := range all.Kvs {
			stored[string(kv.Key)] = string(kv.Value)
		}
		for _, keys := range acknowledged {
			require.NotEmpty(u.t, keys)
			for _, key := range keys {
				require.Equal(u.t, key, stored[key], "an acknowledged write is lost")
			}
		}
	}
}

func TestTheLifeOfAClusterUnderLoad(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	stopAndCheck := u.write()
	settle := func(members int, check func(fleet.Member) bool) (record fleet.Cluster) {
		t.Helper()
		u.eventually(func(t *assert.CollectT) {
			e := report[access.Explanation](t, u, "explain", "shop")
			require.True(t, e.Record.Settled(), e.Conclusion)
			require.Equal(t, members, e.Summary.Voters)
			for _, m := range e.Record.Members {
				require.True(t, check(m), "%+v", m)
			}
			record = e.Record
		})
		require.EqualValues(t, 1, record.Generation, "a cluster with a quorum was forced")
		return record
	}
	anywhere := func(fleet.Member) bool { return true }

	u.run("apply", "-f", u.file("rebalance: false\nclusters: [{name: shop, members: 5}, {name: wiki, members: 3}]"))
	drained := settle(5, anywhere).Members[0].Machine
	u.run("drain", string(drained))
	replaced := settle(5, func(m fleet.Member) bool { return m.Machine != drained }).Members[0].Volume
	u.run("undrain", string(drained))
	u.run("replace", string(replaced), "--reason", "its disk reports errors")
	settle(5, func(m fleet.Member) bool { return m.Volume != replaced })
	u.run("apply", "-f", u.file(shopFleet))
	settle(3, anywhere)
	u.run("verify", "shop")
	stopAndCheck()

	u.eventually(func(t *assert.CollectT) { report[[]access.Verification](t, u, "verify", "wiki") })
	u.run("delete", "wiki", "--destroy-data")
	u.eventually(func(t *assert.CollectT) {
		require.Len(t, report[[]message.Summary](t, u, "list"), 1)
		for _, process := range report[[]struct{ Cluster string }](t, u, "sim", "ps") {
			require.NotEqual(t, "wiki", process.Cluster)
		}
	})
}

func TestAPlanSaysWhenTheBackupStoreCannotBeListed(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(store string) error{
		"unreadable": func(store string) error {
			folder := filepath.Join(store, "shop") // which may have a copy of the record by now
			return errors.Join(os.RemoveAll(folder), os.Symlink("shop", folder))
		},
		"not mounted": func(store string) error { return os.Rename(store, store+".away") },
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); planWithSpoiledStore(t, spoil) })
	}
}

func planWithSpoiledStore(t *testing.T, spoil func(store string) error) {
	store := filepath.Join(t.TempDir(), "store")
	u := up(t, unmirroredShop+"backups: {url: 'file://"+store+"', every: 720h}\n")
	u.run("down") // operators that start again must not take what they find for a new store
	require.NoError(t, spoil(store))
	u.run("up", "--detach")
	u.run("sim", "kill", "z0", "--volumes", "lose")
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) {
		plan, _ := u.try("plan", "shop") // a failure lacks the words too
		require.Contains(t, plan, "unknown: the store could not be listed")
	})
	require.Contains(t, u.run("plan", "--blocked"), "may have a fresher backup")
}

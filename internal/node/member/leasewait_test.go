package member

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// override makes a second generation of three voters from a copy of one volume, with its gates shut.
func (c *cluster) override(old *process, bound time.Duration) []*process {
	old.kill()
	source := c.place(2)
	require.NoError(c.t, os.CopyFS(source.Volume, os.DirFS(old.Volume)))
	disk, err := etcddir.Read(source.dataDir())
	require.NoError(c.t, err)
	origin := fleet.Origin{Log: disk.Log, Committed: disk.Log.Last, MinRevision: 1000, Revoke: fleet.Revocation{Bound: bound}}
	members := []*process{source.rewrite(fleet.AsSource, origin).run()}
	for range 2 {
		joiner := c.place(2)
		require.NoError(c.t, os.Mkdir(joiner.Volume, 0o700))
		members = append(members, source.join(joiner.rewrite(fleet.AsEmpty, fleet.Origin{}).run()))
	}
	return members
}

// leaseCalls are all that grant or renew a lease, or put a key under one.
func (p *process) leaseCalls(conn *grpc.ClientConn, lease int64) calls {
	kv, writes := pb.NewKVClient(conn), p.writes(conn, lease)
	put := &pb.PutRequest{Key: key, Lease: lease}
	nested := &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	return calls{
		"keep alive": p.reads(conn, lease)["keep alive"], "grant": writes["grant"], "lock": writes["lock"], "campaign": writes["campaign"],
		"put": func(ctx context.Context) error { return errOf(kv.Put(ctx, put)) },
		"ignore lease": func(ctx context.Context) error {
			return errOf(kv.Put(ctx, &pb.PutRequest{Key: key, IgnoreLease: true}))
		},
		"nested txn": func(ctx context.Context) error {
			return errOf(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}}}))
		},
		"proclaim": func(ctx context.Context) error {
			leader := &v3electionpb.LeaderKey{Name: key, Key: key, Lease: lease}
			return errOf(v3electionpb.NewElectionClient(conn).Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: leader}))
		},
		"json": func(context.Context) error { return p.web(http.MethodPost, "/v3/lease/grant", `{"TTL":5}`) },
	}
}

func TestAfterAnOverrideOnlyLeaseCallsAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	old := c.form(1)[0]
	serve(time.Hour, old)
	lease := c.tenantLease(old.client(), 3600)
	c.put(old.client(), "k", "mine", clientv3.WithLease(lease))
	members := c.override(old, time.Hour)
	serve(time.Hour, members...)
	check := func(members ...*process) {
		for _, p := range members {
			c.each(func(name string, err error) {
				assert.Equal(t, codes.Unavailable, status.Code(err), name)
				assert.ErrorContains(t, err, "until every earlier lease has ended", name)
			}, p.leaseCalls(p.dial(c.tenant), int64(lease)))
			c.put(p.client(), "plain", "v")
			require.Equal(t, "mine", c.get(p.client(), "k"))
		}
	}
	check(members...)
	client := members[1].client()
	listed, err := client.Leases(c.context())
	require.NoError(t, err)
	require.Equal(t, []clientv3.LeaseStatus{{ID: lease}}, listed.Leases)
	require.Error(t, errOf(client.Revoke(c.context(), clientv3.LeaseID(etcddb.WaitLease))), "the tenant can't end the wait")

	for _, p := range members {
		p.kill()
	}
	source := c.place(3)
	require.NoError(t, os.CopyFS(source.Volume, os.DirFS(members[1].Volume)))
	disk, err := etcddir.Read(source.dataDir())
	require.NoError(t, err)
	serve(time.Hour, source.rewrite(fleet.AsSource, fleet.Origin{Log: disk.Log}).run())
	check(source)
}

// The lease of an hour is cut to the bound. The wait must not run while the gates are shut, nor end with its leader.
func TestTheWaitAfterAnOverrideEndsOnlyWithEveryOldLease(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const bound = 5 * time.Second
	c := newCluster(t)
	old := c.form(1)[0]
	serve(time.Hour, old)
	lease := c.tenantLease(old.client(), 3600)
	c.put(old.client(), "k", "mine", clientv3.WithLease(lease))
	members := c.override(old, bound)
	time.Sleep(fleet.LeaseWait(bound))
	opened := time.Now()
	serve(time.Hour, members...)
	members[0].kill()

	leases := pb.NewLeaseClient(members[1].dial(c.tenant))
	eventually(t, func() error { return errOf(leases.LeaseGrant(c.context(), &pb.LeaseGrantRequest{TTL: 60})) })
	require.GreaterOrEqual(t, time.Since(opened), bound+bound/10)
	left, err := members[2].client().TimeToLive(c.context(), lease)
	require.NoError(t, err)
	require.Negative(t, left.TTL)
	require.Empty(t, c.get(members[2].client(), "k"))
}

func TestALongerLeaseWaitsUntilItsBoundIsOnRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.noBound = true
	members := c.form(2)
	serve(time.Hour, members...)
	grant := func(p *process, ttl int64) (*pb.LeaseGrantResponse, error) {
		return pb.NewLeaseClient(p.dial(c.tenant)).LeaseGrant(c.context(), &pb.LeaseGrantRequest{TTL: ttl})
	}
	eventually(t, func() error { return errOf(grant(members[0], 60)) })
	require.ErrorContains(t, errOf(grant(members[0], 61)), "must first be put on record")

	var long *pb.LeaseGrantResponse
	granted := make(chan struct{})
	go func() {
		defer close(granted)
		eventually(t, func() (err error) { long, err = grant(members[0], 3590); return err })
	}()
	members[0].await(func(s message.MemberState) bool { return s.WantedBound == time.Hour })
	_, err := api.PushLeaseBound.Call(c.context(), c.agent, members[0].Address.Control, api.LeaseBound{Identity: members[0].Identity, Longest: time.Hour})
	require.NoError(t, err)
	<-granted
	require.NoError(t, errOf(members[0].client().Revoke(c.context(), clientv3.LeaseID(long.ID))))

	// With no ledger from here on, the other member, a restart and a joiner all know the bound.
	members[1].kill()
	serve(time.Hour, members[1].run())
	joiner := members[0].join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, joiner)
	for _, p := range []*process{members[1], joiner} {
		eventually(t, func() error { return errOf(grant(p, 3600)) })
		require.Equal(t, time.Hour, p.state().LeaseBound)
	}
}

package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/pace"
)

// sessionSeconds is the TTL that etcd gives a Lock or a Campaign which names no lease.
const sessionSeconds = 60

const leaveTries = 5

// errPlaceLost is for a call whose key was deleted, as by another with its lease. It must not queue again: its client may have unlocked and left.
var errPlaceLost = status.Error(codes.Aborted, "requorum: this call's key was deleted while it waited, and its lease lives: call again")

// queues are etcd's locks and elections: keys under one name, of which the oldest holds it. Calls with one
// lease share a key, and etcd deletes that when any of them is cancelled, even after another was given the
// lock. Here every call puts the key, and deletes it only if its own put is still the last.
type queues struct {
	v3lockpb.LockServer
	v3electionpb.ElectionServer
	member *member
	local  *clientv3.Client
}

func (m *member) serveQueues(server *grpc.Server) {
	local := m.localClient()
	q := queues{v3lock.NewLockServer(local), v3election.NewElectionServer(local), m, local}
	v3lockpb.RegisterLockServer(server, q)
	v3electionpb.RegisterElectionServer(server, q)
}

// localClient is for calls that have passed the gate. Its reads skip etcd's own round, which fails at a change of leader.
func (m *member) localClient() *clientv3.Client {
	client := v3client.New(m.node.EtcdServer)
	client.KV = localReads{client.KV}
	return client
}

type localReads struct{ clientv3.KV }

func (l localReads) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return l.KV.Get(ctx, key, append(slices.Clip(options), clientv3.WithSerializable())...)
}

// place is one call's claim on its key.
type place struct {
	prefix, key, value string
	lease              clientv3.LeaseID
	// created is the key's revision, which orders the queue. put is that of this call's last put.
	created, put int64
	header       *pb.ResponseHeader
}

func (q queues) Lock(ctx context.Context, req *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	p, err := q.take(ctx, req.Name, req.Lease, nil)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: p.header, Key: []byte(p.key)}, nil
}

func (q queues) Campaign(ctx context.Context, req *v3electionpb.CampaignRequest) (*v3electionpb.CampaignResponse, error) {
	p, err := q.take(ctx, req.Name, req.Lease, req.Value)
	if err != nil {
		return nil, err
	}
	leader := &v3electionpb.LeaderKey{Name: req.Name, Key: []byte(p.key), Rev: p.created, Lease: int64(p.lease)}
	return &v3electionpb.CampaignResponse{Header: p.header, Leader: leader}, nil
}

// Observe has a client of its own. A shared one watches for everybody as the user who came first.
func (q queues) Observe(req *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	own := q.member.localClient()
	defer own.Close()
	if err := v3election.NewElectionServer(own).Observe(req, stream); err != nil {
		return err
	}
	// etcd ends it without a word at any error, such as a denial or a compaction.
	if _, err := own.Get(stream.Context(), string(req.Name)+"/", clientv3.WithPrefix(), clientv3.WithCountOnly()); errors.Is(err, rpctypes.ErrPermissionDenied) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return status.Error(codes.Unavailable, "requorum: this election can be followed no further from here: observe it again")
}

// take returns when the lease's key is the oldest under the name.
func (q queues) take(ctx context.Context, name []byte, id int64, value []byte) (*place, error) {
	p := &place{prefix: string(name) + "/", value: string(value), lease: clientv3.LeaseID(id)}
	if p.lease == clientv3.NoLease {
		granted, err := q.local.Grant(ctx, sessionSeconds)
		if err != nil {
			return nil, err
		}
		p.lease = granted.ID
	}
	p.key = fmt.Sprintf("%s%x", p.prefix, p.lease)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	// A put that is not waited for could not be undone.
	lasting := context.WithoutCancel(ctx)
	joined, err := q.local.Txn(lasting).Then(p.claim(), clientv3.OpGet(p.key), clientv3.OpGet(p.prefix, clientv3.WithFirstCreate()...)).Commit()
	if err != nil {
		return nil, err
	}
	stepSucceeded(ctx)
	liveintake.StepAside(ctx)
	p.created, p.put, p.header = joined.Responses[1].GetResponseRange().Kvs[0].CreateRevision, joined.Header.Revision, joined.Header
	if joined.Responses[2].GetResponseRange().Kvs[0].CreateRevision != p.created {
		err = q.await(ctx, p)
	} else if p.created == p.put { // otherwise an earlier call may have been given the lock
		err = ctx.Err()
	}
	if err != nil {
		go q.leave(lasting, p)
	}
	return p, err
}

// leave outwaits a shut gate, since a call is often given up in an outage. After a few tries the lease ends the key.
func (q queues) leave(ctx context.Context, p *place) {
	ctx = logins.JudgedByLeader(ctx, "") // its login may be what ended
	for range leaveTries {
		if q.member.gate.Await(ctx, math.MaxInt64) != nil {
			return
		}
		if _, err := q.local.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(p.key), "=", p.put)).Then(clientv3.OpDelete(p.key)).Commit(); err == nil {
			return
		}
		pace.Sleep(ctx, livegate.BriefWait)
	}
}

func (p *place) claim() clientv3.Op {
	return clientv3.OpPut(p.key, p.value, clientv3.WithLease(p.lease))
}

// await waits for the older keys to go, and then makes sure that no other call can delete this one.
func (q queues) await(ctx context.Context, p *place) error {
	for p.created > 1 {
		older, err := q.local.Get(ctx, p.prefix, append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(p.created-1))...)
		if err != nil {
			return err
		}
		if len(older.Kvs) == 0 {
			break
		}
		if err := q.awaitChange(ctx, older.Kvs[0].Key, older.Header.Revision); err != nil {
			return err
		}
	}
	if err := q.member.gate.Enter(ctx); err != nil {
		return livegate.UnknownOutcome(err)
	}
	if err := q.member.logins.StillIn(ctx); err != nil {
		return err
	}
	own, err := q.local.Get(ctx, p.key)
	if err != nil {
		return err
	}
	p.header = own.Header
	if len(own.Kvs) == 1 && own.Kvs[0].ModRevision == p.put {
		return nil
	}
	again, err := q.local.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(p.key), "=", p.created)).Then(p.claim()).Commit()
	if err != nil {
		return err
	}
	p.header = again.Header
	if !again.Succeeded {
		if q.member.leases.Lessor().Lookup(lease.LeaseID(p.lease)) != nil {
			return errPlaceLost
		}
		return concurrency.ErrSessionExpired
	}
	return nil
}

// awaitChange returns when the key has changed after a revision, or that has been compacted.
func (q queues) awaitChange(ctx context.Context, key []byte, after int64) error {
	stream := etcdhooks.OwnWatches(q.member.node.EtcdServer)
	defer stream.Close()
	if _, err := stream.Watch(ctx, 0, key, nil, after+1); err != nil {
		return err
	}
	select {
	case <-stream.Chan():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

package member

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/logins"
)

// The old leader wakes with the first copies still in its socket.
func TestAnElectionFailsNoCallOfASurvivorAndAppliesNoneTwice(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	old, survivor := members[0], members[1]
	c.enableAuth(old.client())
	login := survivor.login()
	var callers sync.WaitGroup
	var over atomic.Bool
	var serial atomic.Int64
	for _, p := range members[1:] {
		conn := p.dialThrough(c.tenant, nil)
		session, err := pb.NewLeaseClient(conn).LeaseGrant(login, &pb.LeaseGrantRequest{TTL: 600})
		require.NoError(t, err)
		for _, call := range []func(n int64) error{
			func(n int64) error {
				return errOf(pb.NewKVClient(conn).Put(login, &pb.PutRequest{Key: fmt.Append(nil, "load/", n)}))
			},
			func(n int64) error {
				return errOf(pb.NewLeaseClient(conn).LeaseGrant(login, &pb.LeaseGrantRequest{ID: n, TTL: 600}))
			},
			func(n int64) error {
				return errOf(v3lockpb.NewLockClient(conn).Lock(login, &v3lockpb.LockRequest{Name: fmt.Append(nil, "load/", n), Lease: session.ID}))
			},
		} {
			for range 4 {
				callers.Go(func() {
					for ok := true; ok && !over.Load(); {
						ok = assert.NoError(t, call(serial.Add(1)))
					}
				})
			}
		}
	}
	survivor.progresses(200)
	old.signal(syscall.SIGSTOP)
	survivor.await(func(s message.MemberState) bool { return s.Leader != 0 && s.Leader != old.Identity.Member })
	old.signal(syscall.SIGCONT)
	old.progresses(200)
	over.Store(true)
	callers.Wait()

	all, err := pb.NewKVClient(survivor.dial(c.tenant)).Range(login, &pb.RangeRequest{Key: []byte("load/"), RangeEnd: []byte("load0")})
	require.NoError(t, err)
	for _, kv := range all.Kvs {
		require.EqualValues(t, 1, kv.Version, "%s was applied twice", kv.Key)
	}
}

func TestAChangeWithALoginNamesItsTermAndIsProposedAgainInTheNext(t *testing.T) {
	t.Parallel()
	port := new(raftPort)
	follow(port, swallower{}, 2)
	var sent *raftpb.Message
	port.forward = func(m *raftpb.Message) { sent = m }
	write := logins.JudgedByLeader(context.WithValue(t.Context(), livegate.TenantWrite{}, true), "token")
	require.NoError(t, port.Propose(write, []byte("change")))
	require.EqualValues(t, steadyTerm, sent.GetTerm())
	require.Equal(t, "token", string(sent.GetSnapshot().GetData()))
	require.Len(t, port.takeLost(gate.Terms{Applied: steadyTerm + 1, Current: steadyTerm + 1}, true), 1)
}

var steadyTerm = fleet.Generation(1).FirstTerm() + 1

// steady is the Raft and the etcd of member 1, whose leader never changes.
type steady struct {
	raft.Node
	leader uint64
}

func (s steady) Lead() uint64                       { return s.leader }
func (steady) Term() uint64                         { return uint64(steadyTerm) }
func (steady) LeaderChangedNotify() <-chan struct{} { return nil }

func (s steady) Status() (status raft.Status) {
	status.ID, status.Lead, status.HardState = 1, s.leader, &raftpb.HardState{Term: new(s.Term())}
	return status
}

func follow(port *raftPort, node raft.Node, leader uint64) {
	port.Node, port.leaders.etcd = steady{node, leader}, steady{node, leader}
	port.open.Store(1)
}

func leadAlone(port *raftPort, node raft.Node) { follow(port, node, 1) }

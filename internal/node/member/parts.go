package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/relay"
	"requorum/internal/node/oldetcd"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// interposeParts puts logins, leases and an adoption's relay between etcd and its clients. It must be called before the server starts.
func (m *member) interposeParts() {
	n := m.node
	m.logins = logins.New(n.EtcdServer, m.gate, m.others, m.Volume)
	m.leases = leases.Interpose(leases.Config{
		Etcd: n.EtcdServer, Member: forParts{m}, Copy: &n.copy, Gate: m.gate, Others: m.others, Logins: m.logins, Bound: &n.bound,
		ToLeader: rpc.NewClient(m.creds, pki.Member).Transport,
	})
	n.copy.Etcd, n.copy.Sums, n.copy.Leases, n.copy.Logins = n.EtcdServer, n.sums, m.leases, m.logins
	n.copy.Learn(n.Backend())
	n.port.leaderOnly, n.port.leases.Barrier = m.leases.Lessor().TermFor, n.Barrier
	n.port.logins = m.logins.Order(logins.Log{Barrier: n.Barrier, LeadsIn: m.leases.Lessor().LeadsIn, Elected: electedIn, Forward: n.forwardToLeader})
}

func electedIn(term fleet.Term) bool {
	status := raftStatus()
	return status.RaftState == raft.StateLeader && fleet.Term(status.GetTerm()) == term
}

// forwardToLeader sends a message to the leader, if that is another member.
func (n *node) forwardToLeader(m *raftpb.Message) (sent bool) {
	self, leader := uint64(n.id()), n.Lead()
	if leader == raft.None || leader == self {
		return false
	}
	m.From, m.To = &self, &leader
	n.port.forward(m)
	return true
}

func (m *member) takeLeaseBound(_ context.Context, told api.LeaseBound) (none rpc.None, _ error) {
	if err := m.expect(told.Identity); err != nil {
		return none, err
	}
	m.node.bound.Raise(told.Longest)
	return none, nil
}

// relayStream passes a stream on to the cluster that is being adopted. Like any other, it ends when its client must move.
func (m *member) relayStream(clients *clientListener) relay.Passer {
	return func(old *oldetcd.Relay, s grpc.ServerStream, method string) error {
		ctx := s.Context()
		leaving := clients.leavingFor(ctx)
		var part func(func())
		if method == pb.Watch_Watch_FullMethodName {
			watches := newPartingWatches(s)
			defer m.moveOn(ctx, watches)
			s, part = watches, func(ask func()) { watches.partBy(ctx, m.compactedTo, ask) }
		}
		err := old.Stream(leaving, s, method, part)
		if err != nil && leaving.Err() != nil {
			return errLeaving
		}
		return err
	}
}

// forParts is the member as leases.Member and relay.Member describe it.
type forParts struct{ m *member }

func (p forParts) ExpectBooted(id fleet.Identity) error         { return p.m.expectBooted(id) }
func (p forParts) Leads() bool                                  { return p.m.node.leads() }
func (p forParts) IsStranger() bool                             { return p.m.node.isStranger() }
func (p forParts) Alarmed(kind pb.AlarmType) bool               { return p.m.node.alarmed(kind) }
func (p forParts) DialledByOwnAddress(ctx context.Context) bool { return p.m.dialledByOwnAddress(ctx) }
func (p forParts) Barrier(ctx context.Context) error            { return p.m.node.Barrier(ctx) }
func (p forParts) Terms() gate.Terms                            { return p.m.node.Terms() }
func (p forParts) RaftTerm() fleet.Term                         { return fleet.Term(p.m.node.raftTerm.read()) }

func (p forParts) Saved() fleet.Index {
	_, last, _ := p.m.log.Load().progress()
	return last.Index
}

func (p forParts) ProposeIn(ctx context.Context, term fleet.Term, data []byte) error {
	port := &p.m.node.port
	return port.enter(&proposal{ctx: ctx}, func(ctx context.Context) error {
		return port.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: new(uint64(term)), Entries: []*raftpb.Entry{{Data: data}}})
	})
}

func (p forParts) HearsQuorum() bool {
	self, _ := p.m.word(p.m.otherVoters())
	_, _, saving := p.m.log.Load().progress()
	return self.Quiet <= detect.Beat+detect.Slow/2 && (saving == 0 || api.Now().Sub(saving) < detect.Slow)
}

// AwaitPromised returns when a leader has applied all that any member may have told a client of. It asks Raft, since
// etcd hears of a commit only as it is handed the entries, a megabyte for each sync, and the followers hear of it at once.
// Only a leader that has applied an entry of its own term knows how far that is. Any other member could call a live lease gone.
func (p forParts) AwaitPromised(ctx context.Context) error {
	if err := p.m.node.awaitOffered(ctx); err != nil {
		return err
	}
	var status raft.Status
	if err := pace.Poll(ctx, func() (bool, error) {
		status = raftStatus()
		if status.RaftState != raft.StateLeader {
			return false, lease.ErrNotPrimary
		}
		return p.m.leases.Lessor().LeadsIn() == fleet.Term(status.GetTerm()), nil
	}); err != nil {
		return err
	}
	return p.m.node.awaitApplied(ctx, fleet.Index(status.GetCommit()))
}

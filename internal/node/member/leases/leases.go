// Package leases keeps the promises that a tenant's lease makes, where etcd alone would not.
//
// A lease runs out only while its holder could have renewed it, and a renewal that is answered holds for the whole
// TTL in its reply. After an override, no lease is granted until every earlier one has ended. These are etcd's
// leases, which clients use. The lease that lets a member serve is the gate's.
package leases

import (
	"context"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/peering"
)

// Member is what leases need of their member, beside etcd.
type Member interface {
	// Barrier returns when an entry that is proposed now is applied, and known to be committed.
	Barrier(context.Context) error
	// Terms are the term of the last entry that was applied, and Raft's current one.
	Terms() gate.Terms
	// RaftTerm asks Raft for its term.
	RaftTerm() fleet.Term
	// Saved is the last entry that is in the synced log.
	Saved() fleet.Index
	// HearsQuorum reports whether the leader has lately heard a majority, and is not held up in a save.
	HearsQuorum() bool
	// AwaitPromised returns when a leader has applied all that any member may have told a client of.
	AwaitPromised(context.Context) error
}

// Copy says whether the cluster is the copy of one that is being adopted. The old cluster's leader alone ends leases then.
type Copy interface {
	Following() bool
	// Learn reads a database that has just been installed.
	Learn(backend.Backend)
}

// Config is what Interpose needs.
type Config struct {
	Etcd   *etcdserver.EtcdServer
	Member Member
	Copy   Copy
	Gate   *livegate.Gate
	Others peering.Others
	Logins *logins.Logins
	// Bound is the member's own, since its agent may raise it before etcd has booted.
	Bound *Bound
	// ToLeader carries the calls that a follower passes on. It is theirs alone, so that none waits behind a copy of the database.
	ToLeader http.RoundTripper
}

// Leases are those of one member's tenant.
type Leases struct {
	etcd    *etcdserver.EtcdServer
	member  Member
	gate    *livegate.Gate
	others  peering.Others
	logins  *logins.Logins
	lessor  *Lessor
	waiting waitingRenewals
}

// CheckpointEvery is how often the time left on a longer lease is logged. Each new leader would otherwise
// start it afresh, and Requorum moves leaders by itself. Tests shorten it.
var CheckpointEvery = time.Minute

// Interpose must be called before the server starts. etcd has no hook here, and nothing from
// outside can get ahead of a leader that wakes from a pause, so this sets private fields.
func Interpose(c Config) *Leases {
	slot := etcdhooks.Lessor(c.Etcd)
	l := &Lessor{
		Lessor: *slot, etcd: c.Etcd, member: c.Member, copy: c.Copy, bound: c.Bound, clock: etcdhooks.Leases(c.Etcd),
		due: make(chan []*lease.Lease), doomed: map[*lease.Lease]bool{},
	}
	c.Bound.learn(c.Etcd.Backend(), l.Lessor)
	*slot, *l.clock.Checkpointer = l, l.checkpointBy(CheckpointEvery, l.settled, *l.clock.Checkpointer)
	followLeader(c.Etcd, c.ToLeader)
	return &Leases{etcd: c.Etcd, member: c.Member, gate: c.Gate, others: c.Others, logins: c.Logins, lessor: l}
}

// Lessor is the one that etcd's server now uses.
func (ls *Leases) Lessor() *Lessor { return ls.lessor }

// Handle adds the calls that the other members make about leases. etcds is etcd's own handler of its peers' calls.
func (ls *Leases) Handle(mux *http.ServeMux, etcds http.Handler) {
	mux.HandleFunc(leasehttp.LeasePrefix, ls.forwardedRenewal)
	mux.HandleFunc(leasehttp.LeaseInternalPrefix, ls.forwardedTimeLeft(etcds))
	AskOpen.Handle(mux, ls.answerOpen)
}

// Renewals wraps a stream of renewals, which stands before the gate, and its handler, which stands behind it.
func (ls *Leases) Renewals(s grpc.ServerStream, handler grpc.StreamHandler) (grpc.ServerStream, grpc.StreamHandler) {
	return &earlyRenewals{ServerStream: s, ls: ls, extend: ls.renewEarly, unanswered: map[int64]*unanswered{}}, ls.renewInBatches(handler)
}

// TimeLeft wraps the handler of a question about a lease's time. It must be called before the call's round begins.
func (ls *Leases) TimeLeft(ctx context.Context, req *pb.LeaseTimeToLiveRequest, handler grpc.UnaryHandler) grpc.UnaryHandler {
	return ls.trueTimeLeft(ls.timeLeftBesideRound(ctx, req, handler))
}

func (ls *Leases) leads() bool { return ls.etcd.Lead() == uint64(ls.others.Self().Member) }

// header is that of a reply, but for its revision.
func (ls *Leases) header() *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: uint64(ls.etcd.Cluster().ID()), MemberId: uint64(ls.others.Self().Member), RaftTerm: ls.etcd.Term()}
}

package ledger

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A replica asks the leader to change its own seat, and names the member that is in it now.
var (
	// readmit removes that member, if any, and adds a learner in its place.
	readmit = rpc.New[fleet.MemberID, fleet.MemberID]("ledger/readmit", pki.Operator)
	promote = rpc.New[fleet.MemberID, rpc.None]("ledger/promote", pki.Operator)
)

// leader returns the replica that last said it leads a generation that is not sealed.
func (r *replica) leader() (fleet.OperatorID, answer, bool) {
	sealed := r.notes.get().Seal.Through
	for name, a := range r.answers.all() {
		if a.Leads && a.Member.Generation() > sealed {
			return name, a, true
		}
	}
	return "", answer{}, false
}

// rejoin replaces this replica's member with an empty learner. The old data is set aside only after
// a quorum of the others has committed its removal, since until then a rescue may need it.
func (r *replica) rejoin(ctx context.Context) error {
	leader, a, ok := r.leader()
	if !ok || !a.Confirmed { // that leader may be an old copy, which this replica's data outranks
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	member, err := readmit.Call(ctx, r.client, r.peers[leader], a.Seat.ID)
	r.answers.forget(leader)
	if reason := fleet.ReasonOf(err); reason == fleet.Busy || reason == fleet.Mismatch || reason == fleet.NotLeader {
		return nil // the next answer says whom to ask, and for what
	} else if err != nil {
		return err
	}
	slog.Warn("this replica of the ledger rejoins as a learner", "operator", r.self, "member", member)
	if err := os.RemoveAll(r.dir.staging()); err != nil {
		return err
	}
	t := target(fleet.AsEmpty, member)
	t.Name = string(r.self)
	if err := etcddir.Rewrite(r.dir.staging(), t); err != nil {
		return err
	}
	return r.become(member, 0)
}

// become installs the staged data as the given member. begins is as in the manifest.
func (r *replica) become(member fleet.MemberID, begins fleet.Generation) error {
	if err := r.dir.install(); err != nil {
		return err
	}
	return r.notes.update(func(m *manifest) {
		*m = m.succeed(member)
		m.Begins = begins
	})
}

// errTooFar keeps a lone voter from needing a second whose answers come after its quorum has lapsed.
var errTooFar = errors.New("its leader is further away than an election may take")

// seekPromotion asks to vote once this replica has applied, and durably holds, a commit index that
// it has just read from the leader. etcd by itself would promote a learner that lacks a tenth.
func (r *replica) seekPromotion(ctx context.Context, server *etcdserver.EtcdServer, log *walfile.Follower) error {
	leader, a, ok := r.leader()
	if !ok || !a.Seat.Learner || a.Seat.ID != fleet.MemberID(server.MemberID()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	asked := time.Now()
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return err
	} else if time.Since(asked) > electionTicks*heartbeat {
		return errTooFar
	}
	applied := fleet.Index(server.AppliedIndex())
	if durable, err := log.Sync(); err != nil || durable.Last.Index < applied {
		return err
	}
	_, err := promote.Call(ctx, r.client, r.peers[leader], a.Seat.ID)
	r.answers.forget(leader)
	return err
}

func (r *replica) readmit(ctx context.Context, old fleet.MemberID) (member fleet.MemberID, err error) {
	err = r.changeSeat(ctx, old, func(server *etcdserver.EtcdServer, url string) error {
		// A replica that is out says so before it asks. If it does not, the caller is its predecessor, which still runs.
		caller := fleet.OperatorID(rpc.Caller(ctx).Name)
		if a := r.answers.all()[caller]; a.Witness && a.Member == old && old != 0 {
			return fleet.Refuse(fleet.Busy, "member %s of the ledger answers at its address, and nothing is known against its disk", old)
		}
		// IDs are issued in order, so the first above all that are or were members is new.
		member = fleet.MemberID(slices.Max(server.Cluster().(*membership.RaftCluster).MemberIDs())) + 1
		for server.IsIDRemoved(uint64(member)) {
			member++
		}
		if old != 0 {
			if _, err := server.RemoveMember(ctx, uint64(old)); err != nil {
				return err
			}
		}
		_, err := server.AddMember(ctx, membership.Member{
			ID: types.ID(member), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{url}, IsLearner: true},
		})
		return err
	})
	return member, err
}

func (r *replica) promote(ctx context.Context, learner fleet.MemberID) (rpc.None, error) {
	return rpc.None{}, r.changeSeat(ctx, learner, func(server *etcdserver.EtcdServer, _ string) error {
		_, err := server.PromoteMember(ctx, uint64(learner))
		return err
	})
}

// changeSeat makes one membership change at a time, on the leader, after it has applied every
// earlier one, and only if the caller's seat is as the caller thinks (rule 9).
func (r *replica) changeSeat(ctx context.Context, expected fleet.MemberID, change func(*etcdserver.EtcdServer, string) error) error {
	if !r.changing.TryLock() {
		return fleet.Refuse(fleet.Busy, "another replica is changing its seat")
	}
	defer r.changing.Unlock()
	caller := fleet.OperatorID(rpc.Caller(ctx).Name)
	if _, ok := r.peers[caller]; !ok || caller == r.self {
		return fleet.Refuse(fleet.Denied, "%s is not another replica of this ledger", caller)
	}
	server := r.state.Load().server
	if server == nil || !leads(server) {
		return fleet.Refuse(fleet.NotLeader, "%s does not lead the ledger", r.self)
	}
	if err := barrier(ctx, server); err != nil {
		return err
	}
	if seat := r.seatOf(server, caller); seat.ID != expected {
		return fleet.Refuse(fleet.Mismatch, "%s is member %s of the ledger, not %s", caller, seat.ID, expected)
	}
	return change(server, r.peers.url(caller))
}

func (r *replica) seatOf(server *etcdserver.EtcdServer, name fleet.OperatorID) fleet.Peer {
	for _, m := range server.Cluster().Members() {
		if slices.Contains(m.PeerURLs, r.peers.url(name)) {
			return fleet.Peer{ID: fleet.MemberID(m.ID), Learner: m.IsLearner}
		}
	}
	return fleet.Peer{}
}

package seeded

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// A follower counts itself toward the commit of what its leader offers (rule 22).

const offer, ownCount = pb.MsgSnapStatus, "counted"

type offering struct {
	// proposers wait for an entry of their own, each with its last offer.
	proposers    map[fleet.MemberID]fleet.Position
	highestOffer fleet.Position
	tally        gate.Tally
}

func (p *process) noteProposer(m *pb.Message) {
	from := fleet.MemberID(m.GetFrom())
	if _, waits := p.proposers[from]; waits || m.GetType() != pb.MsgProp || from == p.id.Member {
		return
	}
	if p.proposers == nil {
		p.proposers = map[fleet.MemberID]fleet.Position{}
	}
	p.proposers[from] = fleet.Position{}
}

func (p *process) makeOffers() {
	if len(p.proposers) == 0 {
		return
	}
	status := p.node.Status()
	r := gate.Replication{
		Applied: p.state.Position, Leader: p.id.Member, Term: p.term(), Commit: fleet.Index(status.GetCommit()),
		Synced: map[fleet.MemberID]fleet.Index{},
	}
	for _, e := range p.entries[1:] {
		if e.change() != nil {
			r.Changed = e.Index
		}
	}
	for id, progress := range status.Progress {
		if !progress.IsLearner {
			r.Synced[fleet.MemberID(id)] = fleet.Index(progress.Match)
		}
	}
	for _, to := range slices.Sorted(maps.Keys(p.proposers)) {
		next := r.Offer(to)
		if next.Compare(p.highestOffer) > 0 {
			p.highestOffer = next
		}
		if next.Compare(p.proposers[to]) > 0 {
			p.proposers[to] = next
			p.transmit([]*pb.Message{{Type: offer.Enum(), From: &status.ID, To: new(uint64(to)), Term: new(uint64(next.Term)), Index: new(uint64(next.Index))}})
		}
		if uint64(max(next.Index, r.Commit))+1 >= status.Progress[uint64(to)].Next {
			delete(p.proposers, to)
		}
	}
}

func (p *process) countSelf(place *fleet.Position, leader uint64, m *pb.Message) {
	*place = fleet.Position{Term: fleet.Term(m.GetTerm()), Index: fleet.Index(m.GetIndex())}
	commit, news := p.tally.Commit()
	if news && commit.Index > p.hard.commit && uint64(p.leader) == leader {
		p.w.count("commit by a follower's own count")
		p.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &leader, Term: new(uint64(commit.Term)), Commit: new(uint64(commit.Index)), Context: []byte(ownCount)})
	}
}

// offerBlows have followers answer writes that their leader does not yet know to be committed.
var offerBlows = []fault{
	{"reads on the heels of a follower's write", once(func(w *world, _ *process) { w.writeAtFollowers(func(*process) {}) })},
	{"leader and follower cut off as that one answers", once(func(w *world, leader *process) {
		w.writeAtFollowers(func(p *process) {
			if leader != nil {
				w.after(nil, 5*time.Second, w.lasting("the partition", w.sever([]*machine{leader.machine, p.machine}, nil)))
				leader = nil
			}
		})
	})},
}

// writeAtFollowers goes on for some seconds, and reads from every member after each answer.
func (w *world) writeAtFollowers(answered func(*process)) {
	for i := range 100 {
		w.after(nil, time.Duration(i)*50*ms, func() {
			follower := pick(w, filter(w.processes, func(p *process) bool { return p.gateOpen() && !p.leads() }))
			if follower == nil {
				return
			}
			w.askOnce(follower, true, func() {
				answered(follower)
				for _, p := range filter(w.processes, (*process).gateOpen) {
					w.askOnce(p, false, func() {})
				}
			})
		})
	}
}

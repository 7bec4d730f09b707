package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
)

// A joiner gets its data before it is added as a learner: from the archive if it has most of it, and otherwise from any
// voter. So joiners are filled side by side, and the membership still changes one step at a time (rule 9).
// Where that fails the joiner is added as it is, and Raft sends it the leader's snapshot.

// smallDatabase takes about a tenth of a second to copy. Below it no copy is worth avoiding, or a turn.
const smallDatabase = 16 << 20

// fillTries is how many copies may fail, or come too late for the leader's log, before a joiner is left to Raft.
const fillTries = 2

// TakesData reports whether a member is a learner, or a joiner that has been told to get its data.
func TakesData(m fleet.Member) bool {
	return m.Role == fleet.Learner || m.Role == fleet.Joining && m.Starts > 0
}

// fillJoiners asks for the data of each joiner that the leader's log can't bring up to date.
func (p *planner) fillJoiners(quorum message.MemberState, class admission.Class) {
	ready := p.members(func(m fleet.Member) bool { return m.Evict == nil && p.readyToJoin(m, quorum) })
	withData := p.members(hasData)
	var waiting []fleet.Member
	for _, m := range ready {
		switch {
		case p.awaitsArchive(m):
			p.do(m.Volume, class, Step{Feed: new(p.Cluster.Identity(m))})
		case p.awaitsCopy(m, quorum) && p.unfit(m) == "" && (rejoins(m) || len(withData) < p.Cluster.Spec.Members):
			waiting = append(waiting, m)
		}
	}
	urgent, sources := p.onOneDatabase(), p.sources(quorum)
	if len(waiting) == 0 || len(sources) == 0 {
		return
	}
	received := func(m fleet.Member) int64 { return p.Volumes[m.Volume].Member.Bytes >> 20 }
	coming := func(m fleet.Member) int64 { return p.Machines[p.machineOf(m)].Room.Coming.Disk }
	first := slices.MaxFunc(waiting, func(a, b fleet.Member) int { // until one has begun, it is the one with the least to wait for
		return cmp.Or(cmp.Compare(received(a), received(b)), cmp.Compare(coming(b), coming(a)))
	})
	for _, m := range waiting {
		request, class := &message.FillRequest{Identity: p.Cluster.Identity(m), Sources: sources, Urgent: urgent && m.ID == first.ID}, class
		request.AnyOrder = p.Policy.Version >= fleet.Version02
		request.Small = p.Policy.Version >= fleet.Version02 && quorum.Bytes < room.LargeDatabase
		if request.Urgent {
			class = min(class, admission.OneCopy)
		} else if urgent && received(first) == 0 { // once the first has the source's turn, it passes its copy on
			continue
		}
		p.note(p.next.Member(m.Volume))
		p.do(m.Volume, class, Step{Fill: request})
	}
}

// unfilled reports whether a joiner that has booted is still to get its data in one of those ways.
func (p *planner) unfilled(m fleet.Member, quorum message.MemberState) bool {
	return p.awaitsArchive(m) || p.awaitsCopy(m, quorum)
}

// awaitsArchive is false for a cluster's second database, which must not wait for the store.
func (p *planner) awaitsArchive(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return p.mayFill() && !s.Fed && s.Member.Applied > 0 && p.beyondTheLog(m) && !p.onOneDatabase()
}

func (p *planner) awaitsCopy(m fleet.Member, quorum message.MemberState) bool {
	return p.mayFill() && p.Volumes[m.Volume].Fills < fillTries && p.beyondTheLog(m) && quorum.Bytes >= smallDatabase
}

// mayFill leaves out a source that could open alone, since only a learner shows that it is not cut off.
func (p *planner) mayFill() bool {
	return (p.Cluster.Phase == fleet.Open || !opensAlone(p.Cluster)) && p.next.Dispute == ""
}

// beyondTheLog reports whether a member that has booted is empty, or lacks entries that the leader no longer has at hand.
func (p *planner) beyondTheLog(m fleet.Member) bool {
	s := p.Volumes[m.Volume].Member
	leader, _ := p.leader()
	led := p.Volumes[leader.Volume].Member
	return s.Applied == 0 || led != nil && max(s.Applied, s.Commit) < led.LogBase
}

// onOneDatabase reports whether only one member runs with the cluster's data.
func (p *planner) onOneDatabase() bool {
	return len(p.voters()) == 1 && !slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role != fleet.Voter && p.Volumes[m.Volume].booted() && !p.beyondTheLog(m)
	})
}

// sources are the voters that have been compared, and keep up. The leader comes last, since every write waits for it.
func (p *planner) sources(quorum message.MemberState) (peers []fleet.Peer) {
	for _, m := range p.voters() {
		peer, _ := quorum.Membership.Find(m.ID)
		switch s := p.Volumes[m.Volume].Member; {
		case m.ID == quorum.Leader:
			peers = append(peers, peer)
		case p.able(m) && !s.Uncompared && !s.Defragmenting:
			peers = slices.Insert(peers, 0, peer)
		}
	}
	return peers
}

package plan

import (
	"cmp"
	"fmt"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// catchUpSlack is how far behind a member may seem and still be worth the leader's exact check.
const catchUpSlack = 1000

// adopt brings the record into line with a membership that has just committed an entry.
func (p *planner) adopt(membership fleet.Membership) {
	if p.next.Proposal != nil && !p.next.Proposal.From.Equal(membership) {
		p.next.Proposal = nil // applied, or overtaken and so void
	}
	for _, was := range p.Cluster.Members {
		peer, in := membership.Find(was.ID)
		if !in {
			if was.Role != fleet.Joining {
				p.next.Retire(was, evictionReason(was), false)
			}
			continue
		}
		m, s := p.next.Member(was.Volume), p.Volumes[was.Volume]
		m.Role, m.Fresh = fleet.Voter, false
		if peer.Learner {
			m.Role = fleet.Learner
		}
		m.Short = m.Short && (p.Cluster.Phase != fleet.Open || !s.booted()) // a quorum has let it start
		if s.placed() && p.holds(*m) && slices.Contains(peer.URLs, s.Agent.Address.PeerURL()) {
			p.note(m)
		}
	}
}

func evictionReason(m fleet.Member) string {
	if m.Evict == nil {
		return "it left the membership"
	}
	return m.Evict.Why
}

// note records where a member runs, and its start counter.
func (p *planner) note(m *fleet.Member) {
	s := p.Volumes[m.Volume]
	// Until it has started on another machine, the record must say where it left its last promise (rule 7).
	// What runs there may be an old process of the volume's.
	started := s.booted() || s.Agent.Running && s.Agent.Starts > m.Starts
	if !started && m.Starts > 0 && m.Machine != s.Where.Machine {
		return
	}
	if s.Agent.Starts > m.Starts { // anything may have happened to a database that was closed
		p.next.Verified = slices.DeleteFunc(slices.Clone(p.next.Verified), func(id fleet.MemberID) bool { return id == m.ID })
	}
	// The layout is only where it starts. A volume that had to leave must not be drawn back there.
	if !Moves(*m) || m.Machine != s.Where.Machine {
		m.Want, m.Seat = "", ""
	}
	m.Machine, m.Address, m.Starts, m.Fresh = s.Where.Machine, s.Agent.Address, max(m.Starts, s.Agent.Starts), false
}

// changeMembership records the next membership change and asks the leader for it (rule 9). A later
// proposal may replace an earlier one: both name one membership, so at most one is ever applied.
func (p *planner) changeMembership(quorum message.MemberState, class admission.Class) {
	p.fillJoiners(quorum, class)
	proposal := p.wantedChange(quorum)
	if proposal == nil {
		// An earlier request may still be on its way, so its record stays until the membership
		// moves. One to add a learner can do no harm: a learner that is not on record is removed.
		if p.next.Proposal != nil && p.next.Proposal.Kind == fleet.AddLearner {
			p.next.Proposal = nil
		}
		return
	}
	p.propose(quorum, proposal, class)
}

func (p *planner) propose(quorum message.MemberState, proposal *fleet.Proposal, class admission.Class) {
	covered := p.coverChange(quorum.Membership, proposal.Change)
	if !covered {
		return
	}
	proposal.From = quorum.Membership
	p.next.Proposal = proposal
	leaders := p.members(func(m fleet.Member) bool { return m.ID == quorum.Leader })
	if len(leaders) == 0 {
		return
	}
	leader, id := leaders[0], p.Cluster.Identity(leaders[0])
	if proposal.Kind != fleet.Remove || proposal.Member != leader.ID {
		p.do(leader.Volume, class, Step{Propose: &message.ProposeRequest{Identity: id, Proposal: *proposal}})
	} else if heirs := p.members(func(m fleet.Member) bool { return p.serving(m) && m.ID != leader.ID }); len(heirs) > 0 {
		heir, found := p.heir(leader)
		if !found {
			heir = heirs[max(0, slices.IndexFunc(heirs, func(m fleet.Member) bool { return m.Evict == nil }))]
		}
		p.do(leader.Volume, class, Step{HandOver: &message.HandOverRequest{Identity: id, To: heir.ID}})
	}
}

func (p *planner) wantedChange(quorum message.MemberState) *fleet.Proposal {
	if proposal := p.vacateURL(quorum); proposal != nil {
		return proposal
	}
	var learner *fleet.Member
	for _, peer := range quorum.Membership {
		i := slices.IndexFunc(p.next.Members, func(m fleet.Member) bool { return m.ID == peer.ID })
		if i < 0 || peer.Learner && p.next.Members[i].Evict != nil {
			return &fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: peer.ID}}
		}
		m := &p.next.Members[i]
		if s := p.Volumes[m.Volume]; s.placed() && p.holds(*m) && p.freeURL(quorum, s) {
			return &fleet.Proposal{Change: fleet.Change{Kind: fleet.UpdateURL, Member: m.ID, URLs: []string{s.Agent.Address.PeerURL()}}}
		}
		if peer.Learner && p.goesAfterOthers(*m) {
			p.heldBack = fmt.Sprintf("%s stays a learner for now, since its machine is slow and every write would wait for it", m.Volume)
		} else if peer.Learner && (learner == nil || !p.able(*learner) && !p.hearsNoLeader(*m) || p.missedItsTurn(*learner, quorum) && p.able(*m)) {
			learner = m
		}
	}
	if holding := p.holdingJoiners(quorum); len(holding) > 0 {
		return p.addLearner(holding[0])
	}
	if learner == nil {
		// A surplus voter goes at once, since its machine may be the only room for the next joiner.
		if leaver := p.leaver(); leaver != nil && len(quorum.Membership.Voters()) > p.Cluster.Spec.Members {
			return &fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: leaver.ID}}
		}
		return p.nextLearner(quorum)
	}
	if p.hearsNoLeader(*learner) {
		return p.passLearners(quorum)
	}
	if s := p.Volumes[learner.Volume]; !s.booted() || s.Member.Applied+catchUpSlack < quorum.Commit {
		return nil
	}
	if p.seatless(*learner) {
		p.heldBack = fmt.Sprintf("%s is back, and stays a learner until it has kept up for %s", learner.Volume, returnGrace)
		return nil
	}
	// A voter that is down goes first, or it would raise the quorum without helping to reach it.
	voters := len(quorum.Membership.Voters())
	if leaver := p.leaver(); leaver != nil && voters >= enoughCopies && (voters >= p.Cluster.Spec.Members || !p.serving(*leaver)) {
		return &fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: leaver.ID}, CaughtUp: learner.ID}
	}
	if p.besideAnother(*learner) {
		p.evict(*learner, crowdedMachine)
		return nil
	}
	p.heldBack = p.againstPromoting(*learner)
	if p.heldBack != "" {
		return nil
	}
	return &fleet.Proposal{Change: fleet.Change{Kind: fleet.Promote, Member: learner.ID}, CaughtUp: learner.ID}
}

// missedItsTurn reports whether a learner has had the time to take a mirror, so that the next may be the second voter.
func (p *planner) missedItsTurn(m fleet.Member, quorum message.MemberState) bool {
	w := p.stall(m, &quorum)
	w.grace = attachGrace
	return p.takesNoMirror(m) && p.lasted(w)
}

func (p *planner) hearsNoLeader(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.booted() && s.Member.Leader == 0
}

// passLearners adds the next joiner once no learner has heard a leader for a while, as across a cut link. Each would
// otherwise hold up the joiners in reach until it was given up. A change of the voters that is on record stands.
func (p *planner) passLearners(quorum message.MemberState) *fleet.Proposal {
	unheard := Condition{timer: unled, Generation: p.Cluster.Generation, Progress: [3]uint64{uint64(len(quorum.Membership))}}
	over := p.wait(watch{unheard, yes, electionGrace})
	if !over || p.next.Proposal != nil && p.next.Proposal.Kind != fleet.AddLearner {
		return nil
	}
	return p.nextLearner(quorum)
}

// vacateURL frees a URL that a peer has left and another member has been given, since etcd lets no
// two peers share one. It compares only strings, and dials without the fragment.
func (p *planner) vacateURL(quorum message.MemberState) *fleet.Proposal {
	for _, peer := range quorum.Membership {
		there := p.members(func(m fleet.Member) bool {
			s := p.Volumes[m.Volume]
			return s.placed() && slices.Contains(peer.URLs, s.Agent.Address.PeerURL())
		})
		if len(there) == 1 && there[0].ID != peer.ID {
			return &fleet.Proposal{Change: fleet.Change{Kind: fleet.UpdateURL, Member: peer.ID, URLs: []string{peer.URLs[0] + "#" + peer.ID.String()}}}
		}
	}
	return nil
}

// freeURL reports whether no peer has the URL at which the volume's member is placed.
func (p *planner) freeURL(quorum message.MemberState, s Seen) bool {
	return !slices.ContainsFunc(quorum.Membership, func(peer fleet.Peer) bool { return slices.Contains(peer.URLs, s.Agent.Address.PeerURL()) })
}

// nextLearner adds a joiner that has already booted, so that none holds up the others. The one that
// has the most goes first, and of those the likeliest to catch up, but a proposal that is on record stands.
func (p *planner) nextLearner(quorum message.MemberState) *fleet.Proposal {
	ready := p.members(func(m fleet.Member) bool { return m.Evict == nil && p.readyToJoin(m, quorum) && !p.unfilled(m, quorum) })
	if len(ready) == 0 {
		return nil
	}
	doubt := func(m fleet.Member) int { return p.setbacksAt(p.Machines[p.machineOf(m)].Site(), false) }
	slices.SortStableFunc(ready, func(a, b fleet.Member) int { return cmp.Compare(doubt(a), doubt(b)) })
	i := slices.IndexFunc(ready, func(m fleet.Member) bool { return p.next.Proposal != nil && p.next.Proposal.Member == m.ID })
	if i < 0 {
		i = slices.IndexFunc(ready, func(m fleet.Member) bool { return m.Former != 0 })
	}
	if i < 0 && p.warmJoinerComing() {
		// Empty joiners boot first, and would hold the learner's place for a whole copy, so they wait as long as that takes.
		over := p.wait(p.watchOf(awaited, "", true, timeFor(quorum.Bytes, copyBytesPerSecond)))
		if !over {
			return nil
		}
	}
	return p.addLearner(ready[max(i, 0)])
}

func (p *planner) readyToJoin(m fleet.Member, quorum message.MemberState) bool {
	s := p.Volumes[m.Volume]
	return m.Role == fleet.Joining && s.booted() && s.placed() && s.Agent.Starts > 0 && p.freeURL(quorum, s)
}

func (p *planner) addLearner(joiner fleet.Member) *fleet.Proposal {
	m := p.next.Member(joiner.Volume)
	p.note(m)
	return &fleet.Proposal{Change: fleet.Change{Kind: fleet.AddLearner, Member: m.ID, URLs: []string{m.Address.PeerURL()}}}
}

// warmJoinerComing reports whether a joiner that has the data is at hand, or can be brought.
func (p *planner) warmJoinerComing() bool {
	return slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role == fleet.Joining && m.Former != 0 && m.Evict == nil && (p.Volumes[m.Volume].atHand() || p.movable(m.Volume))
	})
}

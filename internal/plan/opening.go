package plan

import (
	"fmt"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

// The voters that a generation needs before it opens (rule 6): two, or three if that many survive.
const fewestCopies, enoughCopies = 2, 3

// opening boots the source and the joiners together, joins them one at a time, and opens the gates
// once enough copies vote. No client has seen the generation, so any trouble abandons it.
func (p *planner) opening(quorum *api.MemberState) {
	p.members(p.unwritable) // timed from now, in case the generation is abandoned
	if why := p.spoiled(quorum); why != "" {
		p.close(why)
		return
	}
	if quorum != nil {
		p.adopt(quorum.Membership)
	} else if p.retried(p.Cluster.Origin.Source) {
		p.retrySource()
		return
	}
	// An evicted joiner is never added, so it is neither started nor waited for.
	usable := p.members(func(m fleet.Member) bool {
		return !p.evictIfDefective(m) && (m.Evict == nil || m.Role != fleet.Joining)
	})
	survivors := 0
	for _, m := range usable {
		if p.Volumes[m.Volume].atHand() && !m.Fresh {
			survivors++
		}
	}
	want := max(fewestCopies, min(enoughCopies, survivors, p.Cluster.Origin.Copies))
	regrow := admission.NoSpare
	if want == fewestCopies {
		regrow = admission.Fragile
	}
	for _, m := range usable {
		class := admission.Down
		if survivors >= fewestCopies && (m.Fresh || !p.Volumes[m.Volume].atHand()) {
			class = regrow
		}
		p.advance(m, class)
	}
	p.staff()
	if quorum == nil {
		p.conclude("Generation %d waits for its source, %s, to start.", p.Cluster.Generation, p.Cluster.Origin.Source)
		return
	}
	p.changeMembership(*quorum, admission.Down)
	if have := len(quorum.Membership.Voters()); have < want {
		p.conclude("Generation %d has %d of the %d voters that it needs to open.", p.Cluster.Generation, have, want)
		return
	}
	p.next.Phase, p.next.Opened, p.next.DownSince = fleet.Open, p.Cluster.Generation, time.Time{}
	p.next.NoteOpening(p.Now)
	p.renewLeases(admission.Down)
	p.conclude("Generation %d opens.", p.Cluster.Generation)
}

// spoiled returns why the generation can't be expected to open, or "".
func (p *planner) spoiled(quorum *api.MemberState) string {
	joined := p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining })
	for _, m := range joined {
		s := p.Volumes[m.Volume]
		defect := p.defect(m)
		switch {
		case p.retried(m.Volume):
		case defect != nil:
			p.evict(m, defect.Error())
			return fmt.Sprintf("%s failed before the gates opened (%v)", m.Volume, defect)
		case p.silent(m.Volume) && s.Member == nil && !m.Fresh, p.hung(m, restartGrace):
			return fmt.Sprintf("%s fell silent before the gates opened", m.Volume)
		}
	}
	if quorum == nil && p.Volumes[p.Cluster.Origin.Source].booted() && p.leaderless(joined) {
		return "No leader was elected"
	}
	if p.lasted("barren", "", quorum == nil && len(p.members(p.leadsOthers)) > 0, electionGrace) {
		return "Its leader commits nothing"
	}
	return ""
}

// leadsOthers reports whether a member leads, and needs another to commit. A voter whose disk has
// dropped entries that it acknowledged keeps such a leader in office, and refuses every new one.
func (p *planner) leadsOthers(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.booted() && s.Member.Leader == m.ID && len(s.Member.Membership.Voters()) > 1
}

// renewLeases opens the gates of the voters that hold no lease.
func (p *planner) renewLeases(class admission.Class) {
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume]; m.Role == fleet.Voter && s.booted() && !s.Member.Leased {
			p.do(m.Volume, class, Step{Renew: true})
		}
	}
}

package plan

import (
	"fmt"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A generation opens on two disks (rule 15), and has a disk to spare with three voters.
const fewestCopies, enoughCopies = 2, 3

// opening starts the source, and opens the gates once its mirror or a second voter has its log.
// No client has seen the generation, so any trouble abandons it.
func (p *planner) opening(quorum *message.MemberState) {
	if p.Cluster.Origin.Hot && quorum == nil && p.Cluster.Proposal == nil && len(votersOf(p.Cluster)) == 1 {
		p.carrying()
		return
	}
	source := p.source()
	p.observe(p.suspectSource(source).watch, p.slowSource(source))
	if why := p.failure(source); why != nil && quorum == nil && p.tailLost() == "" {
		p.retrySource(source, why)
		return
	}
	why := p.checkOpening(quorum)
	if why != "" {
		p.close(why)
		return
	}
	if quorum != nil {
		p.adopt(quorum.Membership)
		// A learner that is cut off, or refuses a snapshot in a dispute, would hold its place for good.
		for _, m := range p.members(func(m fleet.Member) bool { return m.Role == fleet.Learner }) {
			p.evictIfAiling(m, *quorum)
		}
	}
	p.observe(p.loneMirrorWait(quorum), p.pairMirrorsWait())
	alone, patient := p.mayOpenAlone(quorum), p.mayAwaitMirrors()
	unmirrored := p.wait(p.unmirroredSource(!alone && quorum != nil))
	hadCompany := p.wait(p.watchOf(roomy, source.Volume, quorum != nil && p.hasCompany(source), 3*attachGrace))
	if unmirrored && hadCompany && p.cutOffAsSource() {
		why := fleet.Refuse(fleet.OutOfReach, "it reaches no mirror and no other member")
		closed, testified := p.giveWay(source, why)
		if closed {
			return
		}
		defer p.blockOnSource(source, why, testified) // after the tries at a second voter, which go on
	}
	if alone && p.Cluster.Origin.Hot {
		p.openAlone(*quorum) // the others stay as they are, and nothing calls the scheduler
		return
	}
	// An evicted joiner is never added, so it is neither started nor waited for.
	var usable []fleet.Member
	for _, m := range slices.Clone(p.next.Members) {
		if defect := p.defect(m); defect != nil {
			p.evictDefective(m, defect)
		} else if m.Evict == nil || m.Role != fleet.Joining {
			usable = append(usable, m)
		}
	}
	survivors := 0
	for _, m := range usable {
		if p.Volumes[m.Volume].atHand() && !m.Fresh {
			survivors++
		}
	}
	for _, m := range usable {
		class := admission.Down
		if alone && m.Role == fleet.Joining || survivors >= fewestCopies && (m.Fresh || !p.Volumes[m.Volume].atHand()) {
			class = admission.Fragile // the generation opens without it
		}
		p.advance(m, class)
	}
	p.staff()
	if quorum == nil {
		p.conclude("Generation %d waits for its source, %s, to start.", p.Cluster.Generation, p.Cluster.Origin.Source)
		return
	}
	if alone {
		p.openAlone(*quorum)
		return
	}
	// A mirror that came late is a quicker way up than the next learner, once no change is in flight.
	if opensAlone(p.Cluster) && len(quorum.Membership) == 1 && p.next.Proposal == nil && p.mirrored(source) {
		p.conclude("Generation %d is about to open on the mirror of %s.", p.Cluster.Generation, source.Volume)
		return
	}
	p.changeMembership(*quorum, admission.Down)
	if have := len(quorum.Membership.Voters()); have < fewestCopies {
		p.conclude("Generation %d has %d of the %d voters that it needs to open.", p.Cluster.Generation, have, fewestCopies)
		if !p.hasCompany(source) {
			p.conclude("Generation %d opens once a second machine is live and has room, since no write may rest on one disk.", p.Cluster.Generation)
		}
		return
	}
	if patient && !p.allInForce(p.wantedMirrors()) {
		p.conclude("Generation %d opens once the mirrors of its two voters are in force.", p.Cluster.Generation)
		return
	}
	p.open(*quorum)
}

// mayAwaitMirrors reports whether two voters still wait for their mirrors, without which the loss of either would
// block them. The time runs with no quorum too, since a keeper that does not answer may be why there is none.
// A generation that may open alone gets a second voter only after it has given up on a mirror.
func (p *planner) mayAwaitMirrors() bool {
	w := p.pairMirrorsWait()
	return w.holds == yes && !p.lasted(w)
}

func (p *planner) pairMirrorsWait() watch {
	return p.watchOf(unmirrored, p.Cluster.Origin.Source, !opensAlone(p.next) && len(p.voters()) == fewestCopies, attachGrace)
}

// mayOpenAlone reports whether the generation waits for its source's mirror, and not for a second voter
// (rule 15). Once it has given up on that, a change may be in flight, and it never goes back.
func (p *planner) mayOpenAlone(quorum *message.MemberState) bool {
	return p.stillAlone() && !p.lasted(p.loneMirrorWait(quorum))
}

func (p *planner) stillAlone() bool {
	return opensAlone(p.Cluster) && p.Cluster.Proposal == nil && len(p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining })) == 1
}

func (p *planner) loneMirrorWait(quorum *message.MemberState) watch {
	return p.watchOf(unmirrored, "", p.stillAlone() && quorum != nil && !p.mirrored(p.source()) && !p.fillsMirror(p.source()), 2*attachGrace)
}

// unmirroredSource goes on from that wait, once a source that leads has given up on opening alone.
func (p *planner) unmirroredSource(givenUp bool) watch {
	return p.watchOf(unmirrored, "", givenUp && opensAlone(p.Cluster) && len(p.voters()) == 1 && !p.mirrored(p.source()), 3*attachGrace)
}

// hasCompany reports whether there is any keeper or joiner for a source to reach. If not, no other source would do better.
func (p *planner) hasCompany(source fleet.Member) bool {
	return p.anyMachineBesides(source, func(m Machine) bool { return m.mayKeep() || m.hasRoom() }) ||
		slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
			return p.Volumes[m.Volume].atHand() && p.machineOf(m) != p.machineOf(source)
		})
}

// cutOffAsSource reports whether a source that has given up on a mirror has no learner that hears it either,
// or has had none.
func (p *planner) cutOffAsSource() bool {
	heard := slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return m.Role == fleet.Learner && s.booted() && s.Member.Leader != 0
	})
	return !heard || p.source().Failed == p.Cluster.Generation
}

func (p *planner) openAlone(quorum message.MemberState) {
	if c := p.Cluster; !p.mirrored(p.source()) {
		p.conclude("Generation %d opens once the mirror of %s is in force.", c.Generation, c.Origin.Source)
		return
	}
	if slices.ContainsFunc(p.mirrorsOf(p.source(), fleet.Attaching), p.takesBacklog) {
		p.conclude("Generation %d opens once its other mirror has the entries that the archive lacks.", p.Cluster.Generation)
		return
	}
	p.open(quorum)
}

// open lets clients in, once the generation rests on two disks.
func (p *planner) open(quorum message.MemberState) {
	if !p.alarmIsRight(quorum) {
		p.setAlarm(!p.endsDispute())
		p.conclude("Generation %d waits for its CORRUPT alarm to change before it opens.", p.Cluster.Generation)
		return
	}
	if v := p.stillServing(); v != "" {
		p.conclude("Generation %d stays shut, since %s, which the override gave up, still serves.", p.Cluster.Generation, v)
		return
	}
	if p.returning {
		p.conclude("Generation %d stays shut for a moment: copies that the override gave up are in reach, and with those or the backup store it may not be needed.", p.Cluster.Generation)
		return
	}
	if p.endsDispute() {
		p.next.Dispute = ""
	}
	p.next.Open(p.Now)
	p.next.Losses = p.next.Losses.With(p.Cluster.Opened, quorum.Kept)
	p.noteCleared(quorum)
	for _, m := range p.next.Members {
		// Even one that has time left on a lease must hear that this generation has opened.
		if m.Role == fleet.Voter && p.Volumes[m.Volume].booted() {
			p.do(m.Volume, admission.Down, Step{Renew: true})
		}
	}
	p.rejoinFrozen(quorum)
	p.conclude("Generation %d opens.", p.Cluster.Generation)
}

// checkOpening returns why the generation can't be expected to open, or "". It evicts a member that is the cause.
func (p *planner) checkOpening(quorum *message.MemberState) string {
	if why := p.tailLost(); why != "" {
		return why
	}
	joined := p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining })
	for _, m := range joined {
		s := p.Volumes[m.Volume]
		defect := p.defect(m)
		crawling := p.watchOf(slow, m.Volume, quorum == nil && m.Volume != p.Cluster.Origin.Source && p.tooSlow(m), sickGrace)
		// Its agent starts no carried source whose volume has gone back to before it entered the generation.
		stopped := p.watchOf(down, m.Volume, p.Cluster.Origin.Hot && s.placed() && !s.Agent.Running, replaceGrace)
		p.observe(crawling, stopped)
		switch {
		case m.Volume == p.Cluster.Origin.Source && p.failure(m) != nil: // it has just come up after all
		case defect != nil:
			p.evict(m, defect.Error())
			if m.Volume == p.Cluster.Origin.Source && !definite(defect.Reason) && defect.Reason != fleet.OutOfReach {
				p.next.Member(m.Volume).Failed = p.Cluster.Generation
			}
			return fmt.Sprintf("%s failed before the cluster opened (%v)", m.Volume, defect)
		case p.lasted(crawling):
			p.giveUpOn(m, p.slowness(m).Error())
			return fmt.Sprintf("%s is too slow for the cluster to open", m.Volume)
		case p.lasted(stopped):
			return fmt.Sprintf("%s does not start", m.Volume)
		case p.silent(m.Volume) && s.Member == nil && !m.Fresh, p.lasted(p.hang(m, restartGrace)):
			return fmt.Sprintf("%s fell silent before the cluster opened", m.Volume)
		}
	}
	// A lone source that leads, or is slow, would be no better in another generation.
	source := p.Volumes[p.Cluster.Origin.Source]
	if quorum == nil && source.booted() && (len(source.Member.Membership.Voters()) != 1 || source.Member.Leader == 0 && !p.tooSlow(p.source())) {
		barren := p.wait(p.barren(joined))
		if barren {
			return "Its voters commit nothing"
		}
	}
	return ""
}

// renewLeases opens the gates that lack only a lease.
func (p *planner) renewLeases(class admission.Class) {
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume]; s.booted() && !s.Member.Leased && (m.Role == fleet.Voter || s.Member.Rejoined) {
			p.do(m.Volume, class, Step{Renew: true})
		}
	}
}

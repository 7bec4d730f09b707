package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

// A source can fail with nothing wrong in its evidence: etcd crashes at each start or never boots, the
// volume is too full to rewrite, or the backup can't be had. That goes on record, and it gives way at once
// to any database that has not failed, or else to the archive. With neither, the cluster is blocked with that cause, and the
// source is tried where it is, since the cause may pass. Those that have all failed take ever longer turns.

// failure returns why the source keeps failing where it is, or nil.
func (p *planner) failure(source fleet.Member) *fleet.Refusal {
	return p.confirmed(p.suspectSource(source))
}

func (p *planner) suspectSource(source fleet.Member) suspicion {
	s, turn := p.Volumes[source.Volume], p.watchOf(failing, source.Volume, true, p.unlessFull(source, firstTurn))
	switch {
	case !s.atHand():
	case p.holds(source) && s.Agent.Running && s.Agent.Crashes >= crashLoop:
		return suspicion{why: fleet.Refuse(fleet.Unchecked, "its member crashed %d times in a row", s.Agent.Crashes)}
	case p.neverBoots(source):
		return suspicion{why: fleet.Refuse(fleet.Unchecked, "its boot does not end")}
	case p.lasted(p.slowSource(source)):
		return suspicion{why: p.slowness(source)}
	case p.holds(source):
		if fault := s.fault(); fault != nil && !definite(fault.Reason) {
			return suspicion{fault, turn}
		}
	case s.RewriteFailed == nil || !p.unbornSource(source):
	case p.Cluster.Origin.Backup != nil && definite(s.RewriteFailed.Reason):
		return suspicion{why: s.RewriteFailed} // it is a finding about the backup, and another volume would not help
	case s.RewriteFailed.Reason == fleet.Unchecked || p.Cluster.Origin.Backup != nil:
		return suspicion{s.RewriteFailed, turn}
	}
	return suspicion{}
}

// unlessFull is the time that a failure gets to pass by itself. It gets none on a disk that is known to be full.
func (p *planner) unlessFull(source fleet.Member, grace time.Duration) time.Duration {
	if !p.Machines[p.machineOf(source)].Room.Disk.Takes(room.ForMember(0).Disk, room.Recovery) {
		return 0
	}
	return grace
}

func (p *planner) slowSource(source fleet.Member) watch {
	return p.watchOf(slow, source.Volume, p.Volumes[source.Volume].atHand() && p.tooSlow(source), sickGrace)
}

// turn is how long a failing source is tried, if it holds. Each turn is a new generation, and so a
// new plan, and a person needs time to accept one.
func (p *planner) turn(holds bool) watch {
	tries := min(p.Cluster.Tries(), 10)
	return p.watchOf(failing, "", holds, min(firstTurn<<tries, longestTurn))
}

// judge weighs a closed generation, without the members that have failed if the others will do: an
// entry that only they have may be what they crash on. Otherwise their logs count, and one of them may
// be the source again. That waits for the others' testimony, and the verdict is premature until then.
func (p *planner) judge(testified bool) (_ fleet.Case, _ evidence.Verdict, premature bool) {
	p.resting = true
	without := p.evidence()
	verdict := evidence.Judge(without)
	if verdict.Origin != nil || !p.anyFailed() {
		return without, verdict, false
	}
	with := p.facts(false).Case()
	again := evidence.Judge(with)
	if again.Origin == nil && testified && p.Cluster.Override == nil {
		p.forgiveRetired() // none can have another turn, and an override may have nothing else
		// A member that was forgiven while a majority is on its way would be the source again.
		if len(p.coming(again)) < again.Need {
			p.forgiveMembers()
			return with, again, false
		}
	}
	switch {
	case again.Origin == nil, p.Cluster.Override != nil && p.failedIn(*again.Origin) != 0:
		return without, verdict, false
	case !testified:
		return without, verdict, true
	}
	return with, again, false
}

func hasFailed(m fleet.Member) bool { return m.Failed != 0 }

func (p *planner) anyFailed() bool {
	return slices.ContainsFunc(p.next.Members, hasFailed) || slices.ContainsFunc(p.next.Retired, func(r fleet.Retired) bool { return r.Failed != 0 })
}

func (p *planner) forgiveMembers() {
	for i := range p.next.Members {
		p.next.Members[i].Failed = 0
	}
}

func (p *planner) forgiveRetired() {
	for i := range p.next.Retired {
		p.next.Retired[i].Failed = 0
	}
}

// failedIn is the last generation in which an origin's source failed, or zero.
func (p *planner) failedIn(origin fleet.Origin) fleet.Generation {
	if m := p.next.Member(origin.Source); m != nil {
		return m.Failed
	}
	if i := slices.IndexFunc(p.next.Retired, func(r fleet.Retired) bool { return r.Volume == origin.Source }); i >= 0 {
		return p.next.Retired[i].Failed
	}
	return 0
}

// tryOthers starts the other survivors as joiners, even evicted ones, and notes those that fail in the
// same way. That costs no generation, where a turn as the source would.
func (p *planner) tryOthers(source fleet.Member) {
	now := p.Cluster.Generation
	for _, m := range p.members(func(m fleet.Member) bool { return m.Volume != source.Volume && m.Former != 0 }) {
		s, kept := p.Volumes[m.Volume], p.next.Member(m.Volume)
		crashing := p.holds(m) && s.Agent.Running && s.Agent.Crashes > 0 && !s.booted()
		unwritable := !p.holds(m) && s.RewriteFailed != nil && s.RewriteFailed.Reason == fleet.Unchecked
		if crashing || unwritable {
			kept.Failed = now
		} else {
			kept.Failed = min(kept.Failed, now-1)
		}
		if hasFailed(*kept) || p.defect(m) == nil {
			p.advance(m, admission.Repair)
		}
	}
}

// giveWay notes that the source has failed, and closes the generation if another should take its place.
func (p *planner) giveWay(source fleet.Member, why *fleet.Refusal) (closed, testified bool) {
	c := p.Cluster
	p.next.Member(source.Volume).Failed = c.Generation
	next := fleet.Origin{} // a new volume, if there is no data
	testified = true
	if c.Opened != 0 && c.Origin.Backup == nil {
		p.tryOthers(source)
		testified = p.takeTestimony(0)
		verdict := evidence.Foresee(p.facts(true).Case())
		if verdict.Origin == nil {
			_, verdict = p.orFromArchive(p.evidence(), evidence.Foresee(p.evidence()), evidence.Foresee)
		}
		if verdict.Origin == nil || p.failedIn(*verdict.Origin) == c.Generation {
			// The fault may lie with a log that the tail comes from, and only new testimony would show that.
			closed = p.wait(p.turn(p.lacksTail()))
			if closed {
				p.close(fmt.Sprintf("%s can't be given the entries that it lacks (%s)", source.Volume, why.Detail))
			}
			return closed, testified
		}
		next = *verdict.Origin
	} else if c.Opened != 0 {
		// The members have no data yet. An override can go back to the volumes that the backup was to replace.
		testified = p.hear(slices.Concat(p.olderVolumes(), p.keptVolumes()), 0)
	}
	untried := next.Source != "" && p.failedIn(next) == 0 || next.FromArchive() && !p.triedArchive()
	over := p.wait(p.turn(!untried))
	if !untried && !over {
		return false, testified
	}
	p.evict(source, why.Error())
	if why.Reason == fleet.OutOfReach || why.Reason == fleet.Slow || next.FromArchive() || source.Fresh && why.Reason == fleet.Unchecked { // the new volume must not go to the same machine
		p.giveUpOn(source, why.Error())
	}
	p.close(fmt.Sprintf("%s keeps failing (%s), and %s can take its place", source.Volume, why.Detail, cmp.Or(next.Source, "a new volume")))
	return true, testified
}

// retrySource deals with a source that keeps failing.
func (p *planner) retrySource(source fleet.Member, why *fleet.Refusal) {
	p.noteDown()
	closed, testified := p.giveWay(source, why)
	if closed {
		return
	}
	p.advance(source, admission.Repair)
	p.blockOnSource(source, why, testified)
}

// blockOnSource shows why a source that has no other to give way to keeps the cluster down.
func (p *planner) blockOnSource(source fleet.Member, why *fleet.Refusal, testified bool) {
	cause := fmt.Sprintf("its source, %s, keeps failing: %s", source.Volume, why.Detail)
	if p.Cluster.Origin.FromArchive() {
		cause = "it can't be recovered from the backup store: " + why.Detail
	} else if backup := p.Cluster.Origin.Backup; backup != nil {
		cause = fmt.Sprintf("the backup %s can't be restored: %s", backup.Key, why.Detail)
		if p.Backup != nil && p.Backup.Key == backup.Key {
			p.Backup = nil // until it is marked as damaged, and the one before it is the newest
		}
	}
	p.resting = true
	verdict := evidence.Foresee(p.evidence())
	verdict.Origin, verdict.Need, verdict.Why, verdict.Problems[source.Volume] = nil, max(verdict.Need, 1), cause, why
	p.block(verdict, testified)
	if p.out.Block != nil {
		p.conclude("The cluster is blocked: %s. It is tried again, and goes on by itself if that passes.", cause)
	}
}

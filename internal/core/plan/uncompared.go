package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/recovery"
)

// A volume that has been at rest may have undone its last saves, and after a power cut only its mirror can show
// that (rule 12). So a majority that needs such a volume waits for the keeper. Nothing tells a late keeper from a
// dead one, so the wait ends, in a recovery: that reads every other log in reach, and an election would not.

const (
	// keeperGrace: a majority lacks only the word of a keeper. It covers machines that regain power together and boot apart.
	keeperGrace = 25 * time.Second
	// releaseGrace: the same in a dispute, which no recovery could end either. A person can choose only among copies that run.
	releaseGrace = keeperGrace + proofGrace + 2*time.Second
)

// uncompared reports whether a voter can't start until a mirror in force, which does not answer, is released unread.
func (p *planner) uncompared(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	started := s.Vouched && s.word() == nil || s.word() != nil && s.word().Booted
	return m.Role == fleet.Voter && s.atHand() && !started && slices.ContainsFunc(p.mirrorsOf(m, fleet.Attaching, fleet.InForce), func(mirror fleet.Mirror) bool {
		status := p.status(mirror)
		return recovery.MayBeInForce(&p.Cluster, mirror) && p.broken(mirror) && !status.Aligned && !status.Ahead && !status.Lost
	})
}

func (p *planner) keeperWait() Condition {
	return Condition{timer: keeperless, Generation: p.Cluster.Generation}
}

// withholds reports whether a member's mirrors stay in force, though it can't start beside them.
func (p *planner) withholds(m fleet.Member) bool {
	return !p.shut(m) && (p.short(m) || p.uncompared(m) && !p.lasted(p.releaseWait(m)))
}

// releaseWait goes on from the wait for a keeper, if this pass has waited for one.
func (p *planner) releaseWait(m fleet.Member) watch {
	_, waiting := p.out.Memory[p.keeperWait()]
	return watch{p.keeperWait(), answerOf(waiting && p.next.Dispute != "" && !p.shut(m) && !p.short(m) && p.uncompared(m)), releaseGrace}
}

// shut reports whether a member of a disputed cluster starts on a log that has the alarm. No write is
// acknowledged after that, so whatever more its mirror has holds none.
func (p *planner) shut(m fleet.Member) bool {
	s := p.Volumes[m.Volume].word()
	return p.next.Dispute != "" && s != nil && s.ShutBy != 0 && s.ShutBy >= p.next.ClearedBy && !p.mayHaveClearedUnnoted()
}

// waitForKeepers gives up on a majority that could run, once a keeper has been waited for in vain. The rest of it has
// had as long to commit, so only those are left that may be doing so out of this operator's sight.
func (p *planner) waitForKeepers(majority []fleet.Member) []fleet.Member {
	over := p.wait(watch{p.keeperWait(), answerOf(slices.ContainsFunc(majority, p.uncompared)), keeperGrace})
	if !over {
		return majority
	}
	return slices.DeleteFunc(slices.Clone(majority), func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		unseen := s.Member == nil && s.Vouched || p.barred(m)
		return p.uncompared(m) || !unseen
	})
}

// closeDispute closes a disputed generation that has long had no quorum, if a voter is held back by its mirror and a
// recovery can do without its start. No copy is overwritten by that: the others keep their keys, as joiners.
func (p *planner) closeDispute() (closed bool) {
	held := p.members(func(m fleet.Member) bool { return !p.shut(m) && (p.short(m) || p.uncompared(m)) })
	over := p.wait(watch{p.keeperWait(), answerOf(len(held) > 0), keeperGrace})
	if !over || len(p.promising()) < fleet.Majority(len(p.voters())) || !p.baseAtHand() {
		return false
	}
	p.noteShort()
	p.close("The copies are disputed, and have no quorum without a voter that its mirror holds back")
	return true
}

// noteStandIns is noteOutrun before a decision, when only a mirror in force can stand in for its volume. One that a rebuild
// left unconfirmed is put in force if it has more, as the rebuild would have done had it read it (rule 16).
func (p *planner) noteStandIns(c fleet.Case) {
	for _, m := range c.Mirrors {
		alone := c
		alone.Mirrors = []fleet.MirrorWitness{m}
		if m.Awaited() && recovery.MayBeInForce(&p.Cluster, m.Mirror) && len(evidence.Outrun(alone)) > 0 {
			p.next.Mirror(m.ID).State = fleet.InForce
			recovery.NoteOutrun(&p.next, alone)
		}
	}
}

// waitForKeeper holds a case that proves an origin, if it proves none without a volume that
// was read at rest and whose mirror has not testified. Other volumes are fetched meanwhile, which may do instead.
func (p *planner) waitForKeeper(c fleet.Case, testified bool) (waiting bool) {
	unread := recovery.UnreadMirrors(&p.Cluster, c)
	if len(unread) == 0 {
		return false
	}
	if c.Earlier != nil {
		if origin := evidence.Judge(c).Origin; origin != nil && origin.Log.Last.Compare(c.Earlier.Log.Last) >= 0 {
			return false // it keeps all that an earlier decision found, which has waited already
		}
	}
	if unread.CanBeLeftOut(c) {
		return false
	}
	over := p.wait(watch{p.keeperWait(), yes, keeperGrace})
	if over && testified {
		return false
	}
	for _, m := range p.coming(evidence.Verdict{}) {
		p.bring(m, admission.Hedge)
	}
	return true
}

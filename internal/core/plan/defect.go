package plan

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// crashLoop is how many crashes in a row make a member worth replacing.
const crashLoop = 5

// suspicion is a reason why a member may never run. If it has a watch, it counts only once that has lasted.
type suspicion struct {
	why *fleet.Refusal
	watch
}

// defect returns why the member will never run as its ID on this volume, or nil if it might.
func (p *planner) defect(m fleet.Member) *fleet.Refusal { return p.confirmed(p.suspect(m)) }

func (p *planner) confirmed(s suspicion) *fleet.Refusal {
	if s.watch == (watch{}) || p.lasted(s.watch) {
		return s.why
	}
	return nil
}

func (p *planner) suspect(m fleet.Member) suspicion {
	s := p.Volumes[m.Volume]
	switch {
	case m.Unsound():
		return suspicion{why: fleet.Refuse(fleet.Diverged, "%s", m.Evict.Why)}
	case s.Agent != nil && s.Agent.Crashes >= crashLoop && !p.awaitsRewrite(m) && !p.wasRemoved(m):
		return suspicion{why: fleet.Refuse(fleet.Unchecked, "its member crashed %d times in a row", s.Agent.Crashes)}
	case p.neverBoots(m):
		return suspicion{fleet.Refuse(fleet.Unchecked, "its boot does not end"), p.boot(m)}
	case s.Member != nil:
		return suspicion{watch: p.boot(m)}
	case s.BadCertificate || s.Moving != nil || m.Fresh && s.Where.Version == 0:
		return suspicion{}
	case p.gone(m.Volume):
		return suspicion{why: fleet.Refuse(fleet.Empty, "the volume no longer exists")}
	case s.Where.Status == scheduling.Unreachable && s.Agent == nil:
		return suspicion{fleet.Refuse(fleet.OutOfReach, "it can't be attached to a live machine"), p.watchOf(stranded, m.Volume, true, p.reachGrace(m))}
	case s.Agent == nil:
		return suspicion{}
	case !s.Agent.Mounted:
		return suspicion{fleet.Refuse(fleet.OutOfReach, "it is not mounted on %s", s.Where.Machine), p.absence(m.Volume)}
	}
	return p.suspectDisk(m, s)
}

// wasRemoved reports whether a joiner's volume still holds a member that has left this generation, and that so ends at each start.
func (p *planner) wasRemoved(m fleet.Member) bool {
	return p.holdsEarlier(m) && p.Volumes[m.Volume].Agent.Identity.Generation() == p.Cluster.Generation
}

// reachGrace is how long a volume that is out of reach is waited for. A lone voter's database is the
// only one, so if no joiner can be had, one is given up at once.
func (p *planner) reachGrace(m fleet.Member) time.Duration {
	joiners := slices.DeleteFunc(slices.Clone(p.Cluster.Members), func(other fleet.Member) bool { return other.Role == fleet.Voter || other.Evict != nil })
	noneToBeHad := !slices.ContainsFunc(joiners, func(other fleet.Member) bool { return p.Volumes[other.Volume].Where.Status != scheduling.Unreachable })
	if p.Cluster.Phase == fleet.Open && len(p.voters()) == 1 && noneToBeHad && len(joiners) > 0 && joiners[0].Volume == m.Volume {
		return oneFault
	}
	return replaceGrace
}

func (p *planner) suspectDisk(m fleet.Member, s Seen) suspicion {
	held, blank := s.Agent.Identity, s.Agent.Identity == fleet.Identity{}
	fault := s.fault()
	switch {
	case s.RewriteFailed != nil && !p.holds(m):
		fault = s.RewriteFailed
	case blank && m.Fresh:
		return suspicion{}
	case p.awaitsRewrite(m):
		fault = nil
	}
	if fault != nil {
		if definite(fault.Reason) {
			return suspicion{why: fault}
		}
		return suspicion{fault, p.watchOf(failing, m.Volume, true, replaceGrace)}
	}
	// Its agent may have answered before it was rewritten, and the leader after it was added.
	if was := p.Cluster.Member(m.Volume); was != nil {
		m.Role = was.Role
	}
	rewritable := m.Role == fleet.Joining || p.unbornSource(m)
	switch {
	case blank:
		return suspicion{why: fleet.Refuse(fleet.Empty, "it has no manifest")}
	case held.UID != p.Cluster.UID || held.Volume != m.Volume:
		return suspicion{why: fleet.Refuse(fleet.Foreign, "it holds the data of %s", held.Volume)}
	case s.Agent.SealedThrough >= p.Cluster.Generation:
		return suspicion{why: fleet.Refuse(fleet.Sealed, "it is sealed through generation %d", s.Agent.SealedThrough)}
	case p.holds(m):
		return suspicion{}
	case !rewritable || !p.holdsEarlier(m):
		return suspicion{why: fleet.Refuse(fleet.RolledBack, "it holds member %v of generation %d, not %v", held.Member, held.Generation(), m.ID)}
	case p.Policy.Cold && m.Role == fleet.Joining && p.Cluster.Dispute == "":
		return suspicion{why: fleet.Refuse(fleet.Foreign, "warm rejoin is turned off")}
	}
	return suspicion{}
}

// definite reports whether a reason is a finding about the data, and not a failure to look.
func definite(r fleet.Reason) bool {
	return r == fleet.Empty || r == fleet.Damaged || r == fleet.Foreign || r == fleet.Duplicate || r == fleet.RolledBack || r == fleet.Diverged
}

package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// retuneGrace is how long every member must have been well before one is restarted by choice.
const retuneGrace = 2 * time.Second

// Chores is the optional work that a cluster has been given a turn at.
type Chores struct {
	Relocate *Relocation
	Compare  bool
	// Retune restarts the members that run with another quota or compaction than the spec's, and defragments those that would gain.
	Retune bool
}

// doChores starts optional work in a cluster that has a quorum.
func (p *planner) doChores(quorum message.MemberState, whole bool) {
	if p.Comparison == nil && p.Chores.Compare {
		p.compare()
	}
	if quorum.NoSpace && slices.ContainsFunc(p.next.Members, p.canMakeRoom) {
		p.retune(quorum, p.members(p.serving), p.members(p.canMakeRoom), admission.Repair)
		return
	}
	if !whole || !p.next.Settled() || slices.ContainsFunc(p.next.Members, Moves) {
		// A wait for room, or for a try that works, may have no end, and disturbs nobody.
		waits := AwaitsRoom(p.next, p.databaseBytes(), p.Machines) || AwaitsRetry(p.next)
		if p.Chores.Retune && p.next.Proposal == nil && waits && len(p.members(p.uncreated)) == len(p.next.Members)-p.next.Spec.Members {
			p.retuneByChoice(quorum)
		}
		return
	}
	// Each move copies the leader, so moves that were not checked could leave no other copy.
	if r := p.Chores.Relocate; r != nil && p.next.IsVerified() && p.next.Member(r.Volume) != nil {
		p.relocate(*r)
	} else if p.Chores.Retune {
		p.retuneByChoice(quorum)
	}
}

// AwaitsRoom reports whether a cluster has all its voters, and a new member that no machine could take.
func AwaitsRoom(c fleet.Cluster, databaseBytes int64, machines map[fleet.MachineID]Machine) bool {
	voters := votersOf(c)
	begun := slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter && !m.Fresh })
	if c.Phase != fleet.Open || c.Deleting || begun || len(voters) != c.Spec.Members || len(voters) == len(c.Members) {
		return false
	}
	for id, machine := range machines {
		if machine.welcomes(databaseBytes) && !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && m.Machine == id }) {
			return false
		}
	}
	return true
}

func (p *planner) uncreated(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return m.Role == fleet.Joining && m.Fresh && s.Where.Version == 0 && s.Moving == nil
}

func (p *planner) well(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return p.serving(m) && p.able(m) && s.Member.Leased && !s.Member.Defragmenting && !s.Member.Uncompared && s.Agent != nil
}

func (p *planner) mistuned(m fleet.Member) bool {
	return p.Volumes[m.Volume].Agent.Tuning != p.Cluster.Spec.Tuning
}

// mayRestart reports whether the cluster would go on taking writes meanwhile. A restart that is also an upgrade needs its turn.
func (p *planner) mayRestart(m fleet.Member) bool {
	others := slices.DeleteFunc(p.ableWithout(m), func(other fleet.Member) bool { return !p.Chores.Retune && p.Machines[p.machineOf(other)].Leaving })
	return p.next.Proposal == nil && len(others) >= fleet.Majority(len(p.voters())) && (p.Chores.Retune || !p.Volumes[m.Volume].Agent.Tuning.Outdated)
}

// canMakeRoom reports whether a voter has space to give back, or a higher quota to take. In a full cluster that is
// no optional work, so it waits neither for a turn nor for a missing voter.
func (p *planner) canMakeRoom(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return p.serving(m) && s.Agent != nil && (s.Member.Bloated || s.Agent.Tuning.Quota() < p.Cluster.Spec.Tuning.Quota() && p.mayRestart(m))
}

func (p *planner) retuneByChoice(quorum message.MemberState) {
	stale := p.members(func(m fleet.Member) bool { return p.well(m) && (p.mistuned(m) || p.Volumes[m.Volume].Member.Bloated) })
	p.retune(quorum, p.members(func(m fleet.Member) bool { return !p.uncreated(m) }), stale, admission.Background)
}

// retune restarts one stale member that has the wrong tuning, or defragments one, while all that are needed are well.
// The leader goes last, and hands over first.
func (p *planner) retune(quorum message.MemberState, needed, stale []fleet.Member, class admission.Class) {
	for _, m := range p.members(p.well) {
		p.startTimer(p.ofProcess(well, m))
	}
	if len(stale) == 0 || slices.ContainsFunc(needed, func(m fleet.Member) bool { return !p.well(m) || p.age(p.ofProcess(well, m)) < retuneGrace }) {
		return
	}
	if i := slices.IndexFunc(stale, func(m fleet.Member) bool { return m.ID != quorum.Leader }); i >= 0 && p.mistuned(stale[i]) && p.mayRestart(stale[i]) {
		p.restart(stale[i], class)
	} else if i >= 0 {
		p.do(stale[i].Volume, class, Step{Defragment: new(p.Cluster.Identity(stale[i]))})
	} else if heir, found := p.heir(stale[0]); found {
		p.handOver(stale[0], heir, class)
	}
}

// Deletable reports whether a retired volume is ready to be destroyed, or struck from the record.
func Deletable(c fleet.Cluster, r fleet.Retired, where scheduling.Volume) bool {
	return (c.Deleting || !r.Keep && c.IsVerified()) && (where.Status == scheduling.Available || where.Status == scheduling.Gone)
}

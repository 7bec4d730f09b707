package plan

import (
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// retuneGrace is how long every member must have been well before one is restarted by choice.
const retuneGrace = 2 * time.Second

// Chores is the optional work that a cluster has been given a turn at.
type Chores struct {
	Relocate *Relocation
	Compare  bool
	// Retune restarts the members that run with another quota or compaction than the spec's.
	Retune bool
}

// doChores starts optional work in a cluster that has a quorum.
func (p *planner) doChores(quorum api.MemberState, whole bool) {
	if p.Comparison != nil {
		p.judgeCopies(*p.Comparison)
	} else if p.Chores.Compare {
		p.compare()
	}
	if !whole || !p.next.Settled() {
		return
	}
	// Each move copies the leader, so moves that were not checked could leave no other copy.
	if r := p.Chores.Relocate; r != nil && p.next.IsVerified() && p.next.Member(r.Volume) != nil {
		p.next.Member(r.Volume).Evict = &fleet.Eviction{Why: r.Why, To: r.To}
	} else if p.Chores.Retune {
		p.retune(quorum)
	}
}

// retune restarts one member that has the wrong tuning, while all are well. The leader goes last,
// and hands over first.
func (p *planner) retune(quorum api.MemberState) {
	unwell := p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return !p.keepsUp(m) || !s.Member.Leased || s.Agent == nil || p.sinceStart("well", m) < retuneGrace
	})
	stale := p.members(func(m fleet.Member) bool {
		return len(unwell) == 0 && p.Volumes[m.Volume].Agent.Tuning != p.Cluster.Spec.Tuning
	})
	if i := slices.IndexFunc(stale, func(m fleet.Member) bool { return m.ID != quorum.Leader }); i >= 0 {
		p.restart(stale[i], admission.Background)
	} else if len(stale) > 0 {
		if heir, found := p.heir(stale[0]); found {
			p.handOver(stale[0], heir, admission.Background)
		}
	}
}

// Deletable reports whether a retired volume is ready to be destroyed, or struck from the record.
func Deletable(c fleet.Cluster, r fleet.Retired, where orchestrator.Volume) bool {
	return (c.Deleting || !r.Keep && c.IsVerified()) && (where.Status == orchestrator.Available || where.Status == orchestrator.Gone)
}

package seeded

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"requorum/internal/fleet"
	"requorum/internal/plan"
)

// upkeep is what people ask of a cluster that has a quorum.
type upkeep struct {
	rebalance bool
	drained   [firstOperator]int
	// copyTime, unless zero, is how long each snapshot takes to reach a learner.
	copyTime time.Duration
	// leader is the last member to be elected, and electedAt is when, unless it has been elected again.
	leader    fleet.MemberID
	electedAt time.Duration
}

// health is what can be amiss with a running member, short of a crash.
type health struct {
	tuning fleet.Tuning
	ruling fleet.Ruling
	// keptAt is when a snapshot last replaced its database.
	keptAt time.Duration
	// A stubborn leader ignores requests to hand over.
	stubborn bool
	// A favoured leader wins the election that follows its next hand-over.
	favoured bool
	// A snapshot has been on its way since receiving, and takes copyTime.
	receiving, copyTime time.Duration
	// commits has a leader's commit index at each of its last ticks.
	commits [4]fleet.Index
}

// requests give the operator optional work, amid whatever else goes on.
var requests = []fault{
	{"new tuning", func(w *world, _ aim) bool {
		w.edit(func(c *fleet.Cluster) { c.Spec.Tuning.QuotaBytes++ })
		return true
	}},
	{"rebalancing", func(w *world, _ aim) bool {
		w.upkeep.rebalance = true
		return true
	}},
	{"machine drained", func(w *world, at aim) bool {
		return at.disk.on != nil && raise("the drain", func(w *world, at aim) *int { return &w.upkeep.drained[at.disk.on.host] })(w, at)
	}},
}

// chores gives the cluster a turn at all its optional work, whatever else is going on.
func (w *world) chores(p *pass) plan.Chores {
	return plan.Chores{
		Compare: p.Cluster.AwaitsComparison() || w.chance(0.1), Retune: true,
		Relocate: plan.NewTopology(p.Machines).Relocation(p.Cluster, w.upkeep.rebalance),
	}
}

// delay is the latency that a member reports.
func (p *process) delay() time.Duration {
	if p.stalled > 0 && len(p.committed) > 0 {
		return time.Second
	}
	return p.slowness()
}

// received is how many bytes of a snapshot have arrived, at one a millisecond.
func (p *process) received() int64 {
	return min(p.w.now-p.receiving, p.copyTime).Milliseconds()
}

// tookOffice counts every election, except that a new leader may be elected once more straight away:
// a rival from the same election can still depose it.
func (p *process) tookOffice() {
	const settling = 3 * time.Second
	clear(p.commits[:])
	u := &p.w.upkeep
	if u.leader == p.id.Member && u.electedAt != 0 && p.w.now-u.electedAt < settling {
		u.electedAt = 0
		return
	}
	u.leader, u.electedAt = p.id.Member, p.w.now
	p.w.count("leaders")
}

// laggards are the voters that have not acknowledged what this leader had committed a second ago.
func (p *process) laggards() (ids []fleet.MemberID) {
	p.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p.leads() && id != uint64(p.id.Member) && !progress.IsLearner && fleet.Index(progress.Match) < p.commits[0] {
			ids = append(ids, fleet.MemberID(id))
		}
	})
	return ids
}

// obey keeps a ruling, in the process and on its volume.
func (p *process) obey(ruling fleet.Ruling) {
	if p.ruling = max(p.ruling, ruling); p.writable() {
		p.files.ruled, p.files.ruling = p.id.Member, p.ruling
	}
}

// keepFormer comes before a snapshot replaces the database. Only the first is sure to stay.
func (p *process) keepFormer() {
	if p.state.Index == 0 {
		return
	}
	p.files.overwrites++
	if p.keptAt = p.w.now; !p.files.kept {
		p.files.kept, p.files.keptRight = true, !p.files.diverged
	}
}

// dropFormers follows a lease from an operator.
func (p *process) dropFormers(asked time.Duration) {
	if asked > max(p.born, p.keptAt) && !p.ruling.Bars() && p.writable() {
		p.files.kept, p.files.keptRight = false, false
	}
}

// settleDispute is a person who reads each copy, and names one that is wrong, or is lost for good.
func (w *world) settleDispute() {
	c := w.ledger.record
	lost := func(v fleet.VolumeID) bool {
		m := c.Member(v)
		return m == nil || !slices.ContainsFunc(w.processes, func(p *process) bool { return p.id.Member == m.ID && p.leader != 0 })
	}
	sides := c.Sides()
	i := slices.IndexFunc(sides, func(side []fleet.VolumeID) bool { return len(filter(side, lost)) == len(side) })
	if i < 0 {
		i = slices.IndexFunc(sides, func(side []fleet.VolumeID) bool { d := w.volume(side[0]); return d != nil && d.diverged })
	}
	named := filter(c.Stranded(), lost)
	if len(sides) > 1 {
		named = sides[max(0, i)]
	}
	if c.Phase == fleet.Open && len(named) > 0 {
		w.count("dispute settled")
		w.edit(func(c *fleet.Cluster) { c.Condemn(named[0], "a person asked") })
	}
}

// hint has an operator look within a second at a leader that is slow or has a laggard.
func (m *machine) hint(o *operator) {
	for _, s := range m.slots {
		if p := s.process; p != nil && p.node != nil && p.leads() && (p.delay() >= plan.SlowLeader || len(p.laggards()) > 0) {
			o.wake(time.Second)
		}
	}
}

package seeded

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"requorum/internal/core/fleet"
)

// upkeep is what people ask of a cluster that has a quorum.
type upkeep struct {
	rebalance bool
	// choosing is set while a person is there to end a dispute.
	choosing bool
	drained  [firstOperator]int
	opinion  opinion
	// together are the machines that the judges take for a zone of their own.
	together []*machine
	// copyTime, unless zero, is how long each snapshot takes to reach a learner.
	copyTime time.Duration
	// leader is the last member to be elected, and electedAt is when, unless it has been elected again.
	leader    fleet.MemberID
	electedAt time.Duration
}

// health is what can be amiss with a running member, short of a crash.
type health struct {
	tuning fleet.Tuning
	told   told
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

// delay is the latency that a member reports.
func (p *process) delay() time.Duration {
	if p.stalled > 0 && len(p.committed) > 0 {
		return time.Second
	}
	return min(p.slowness(), longestWait)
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

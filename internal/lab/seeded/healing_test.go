package seeded

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/fleet"
)

var healSeeds = flag.Uint64("heal-seeds", 100, "how many seeds to run on each ailment")

// healWithin is the promise for a bad leader. aftermath is long enough to show any flapping.
const healWithin, aftermath = 10 * time.Second, 45 * time.Second

// ward is a whole cluster under load, to which one thing happens. Every promise that a run checks
// holds here too.
type ward struct {
	*world
	leader, follower, third *process
	began                   time.Duration
	// serial and before are the record's serial and the counts at that time.
	serial uint32
	before map[string]int
}

func (w *ward) since(what string) int { return w.result.Counts[what] - w.before[what] }

func (w *ward) expect(ok bool, what string) {
	if !ok {
		w.breach("healing", "%s; it is %s", what, describe(w.ledger.record))
	}
}

// within calls then once a condition holds, which it must within the limit.
func (w *ward) within(limit time.Duration, what string, holds func() bool, then func()) {
	if holds() {
		then()
		return
	}
	w.expect(limit > 0, "it never came about that "+what)
	w.after(nil, 100*ms, func() { w.within(limit-100*ms, what, holds, then) })
}

func (w *ward) settled() bool { return w.whole() && w.ledger.record.IsVerified() }

func (w *ward) recruits() int { return int(w.ledger.record.Serial - w.serial) }

func (w *ward) has(p *process) bool { return w.ledger.record.Member(p.id.Volume) != nil }

// heals ends the run once the cluster is whole again, with so many new members and without some old ones.
func (w *ward) heals(recruits int, gone ...*process) {
	w.within(calmLimit, "it is whole", func() bool { return w.settled() && !slices.ContainsFunc(gone, w.has) }, func() {
		n := w.recruits()
		w.expect(n == recruits, fmt.Sprintf("%d members were recruited, not %d", n, recruits))
		w.end("healed")
	})
}

// deposes expects a new leader in time, and no other after it.
func (w *ward) deposes(then func()) {
	w.within(healWithin, "another member leads", func() bool {
		return slices.ContainsFunc(w.processes, func(p *process) bool { return p.leads() && p.id != w.leader.id })
	}, func() {
		elections := w.since("leaders")
		w.after(nil, aftermath, func() {
			w.expect(w.since("leaders") == elections, "leadership moved again")
			then()
		})
	})
}

func (w *ward) done() { w.end("healed") }

func (w *ward) cut(from *process, to ...*process) {
	w.net.spareKeepers = true
	for _, p := range to {
		w.net.cut([]host{from.host}, []host{p.host})
	}
}

func (w *ward) newcomer(then func(*process)) {
	var found []*process
	w.within(calmLimit, "a learner is added", func() bool {
		found = filter(w.processes, func(p *process) bool { return p.born > w.began })
		return len(found) > 0 && w.ledger.record.HasLearner()
	}, func() { then(found[0]) })
}

var ailments = map[string]func(*ward){
	"the leader is stalled": func(w *ward) {
		w.pause(w.leader.actor)
		w.deposes(func() {
			w.expect(w.since("restart") == 1, "it was not restarted exactly once")
			w.heals(0)
		})
	},
	"the leader's disk is slow":     func(w *ward) { w.leader.slow++; w.deposes(w.done) },
	"the leader applies nothing":    func(w *ward) { w.leader.stalled++; w.deposes(w.done) },
	"a follower can't hear it":      func(w *ward) { w.cut(w.leader, w.follower); w.deposes(func() { w.heals(0) }) },
	"it can't hear a follower":      func(w *ward) { w.cut(w.follower, w.leader); w.deposes(func() { w.heals(0) }) },
	"a slow leader won't hand over": stubbornLeader,
	"a hand-over is lost":           lostHandOver,
	"a busy leader is cut off":      func(w *ward) { w.cut(w.follower, w.leader); busyHandOver(w) },
	"a busy leader's disk is slow":  func(w *ward) { w.leader.disk.syncTime = 700 * ms; busyHandOver(w) },
	"a follower's disk stalls for 40 s": func(w *ward) {
		w.follower.stalled++
		w.after(nil, 40*time.Second, func() {
			w.follower.stalled--
			w.after(nil, aftermath, func() { w.heals(0) })
		})
	},
	"all are slow": func(w *ward) {
		for _, p := range w.processes {
			p.slow++
		}
		w.after(nil, aftermath, func() {
			w.expect(w.since("hand-over")+w.since("restart") == 0, "the leader was moved")
			w.done()
		})
	},
	"nobody can hear a follower": func(w *ward) {
		w.cut(w.follower, filter(w.processes, func(p *process) bool { return p != w.follower })...)
		w.within(calmLimit, "it is given up", func() bool { return w.ledger.record.Member(w.follower.id.Volume).Evict != nil }, func() {
			w.expect(w.since("leaders") <= 1, "leadership flapped")
			w.heals(1, w.follower)
		})
	},
	"the leader's keeper dies": func(w *ward) { w.losesKeeper(w.leader) },
	"a follower's keeper dies": func(w *ward) { w.losesKeeper(w.follower) },
	"a volume is lost":         func(w *ward) { w.destroy(w.follower.disk); w.heals(1, w.follower) },
	"a member crashes at each boot": func(w *ward) {
		w.follower.disk.crashing++
		w.stop(w.follower.disk)
		w.heals(1, w.follower)
	},
	"a member falls far behind": func(w *ward) { w.follower.stalled++; w.heals(1, w.follower) },
	"a learner is stuck": func(w *ward) {
		w.upkeep.copyTime = 3 * time.Second
		evict(w.world, aim{disk: w.follower.disk})
		w.newcomer(func(learner *process) {
			learner.stalled++
			w.heals(2, w.follower, learner)
		})
	},
	"a learner's machine is cut off from its peers": func(w *ward) {
		w.upkeep.copyTime = 3 * time.Second
		evict(w.world, aim{disk: w.follower.disk})
		w.newcomer(func(learner *process) {
			for _, p := range filter(w.processes, func(p *process) bool { return p.host != learner.host }) {
				w.cut(learner, p)
				w.cut(p, learner)
			}
			w.heals(2, w.follower, learner)
		})
	},
	"a copy takes three minutes": func(w *ward) {
		w.upkeep.copyTime = 3 * time.Minute
		evict(w.world, aim{disk: w.follower.disk})
		w.after(nil, 3*time.Minute, func() {
			w.expect(w.has(w.follower), "the copy was quick")
			w.heals(1, w.follower)
		})
	},
	"the leader is lost during a replacement": func(w *ward) {
		w.upkeep.copyTime = 3 * time.Second
		evict(w.world, aim{disk: w.follower.disk})
		w.newcomer(func(*process) {
			w.destroy(w.leader.disk)
			w.heals(2, w.follower, w.leader)
		})
	},
	"a machine is drained": func(w *ward) { w.upkeep.drained[w.leader.host]++; w.heals(1, w.leader) },
	"a machine is drained beside a slow follower": func(w *ward) {
		w.follower.slow++
		w.every(nil, 20*ms, func() {
			voters := w.truth.tips[w.ledger.record.Generation].members.Voters()
			w.expect(len(voters)-1 >= fleet.Majority(len(voters)), "the quorum rests on the slow member")
		})
		w.after(nil, 5*time.Second, func() { w.upkeep.drained[w.third.host]++; w.heals(1, w.third) })
	},
	"a zone dies and returns": func(w *ward) {
		zone := w.killZone()
		moved := func() bool {
			return w.now-w.began > aftermath && w.settled() && len(w.disksOn(zone)) == 0
		}
		w.within(calmLimit, "it is whole without the zone", moved, func() { w.reviveZone(zone, func() { w.heals(1) }) })
	},
	"a zone returns whether or not its members have left": func(w *ward) {
		zone := w.killZone()
		w.after(nil, aftermath, func() {
			w.reviveZone(zone, func() { w.heals(min(1, w.recruits())) })
		})
	},
	"the quota changes": func(w *ward) {
		w.edit(func(c *fleet.Cluster) { c.Spec.Tuning.QuotaBytes = 1 })
		w.within(calmLimit, "every member has it", func() bool {
			up := filter(w.processes, func(p *process) bool { return p.node != nil })
			w.expect(len(up) >= w.mix.members-1, "two members are down at once")
			return len(filter(up, func(p *process) bool { return p.tuning.QuotaBytes == 1 })) == w.mix.members
		}, func() {
			w.expect(w.since("restart") == w.mix.members, "each was not restarted once")
			w.heals(0)
		})
	},
}

func (w *ward) killZone() []*machine {
	w.upkeep.rebalance = true
	zone := filter(w.machines, func(m *machine) bool { return m.Zone == w.leader.machine.Zone })
	for _, m := range zone {
		m.powerOff()
	}
	return zone
}

// reviveZone expects that in the end no zone holds a majority. Recruits are counted afresh from now.
func (w *ward) reviveZone(zone []*machine, then func()) {
	// Volumes move as themselves, but racing operators may have put two on one machine.
	allowed := map[bool]int{true: 1}[w.mix.racing]
	w.expect(w.recruits() <= allowed, fmt.Sprintf("%d members were recruited while the zone was away", w.recruits()))
	w.serial = w.ledger.record.Serial
	for _, m := range zone {
		m.powerOn()
	}
	w.after(nil, 2*aftermath, func() {
		held := map[fleet.Zone]int{}
		for _, d := range w.memberDisks() {
			held[d.on.Zone]++
			w.expect(held[d.on.Zone] < fleet.Majority(w.mix.members), string(d.on.Zone)+" holds a majority")
		}
		then()
	})
}

// losesKeeper expects the member to be mirrored elsewhere in time, and nobody to be replaced.
func (w *ward) losesKeeper(p *process) {
	w.mix.mirror = fleet.MirrorAll
	var keeper *machine
	mirrored := func() bool {
		return slices.ContainsFunc(p.links, func(l *link) bool { return l.synced > 0 && l.keeper != keeper }) && !slices.ContainsFunc(p.links, func(l *link) bool { return l.keeper == keeper })
	}
	w.within(healWithin, "it is mirrored", mirrored, func() {
		keeper = p.links[0].keeper
		keeper.agent.dead = true
		w.within(healWithin, "it has another keeper", mirrored, func() {
			keeper.startAgent()
			w.heals(0)
		})
	})
}

func stubbornLeader(w *ward) {
	w.leader.slow++
	w.leader.stubborn = true
	w.within(healWithin, "it is restarted", func() bool { return w.leader.dead }, func() { w.heals(0) })
}

func lostHandOver(w *ward) {
	if w.mix.members != 5 {
		w.readmit(5, lostHandOver)
		return
	}
	w.leader.favoured = true
	w.cut(w.follower, w.leader)
	w.within(healWithin, "it steps down", func() bool { return !w.leader.favoured }, func() { w.deposes(func() { w.heals(0) }) })
}

// busyHandOver has writes in flight all through a hand-over. If the heir lacks one, it loses its election.
func busyHandOver(w *ward) {
	w.every(nil, 20*ms, func() {
		if w.leader.leads() {
			w.askOnce(w.leader, true, func() {})
		}
	})
	w.deposes(func() {
		w.expect(w.since("hand-over lost") == 0, "the heir lost")
		w.done()
	})
}

// readmit changes the cluster's size before it is made ill.
func (w *ward) readmit(members int, ail func(*ward)) {
	w.edit(func(c *fleet.Cluster) { c.Spec.Members = members })
	w.mix.members = members
	w.admit(ail)
}

// admit waits until the cluster has been whole for a while, and then makes it ill.
func (w *ward) admit(ail func(*ward)) {
	w.within(calmLimit, "it forms", w.settled, func() {
		w.after(nil, w.between(3*time.Second, 6*time.Second), func() {
			followers := filter(w.processes, func(p *process) bool { return !p.leads() })
			w.leader, w.follower, w.third = filter(w.processes, (*process).leads)[0], followers[0], followers[1]
			w.began, w.serial, w.before = w.now, w.ledger.record.Serial, maps.Clone(w.result.Counts)
			w.log("AILMENT, with %v leading and %v following", w.leader, w.follower)
			ail(w)
		})
	})
}

func treat(seed uint64, trace io.Writer, ail func(*ward)) Result {
	return play(seed, trace, func(w *world) {
		// Short logs make a joiner need a snapshot.
		w.mix.zonal, w.mix.guarded, w.mix.logLength = false, true, 6
		(&ward{world: w}).admit(ail)
	})
}

func assertHealed(t *testing.T, seed uint64, result Result) {
	t.Helper()
	if assert.Nil(t, result.Breach, "seed %d: %v", seed, result.Breach) {
		assert.Equal(t, 1, result.Counts["ended healed"], "seed %d", seed)
	}
	assert.Zero(t, result.Counts["closed while Open"], "seed %d: a cluster with a quorum was forced", seed)
}

func TestHealing(t *testing.T) {
	for name, ail := range ailments {
		t.Run(name, func(t *testing.T) {
			if *seed != 0 {
				assertHealed(t, *seed, treat(*seed, os.Stdout, ail))
				return
			}
			t.Parallel()
			for s := *first; s < *first+*healSeeds; s++ {
				assertHealed(t, s, treat(s, nil, ail))
			}
		})
	}
}

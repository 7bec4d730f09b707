package seeded

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// trials befall a cluster while a person is awaited. Its follower is right, and may be the only one.
var trials = map[string]func(w *ward){
	"nothing": func(*ward) {},
	"every member restarts with no operator": func(w *ward) {
		w.ledger.down++
		for _, p := range slices.Clone(w.processes) {
			p.exit("killed")
		}
		w.after(nil, aftermath, func() { w.ledger.down-- })
	},
	"every machine restarts": func(w *ward) {
		machines := w.machinesOf(w.memberDisks())
		for _, m := range machines {
			m.powerOff()
			w.after(nil, 500*ms, m.powerOn)
		}
	},
	"the right copy is long out of reach": func(w *ward) {
		w.follower.machine.powerOff()
		w.after(nil, aftermath, all(w.strand(w.follower.disk), w.follower.machine.powerOn))
	},
	"every volume is long out of reach": func(w *ward) {
		w.mix.hasty = false // it is blocked meanwhile
		for _, m := range w.machinesOf(w.memberDisks()) {
			m.powerOff()
			w.after(nil, aftermath, m.powerOn)
		}
		for _, d := range w.memberDisks() {
			w.after(nil, aftermath, w.strand(d))
		}
	},
	"the quorum is lost": func(w *ward) {
		for _, m := range w.machinesOf(w.memberDisks())[:2] {
			m.powerOff()
			w.after(nil, aftermath, m.powerOn)
		}
	},
}

// splits are ways in which the copies come to differ.
var splits = map[string]func(w *ward){
	"the leader is wrong": func(w *ward) { w.diverge(w.leader) },
	"a follower is wrong": func(w *ward) { w.diverge(w.third) },
	"two are wrong alike": func(w *ward) { w.diverge(w.leader); w.diverge(w.third) },
	"a wrong leader is copied": func(w *ward) {
		w.stop(w.third.disk) // or it could still be compared, from its deleted files
		w.destroy(w.third.disk)
		w.diverge(w.leader)
	},
}

func (w *ward) diverge(p *process) { p.files.diverged, w.mix.diverged = true, true }

// dispute waits for the difference to be found, and for every gate to be shut.
func (w *ward) dispute(split func(*ward), then func()) {
	split(w)
	w.within(calmLimit, "a person is asked", func() bool { return w.ledger.record.Dispute != "" }, func() {
		unbarred := func(p *process) bool { return p.node != nil && p.votes() && !p.state.alarm } // even if its gate has yet to open
		w.within(3*time.Second, "every voter is barred", func() bool { return !slices.ContainsFunc(w.processes, unbarred) }, then)
	})
}

func (w *ward) undergo(trial func(*ward)) {
	alarm, serial, disputed := w.follower.state, w.ledger.record.Serial, w.ledger.record.Generation
	for alarm.parent.alarm { // nothing after the entry that raised it was acknowledged
		alarm = alarm.parent
	}
	machines := w.machinesOf(w.memberDisks())
	w.every(nil, 20*ms, func() {
		// One that has restarted may have yet to replay the alarm, so its gate is tried and not just looked at.
		for _, p := range filter(w.processes, func(p *process) bool { return p.gateOpen() && p.id.Generation() == disputed }) {
			p.serve(w.chance(0.5), func(*entry) { w.expect(false, p.String()+" answers") })
		}
		for _, p := range filter(w.processes, func(p *process) bool { return p.gateOpen() && p.id.Generation() > disputed }) {
			w.expect(w.upkeep.choosing && !p.files.diverged, p.String()+" answers")
		}
		right := w.volume(w.follower.id.Volume)
		w.expect(right != nil && !right.diverged, "the right copy is lost")
	})
	trial(w)
	w.after(nil, 2*aftermath, func() {
		c := w.ledger.record
		w.expect(c.Dispute != "" && c.Phase == fleet.Open && c.Serial == serial && w.has(w.follower), "something was decided without a person")
		cutOff := w.cannotReachAlarm(w.follower.id.Volume, machines)
		w.upkeep.choosing = true
		w.within(calmLimit, "it is whole", func() bool { return w.ledger.record.Dispute == "" && w.settled() }, func() {
			warned := w.since("dispute settled with loss") > 0
			w.expect(!warned || cutOff, "the person had to accept loss, though the right copy could catch up")
			w.expect(warned || w.truth.tips[w.ledger.record.Opened].holds(alarm), "a write from before the alarm is lost")
			for _, m := range c.Members {
				w.expect(m.Fresh || w.volume(m.Volume).exists() || m.Volume == w.third.id.Volume, string(m.Volume)+" was deleted")
			}
			w.done()
		})
	})
}

// absences keep the only right copy from every comparison, until it is replaced or needs a snapshot.
var absences = map[string]func(w *ward){
	"it is replaced": func(w *ward) {
		w.follower.machine.powerOff()
		back := all(w.strand(w.follower.disk), w.follower.machine.powerOn)
		w.within(calmLimit, "the wrong copies are whole", func() bool {
			c := w.ledger.record
			return !w.has(w.follower) && c.Settled() && c.IsVerified()
		}, back)
	},
	"it falls behind": func(w *ward) {
		w.ledger.down++
		others := filter(w.processes, func(p *process) bool { return p != w.follower })
		var heal []func()
		for _, p := range others {
			w.net.spareKeepers, heal = true, append(heal, w.net.cut([]host{p.host}, []host{w.follower.host}))
		}
		w.within(calmLimit, "the logs have passed it", func() bool {
			return !slices.ContainsFunc(others, func(p *process) bool { return p.entries[0].Index <= w.follower.disk.last.Index+1 })
		}, func() {
			all(heal...)()
			w.ledger.down--
		})
	},
}

func TestTheLastRightCopyOutlivesItsAbsence(t *testing.T) {
	for name, absence := range absences {
		t.Run(name, func(t *testing.T) {
			try := func(seed uint64, trace io.Writer) Result {
				return treat(seed, trace, func(w *ward) {
					right := w.follower.disk
					w.every(nil, 20*ms, func() { w.expect(right.exists() && !right.diverged, "the right copy is lost") })
					absence(w)
					for _, p := range filter(w.processes, func(p *process) bool { return p.disk != right }) {
						w.diverge(p)
					}
					w.within(calmLimit, "a person is asked", func() bool { return w.ledger.record.Dispute != "" }, func() {
						w.within(calmLimit, "the right copy can be chosen", func() bool {
							return w.ledger.record.Dissenter(right.id) != nil || slices.ContainsFunc(w.processes, func(p *process) bool { return p.disk == right && p.node != nil })
						}, func() { w.after(nil, aftermath, func() { w.upkeep.choosing = true }) })
						w.within(calmLimit, "it is whole and right", func() bool {
							return w.ledger.record.Dispute == "" && w.settled() && w.ledger.record.Member(right.id) != nil
						}, w.done)
					})
				})
			}
			if *seed != 0 {
				requireEnded(t, *seed, try(*seed, os.Stdout))
				return
			}
			t.Parallel()
			for s := *first; s < *first+*healSeeds; s++ {
				requireEnded(t, s, try(s, nil))
			}
		})
	}
}

// cannotReachAlarm reports whether a power cut has left a copy short of the alarm with no way to get there:
// the leader's log starts too late, or members have left the machines they were on and none leads.
func (w *ward) cannotReachAlarm(id fleet.VolumeID, machines []*machine) bool {
	if slices.ContainsFunc(w.processes, func(p *process) bool { return p.id.Volume == id && p.node != nil && p.state.alarm }) {
		return false
	}
	if leaders := filter(w.processes, func(p *process) bool { return p.node != nil && p.leads() }); len(leaders) > 0 {
		return leaders[0].entries[0].Index > w.volume(id).last.Index
	}
	return !slices.Equal(machines, w.machinesOf(w.memberDisks()))
}

// With a long log, a member that is behind replays it. With a short one, it is sent a snapshot.
const shortLog, longLog = 6, 10_000

func tryDispute(seed uint64, trace io.Writer, logLength fleet.Index, split, trial func(*ward)) Result {
	return play(seed, trace, func(w *world) {
		w.mix.zonal, w.mix.guarded, w.mix.logLength = false, true, logLength
		ill := &ward{world: w}
		ill.admit(func(*ward) {
			ill.dispute(split, func() { ill.undergo(trial) })
		})
	})
}

func requireEnded(t *testing.T, seed uint64, result Result) {
	t.Helper()
	require.Nil(t, result.Breach, "seed %d: %v", seed, result.Breach)
	require.Equal(t, 1, result.Counts["ended healed"], "seed %d", seed)
}

func TestNoCopyAnswersOrIsLostWhileAPersonIsAwaited(t *testing.T) {
	for cause, split := range splits {
		for name, trial := range trials {
			t.Run(cause+" and then "+name, func(t *testing.T) {
				logLength := func(seed uint64) fleet.Index { return []fleet.Index{shortLog, longLog}[seed%2] }
				if *seed != 0 {
					requireEnded(t, *seed, tryDispute(*seed, os.Stdout, logLength(*seed), split, trial))
					return
				}
				t.Parallel()
				for s := *first; s < *first+*healSeeds; s++ {
					requireEnded(t, s, tryDispute(s, nil, logLength(s), split, trial))
				}
			})
		}
	}
}

// The only right copy misses the alarm, and then a generation, as when a choice lapses.
func TestACopyThatARecoveryLeftJoiningIsKeptWithoutLoss(t *testing.T) {
	t.Parallel()
	for s := *first; s < *first+*healSeeds; s++ {
		requireEnded(t, s, play(s, nil, func(world *world) {
			world.mix.zonal, world.mix.guarded, world.mix.logLength = false, true, longLog
			(&ward{world: world}).admit(func(w *ward) {
				right, disputed := w.follower.disk, w.ledger.record.Generation
				w.follower.machine.powerOff()
				back := all(w.strand(right), w.follower.machine.powerOn)
				for _, p := range filter(w.processes, func(p *process) bool { return p.disk != right }) {
					w.diverge(p)
				}
				w.leader.setAlarm(true, func(*fleet.Refusal) {})
				w.within(calmLimit, "a person is asked", func() bool { return w.ledger.record.Dispute != "" }, func() {
					w.edit(func(c *fleet.Cluster) { c.Phase = fleet.Closing })
					w.within(calmLimit, "a generation opens", func() bool { return w.ledger.record.Opened > disputed }, func() {
						back()
						w.after(nil, aftermath, func() { w.upkeep.choosing = true })
						w.within(calmLimit, "it is whole", func() bool { return w.ledger.record.Dispute == "" && w.settled() }, func() {
							w.expect(w.ledger.record.Member(right.id) != nil, "the right copy could not be chosen")
							w.expect(w.since("dispute settled with loss") == 0, "the right copy was not caught up")
							w.done()
						})
					})
				})
			})
		}))
	}
}

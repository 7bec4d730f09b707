package seeded

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
)

// trials befall a cluster while a person is awaited. Its leader is wrong, and its follower is right.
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
	"the quorum is lost": func(w *ward) {
		for _, m := range w.machinesOf(w.memberDisks())[:2] {
			m.powerOff()
			w.after(nil, aftermath, m.powerOn)
		}
	},
}

// dispute waits for a wrong leader and its copy to differ from the follower, and for all to be barred.
func (w *ward) dispute(then func()) {
	if w.mix.members != 3 {
		w.edit(func(c *fleet.Cluster) { c.Spec.Members = 3 })
		w.mix.members = 3
		w.admit(func(w *ward) { w.dispute(then) })
		return
	}
	w.stop(w.third.disk)
	w.destroy(w.third.disk)
	w.diverge(w.leader)
	w.within(calmLimit, "a person is asked", func() bool { return w.ledger.record.Dispute != "" }, func() {
		unbarred := func(p *process) bool { return p.node != nil && p.votes() && !p.ruling.Bars() } // even if its gate has yet to open
		w.within(3*time.Second, "every voter is barred", func() bool { return !slices.ContainsFunc(w.processes, unbarred) }, func() {
			w.within(calmLimit, "it is at full size", func() bool {
				w.expect(!slices.ContainsFunc(w.processes, (*process).gateOpen), "a copy answers while the cluster grows")
				return w.ledger.record.Settled() && !w.has(w.third)
			}, then)
		})
	})
}

// saidOverwritten reports whether the dispute names this very volume as one that may be overwritten.
func (w *ward) saidOverwritten(p *process) bool {
	_, warning, _ := strings.Cut(w.ledger.record.Dispute, ";")
	return strings.Contains(warning, "overwritten") && slices.Contains(strings.Fields(warning), string(p.id.Volume))
}

func (w *ward) undergo(trial func(*ward)) {
	chosen := false
	w.every(nil, 20*ms, func() {
		for _, p := range filter(w.processes, (*process).gateOpen) {
			w.expect(chosen && !p.files.diverged, p.String()+" answers")
		}
		right := w.volume(w.follower.id.Volume)
		w.expect(right != nil && (!right.diverged || right.keptRight), "the only right copy is lost")
	})
	trial(w)
	w.after(nil, 2*aftermath, func() {
		w.expect(w.ledger.record.Dispute != "" && w.has(w.follower), "it was decided without a person")
		w.expect(w.ledger.record.Phase == fleet.Open && w.since("closed while Open") <= 1, "it is forced again and again")
		// No log may be left that could catch the right copy up. A person then saves the database that it kept.
		if w.follower.disk.diverged {
			w.count("right copy kept")
			w.expect(w.since("closed while Open") > 0 || w.mix.logLength == shortLog, "the right copy was overwritten, though a log could catch it up")
			w.expect(w.saidOverwritten(w.follower), "the right copy was overwritten unseen: "+w.ledger.record.Dispute)
			sends := func(p *process) bool { return p.disk == w.follower.disk && p.node != nil && p.ruling.Bars() }
			w.expect(slices.ContainsFunc(w.processes, sends), "a person can't save the right copy")
			w.done()
			return
		}
		w.expect(!w.ledger.record.Member(w.follower.id.Volume).Doubted, "a person can't choose the right copy")
		chosen = true
		w.edit(func(c *fleet.Cluster) {
			c.Condemn(w.leader.id.Volume, "a person asked")
			// If Raft has overwritten the leader, the copy that was made of it is a side of its own.
			for _, side := range c.Sides() {
				if copied := w.volume(side[0]); !w.leader.disk.diverged && copied != nil && copied.diverged {
					w.expect(w.saidOverwritten(w.leader), "the leader was overwritten unseen: "+w.ledger.record.Dispute)
					c.Condemn(side[0], "a person asked")
				}
			}
		})
		w.within(3*time.Second, "the right copy answers", func() bool { return slices.ContainsFunc(w.processes, (*process).gateOpen) }, func() {
			w.within(calmLimit, "it is whole", w.settled, w.done)
		})
	})
}

// With a long log, the new member replays it and is right. With a short one, it gets a snapshot.
const shortLog, longLog = 6, 10_000

func tryDispute(seed uint64, trace io.Writer, logLength fleet.Index, trial func(*ward)) Result {
	return play(seed, trace, func(w *world) {
		w.mix.zonal, w.mix.guarded, w.mix.logLength = false, true, logLength
		ill := &ward{world: w}
		ill.admit(func(*ward) {
			ill.dispute(func() { w.mix.logLength = longLog; ill.undergo(trial) })
		})
	})
}

func requireEnded(t *testing.T, seed uint64, result Result) {
	t.Helper()
	require.Nil(t, result.Breach, "seed %d: %v", seed, result.Breach)
	require.Equal(t, 1, result.Counts["ended healed"], "seed %d", seed)
}

func TestNoCopyAnswersWhileAPersonIsAwaited(t *testing.T) {
	for joins, logLength := range map[string]fleet.Index{"a snapshot": shortLog, "the log": longLog} {
		for name, trial := range trials {
			t.Run(name+" after a join by "+joins, func(t *testing.T) {
				if *seed != 0 {
					requireEnded(t, *seed, tryDispute(*seed, os.Stdout, logLength, trial))
					return
				}
				t.Parallel()
				for s := *first; s < *first+*healSeeds; s++ {
					requireEnded(t, s, tryDispute(s, nil, logLength, trial))
				}
			})
		}
	}
}

// A recovery does this to the right copy in few runs, so here the others' logs leave it behind on purpose.
func TestTheRightCopyOutlastsASnapshot(t *testing.T) {
	leftBehind := func(w *ward) {
		w.mix.logLength = shortLog
		trials["the right copy is long out of reach"](w)
	}
	if *seed != 0 {
		requireEnded(t, *seed, tryDispute(*seed, os.Stdout, shortLog, leftBehind))
		return
	}
	t.Parallel()
	overwritten := 0
	for s := *first; s < *first+*healSeeds; s++ {
		result := tryDispute(s, nil, shortLog, leftBehind)
		requireEnded(t, s, result)
		overwritten += result.Counts["right copy kept"]
	}
	require.Positive(t, overwritten)
}

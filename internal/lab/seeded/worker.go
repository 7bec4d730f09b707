package seeded

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

const (
	// lingerFor is the longest that a turn is waited for in a storm.
	lingerFor = 400 * ms
	// noLedgerFor is how long a call to the ledger takes to fail.
	noLedgerFor = 100 * ms
)

var (
	errNoLedger = errors.New("the ledger did not take it")
	errNoStore  = errors.New("the backup store is down")
)

// worker drives one reconciler. It performs the effects on the simulated world, and decides nothing.
type worker struct {
	*reconcile.Reconciler
	w *world
	o *operator
	// armed is when the next Tick comes, or zero.
	armed time.Duration
	// open has the calls over the network that have yet to end.
	open     map[reconcile.CallID]bool
	silences []reconcile.AwaitSilence
	said     string
	finished bool
	onlooker
}

func (o *operator) startWorker() {
	o.w.count("workers")
	if c := o.Cached(); c.Phase != fleet.Open && c.Opened != 0 {
		o.w.count("recovery taken over")
	}
	o.worker = o.newWorker()
	o.worker.step(reconcile.Start{})
}

func (o *operator) newWorker() *worker {
	return &worker{Reconciler: reconcile.New(o, plan.Next), w: o.w, o: o, open: map[reconcile.CallID]bool{}, onlooker: newOnlooker()}
}

func (k *worker) step(event reconcile.Event) {
	if k.finished {
		return
	}
	for _, effect := range k.Step(k.o.time(), event) {
		if !k.callMachine(effect) && !k.callStore(effect) && !k.share(effect) && !k.note(effect) {
			panic(fmt.Sprintf("the simulation can't perform a %T", effect))
		}
	}
	due, wanted := k.Due()
	wait := max(0, due.Sub(k.o.time()))
	at := k.w.now + wait
	if !wanted || k.armed != 0 && k.armed <= at {
		return
	}
	k.armed = at
	k.w.after(k.o.actor, wait, func() {
		if k.armed == at {
			k.armed = 0
			k.step(reconcile.Tick{})
		}
	})
}

// later makes an answer after a while, and gives it at once. The operator may be paused or die in between.
func (k *worker) later(d time.Duration, answer func() reconcile.Event) {
	k.w.after(k.o.actor, d, func() { k.step(answer()) })
}

// inLedger makes a call to the ledger.
func inLedger[T any](k *worker, c reconcile.Call[T], serve func() (_ T, ok bool)) {
	k.w.after(k.o.actor, k.w.latency(), func() {
		var value T
		ok := k.o.hasLedger()
		if ok {
			value, ok = serve()
		}
		if ok {
			k.later(0, func() reconcile.Event { return c.Answer(value, nil) })
		} else {
			k.later(noLedgerFor, func() reconcile.Event { return c.Answer(value, errNoLedger) })
		}
	})
}

// callStore performs the calls to the ledger, the other operators and the backup store.
func (k *worker) callStore(effect reconcile.Effect) bool {
	switch w, o := k.w, k.o; e := effect.(type) {
	case reconcile.ReadRecord:
		k.lookBegins()
		inLedger(k, e.Call, func() (*reconcile.Record, bool) { return o.Cached(), true })
	case reconcile.ReadFloors:
		inLedger(k, e.Call, func() (fleet.Floors, bool) { return maps.Clone(w.ledger.floors), true })
	case reconcile.WasDeleted:
		inLedger(k, e.Call, func() (deleted, ok bool) { return false, true })
	case reconcile.FindDeleted:
		inLedger(k, e.Call, func() (fleet.ClusterUID, bool) { return "", true })
	case reconcile.Write:
		p := k.pass
		inLedger(k, e.Call, func() (*reconcile.Record, bool) { return k.write(p, e.Next) })
	case reconcile.Forget:
		inLedger(k, e.Call, func() (reconcile.None, bool) {
			w.forget(int(e.Record.Version))
			return reconcile.None{}, true
		})
	case reconcile.AskOperators:
		k.later(w.latency(), func() reconcile.Event {
			for _, other := range w.operators {
				if other != o && !w.mix.aloof && w.answers(o.host, other.actor) {
					o.floors.Merge(other.floors)
				}
			}
			return e.Answer(reconcile.None{}, nil)
		})
	case reconcile.TellStore:
		k.pass.heldUp = w.storeTakes
		if w.storeTakes > 0 {
			w.reached("held up", nil, o)
		}
		k.later(w.latency()+w.storeTakes, func() reconcile.Event { return e.Answer(reconcile.None{}, w.tellStore(e)) })
	case reconcile.FindBackup:
		k.later(0, func() reconcile.Event { return e.Answer(w.newestBackup(e.Cluster.UID), nil) })
	case reconcile.FindArchive:
		k.later(0, func() reconcile.Event {
			if e.Cluster.UID != uid {
				return e.Answer(nil, nil)
			} else if w.storeDown > 0 {
				return e.Answer(nil, fleet.Refuse(fleet.OutOfReach, "the store is down"))
			}
			return e.Answer(w.furthest(), nil)
		})
	default:
		return false
	}
	return true
}

// write reports whether the operator hears that the record was stored. In chaos it may have been all the same.
func (k *worker) write(p *pass, next *reconcile.Record) (*reconcile.Record, bool) {
	w, version := k.w, int(next.Version)
	if !w.holdsFloorFor(version, next.Cluster) || !w.swap(version, next.Cluster, string(k.o.id)) {
		return nil, false
	}
	if c := p.decision.Found; c != nil {
		w.count("heir's certificate found in a log")
		w.ledger.certifyLate(*c)
	}
	if c := p.decision.Certificate; c != nil {
		w.ledger.certify(*c)
	}
	w.judged(k.o, p, *p.decision)
	w.reached("recorded", nil, k.o)
	if w.net.chaotic > 0 && w.chance(0.1) {
		w.count("ledger's answer lost")
		return nil, false
	}
	return k.o.Cached(), true
}

func (w *world) newestBackup(of fleet.ClusterUID) *fleet.Backup {
	if w.backup == nil || of != uid {
		return nil
	}
	return &w.backup.Backup
}

// share performs the effects on what an operator's clusters have in common.
func (k *worker) share(effect reconcile.Effect) bool {
	switch w, o := k.w, k.o; e := effect.(type) {
	case reconcile.AwaitTurn:
		var wait time.Duration
		if w.mix.stormy {
			wait = w.between(0, lingerFor)
		}
		k.later(wait, func() reconcile.Event { return e.Answer(reconcile.None{}, nil) })
	case reconcile.Release, reconcile.Yield, reconcile.HoldWhileCopying, reconcile.BackOff, reconcile.Recount: // there is no other cluster
	case reconcile.AwaitSilence:
		k.silences = append(k.silences, e)
	case reconcile.Unanswered:
		o.judge.Unanswered(e.Machine, o.time())
	case reconcile.RaiseFloors:
		o.floors.Merge(e.Floors)
	case reconcile.Hurry:
		o.lastHurry = o.time()
	default:
		return false
	}
	return true
}

func (k *worker) noteSilences() {
	k.silences = slices.DeleteFunc(k.silences, func(e reconcile.AwaitSilence) bool {
		silent := k.o.machines[e.Machine].Silent
		if silent {
			k.later(0, func() reconcile.Event { return e.Answer(reconcile.None{}, nil) })
		}
		return silent
	})
}

// note takes the reconciler's word of what has happened.
func (k *worker) note(effect reconcile.Effect) bool {
	switch w, o := k.w, k.o; e := effect.(type) {
	case reconcile.Decided:
		if w.trace != nil && e.Decision.Conclusion != k.said {
			k.said = e.Decision.Conclusion
			w.log("%s: %s %v", o.id, k.said, e.Decision.Problems)
		}
		k.decided(e)
	case reconcile.Passed:
		if e.Acted && k.pass.Finding == nil {
			k.showPerson()
		}
	case reconcile.StepEnded:
		if e.Err != nil {
			w.log("%s: %v: %v", o.id, e.Step, e.Err)
		}
	case reconcile.Recorded:
		k.pass.Cluster = e.After.Cluster
	case reconcile.Finished:
		if k.finished = true; o.worker == k {
			o.worker = nil
		}
	default:
		return false
	}
	return true
}

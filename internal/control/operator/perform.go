package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
)

type none = reconcile.None

// perform begins an effect, and waits for nothing.
func (w *worker) perform(ctx context.Context, effect reconcile.Effect) {
	if !w.callMachine(ctx, effect) && !w.callStore(ctx, effect) && !w.share(ctx, effect) && !w.note(ctx, effect) {
		panic(fmt.Sprintf("the operator can't perform a %T", effect))
	}
}

// callMachine performs the calls to agents, members and the scheduler.
func (w *worker) callMachine(ctx context.Context, effect reconcile.Effect) bool {
	switch o := w.o; e := effect.(type) {
	case reconcile.AskAgent:
		start(ctx, w, e.Call, func(ctx context.Context) (reconcile.AgentWord, error) { return w.askAgent(ctx, e) })
	case reconcile.AskMember:
		start(ctx, w, e.Call, func(ctx context.Context) (*message.MemberState, error) { return w.askMember(ctx, e) })
	case reconcile.AskPromise:
		start(ctx, w, e.Call, func(ctx context.Context) (fleet.Promise, error) {
			return api.LastPromise.Call(ctx, o.Agents, o.hints.machine(e.Machine).Agent, e.Identity)
		})
	case reconcile.ClearForDeletion:
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) { return none{}, o.clearForDeletion(ctx, e) })
	case reconcile.RelayTail:
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) {
			return none{}, o.relayTail(ctx, e, func() { w.tell(reconcile.Progress{Of: e.ID}) })
		})
	case reconcile.Command:
		start(ctx, w, e.Call, func(ctx context.Context) (reconcile.Reply, error) { return o.execute(ctx, &e.Step, e.Record) })
	case reconcile.Schedule:
		begun := w.claims[e.Turn].end
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) {
			_, err := o.inventory.call(ctx, e.Request, begun)
			return none{}, err
		})
	case reconcile.Cancel:
		w.cancel(e.Call)
	default:
		return false
	}
	return true
}

// callStore performs the calls to the ledger, the other operators and the backup store.
func (w *worker) callStore(ctx context.Context, effect reconcile.Effect) bool {
	switch o := w.o; e := effect.(type) {
	case reconcile.ReadRecord:
		e.Limit = ledgerTimeout
		start(ctx, w, e.Call, func(ctx context.Context) (*reconcile.Record, error) {
			r, err := o.store.Fresh(ctx, w.name)
			return fromLedger(&r), err
		})
	case reconcile.ReadFloors:
		e.Limit = ledgerTimeout
		start(ctx, w, e.Call, func(ctx context.Context) (fleet.Floors, error) { return o.store.Floors(ctx, e.UID) })
	case reconcile.AskOperators:
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) {
			o.peers.fetchFloors(ctx, e.UID)
			return none{}, nil
		})
	case reconcile.FindDeleted:
		start(ctx, w, e.Call, func(ctx context.Context) (fleet.ClusterUID, error) { return o.findDeleted(ctx, e.Log) })
	case reconcile.WasDeleted:
		start(ctx, w, e.Call, func(ctx context.Context) (bool, error) { return o.wasDeleted(ctx, e.Identity), nil })
	case reconcile.Write:
		if e.Certificate != nil && e.Next.Origin.Hot {
			o.forewarnKeepers(ctx, &e.Next.Cluster)
		}
		e.Limit = ledgerTimeout
		start(ctx, w, e.Call, func(ctx context.Context) (*reconcile.Record, error) {
			r, err := o.store.PutWithFound(ctx, toLedger(e.Next), e.Certificate, e.Found)
			return fromLedger(&r), err
		})
	case reconcile.Forget:
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) { return none{}, o.endDeletion(ctx, toLedger(e.Record)) })
	case reconcile.TellStore:
		start(ctx, w, e.Call, func(ctx context.Context) (none, error) {
			err := o.tellStore(ctx, e)
			if err != nil && !e.Again {
				w.log.Warn("the cluster waits for the backup store", "error", err)
			}
			return none{}, err
		})
	case reconcile.FindBackup:
		start(ctx, w, e.Call, func(ctx context.Context) (*fleet.Backup, error) { return w.newestBackup(ctx, *e.Cluster), nil })
	case reconcile.FindArchive:
		yield := w.claims[e.Turn].yield
		start(ctx, w, e.Call, func(ctx context.Context) (*fleet.Archive, error) { return w.archive(ctx, *e.Cluster, yield) })
	default:
		return false
	}
	return true
}

// share performs the effects on what the operator's clusters have in common.
func (w *worker) share(ctx context.Context, effect reconcile.Effect) bool {
	switch o := w.o; e := effect.(type) {
	case reconcile.AwaitTurn:
		w.claims[e.ID] = o.claim(e.Resource, e.Request, func() { w.inbox.put(letter{e.ID, e.Answer(none{}, nil)}) })
	case reconcile.Release:
		w.claims[e.Turn].end()
		delete(w.claims, e.Turn)
	case reconcile.Yield:
		w.claims[e.Turn].yield()
	case reconcile.HoldWhileCopying:
		go o.holdWhileCopying(context.WithoutCancel(ctx), e, w.claims[e.Turn].end)
		delete(w.claims, e.Turn)
	case reconcile.BackOff:
		o.queues.backOff(e.Resource, e.Pause)
	case reconcile.AwaitSilence:
		stop := context.AfterFunc(o.hints.whileHeard(e.Machine), func() { w.inbox.put(letter{e.ID, e.Answer(none{}, nil)}) })
		w.calls[e.ID] = func() { stop() }
	case reconcile.Unanswered:
		o.hints.noteUnanswered(e.Machine)
	case reconcile.RaiseFloors:
		o.hints.mergeFloors(e.UID, e.Floors)
	case reconcile.Hurry:
		o.crew.turns.noteHurry()
	case reconcile.Recount:
		o.crew.turns.counts[e.From].Add(-1)
		o.crew.turns.counts[e.To].Add(1)
	default:
		return false
	}
	return true
}

// note takes the reconciler's word of what has happened.
func (w *worker) note(ctx context.Context, effect reconcile.Effect) bool {
	switch e := effect.(type) {
	case reconcile.Decided:
		if e.Decision.Conclusion != w.conclusion && e.Decision.Conclusion != "" {
			w.log.Info(e.Decision.Conclusion, "generation", e.Seen.Cluster.Generation, "verdict", e.Decision.Verdict)
		}
		w.conclusion = e.Decision.Conclusion
		if e.Looked {
			w.looks++
		}
		if e.Decision.Certificate != nil && e.Seen.Cluster.Will.At(fleet.WillInEffect) {
			w.rejoinAwaited = slices.ContainsFunc(e.Decision.Steps, func(s plan.Step) bool { return len(s.Then) > 0 && !s.Unawaited })
		}
		if cmp.Or(e.Decision.Record, &e.Seen.Cluster).Phase == fleet.Open {
			w.recovered() // or it can't be recovered hot
			if e.Seen.Cluster.Phase == fleet.Open && w.stages == nil && !cmp.Or(e.Decision.Record, &e.Seen.Cluster).Will.Unsettled() {
				w.countGate(false) // no gate is about to open
			}
		}
	case reconcile.Recorded:
		w.recorded(ctx, e.Before, e.After)
		w.noteStage(&e.Before.Cluster, &e.After.Cluster, e.At)
	case reconcile.StepEnded:
		w.stepEnded(ctx, e)
	case reconcile.Passed:
		if e.Err != nil {
			w.log.Debug("the pass failed", "error", e.Err)
		}
	case reconcile.Observed:
	case reconcile.Finished:
		w.finished = true
	default:
		return false
	}
	return true
}

// recorded drops what is known of volumes that have left the record. It logs why a member is
// replaced, which the record forgets once that is done.
func (w *worker) recorded(ctx context.Context, before, after *reconcile.Record) {
	for _, m := range after.Members {
		if was := before.Member(m.Volume); m.Evict != nil && was != nil && (was.Evict == nil || *was.Evict != *m.Evict) {
			w.log.Warn("a member is to be replaced", "volume", m.Volume, "why", m.Evict.Why)
		}
	}
	for _, r := range before.Retired {
		if !after.HasRetired(r.Volume) {
			w.o.inventory.forget(r.Volume)
		}
	}
	if after.Will.At(fleet.WillMade) && (!before.Will.At(fleet.WillMade) || !slices.Equal(before.Will.Mirrors, after.Will.Mirrors)) {
		go w.o.showWill(ctx, &after.Cluster)
		go w.o.nameHeir(ctx, &after.Cluster)
	}
	w.o.archiveUpToMirrors(before.Cluster, after.Cluster)
	if after.Opened != before.Opened {
		w.o.hints.pruneFloors(after.Cluster)
		go w.o.copyOpened(ctx, before.Cluster, toLedger(after))
	}
}

func (w *worker) stepEnded(ctx context.Context, e reconcile.StepEnded) {
	if e.Err != nil {
		w.log.Warn("failed", "step", e.Step.String(), "took", e.Took, "error", e.Err)
		return
	}
	if e.Step.Word != nil {
		if first := w.o.heralds.outcome(&e.Record.Cluster); first != nil { // the heir had the word before this reconciler sent it
			w.noteWord(&e.Record.Cluster, first.sent, first.answered, first.reply.Ends)
		}
		w.noteWord(&e.Record.Cluster, time.Now().Add(-e.Took), time.Now(), nil)
	}
	if e.Step.Renew {
		if !w.rejoinAwaited || e.Step.Volume != e.Record.Origin.Source { // the rejoins that nobody waits for go after that one
			w.countGate(false)
		}
		w.endStages(ctx, &e.Record.Cluster)
	}
	w.log.Info("done", "step", e.Step.String(), "class", e.Step.Class, "waited", e.Waited, "took", e.Took)
}

func fromLedger(r *ledger.Record) *reconcile.Record {
	return (*reconcile.Record)(r)
}

func toLedger(r *reconcile.Record) ledger.Record {
	return ledger.Record(*r)
}

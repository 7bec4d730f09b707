package operator

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// copyHold is the longest that one full copy keeps its machine's slot.
const copyHold = 5 * time.Minute

// execute makes a step's own call.
func (o *Operator) execute(ctx context.Context, s *plan.Step, r *reconcile.Record) (found reconcile.Reply, err error) {
	agent, member := o.hints.machine(s.Machine).Agent, s.Member.Control
	switch {
	case s.Testify != nil:
		found.Testimony, err = pointer(api.Testify.Call(ctx, o.Agents, agent, *s.Testify))
	case s.TestifyMirror != nil:
		found.Mirror, err = pointer(api.TestifyMirror.Call(ctx, o.Agents, agent, *s.TestifyMirror))
		if err == nil && s.EndingOf != 0 {
			found.Mirror.Ending, err = o.endingOf(ctx, r.Cluster, s.EndingOf)
		}
	case s.Standby != nil:
		found.Mirror, err = pointer(api.MakeStandby.Call(ctx, o.Agents, agent, *s.Standby))
	case s.Word != nil:
		found.Heir, err = pointer(api.TellHeir.Call(ctx, o.Agents, agent, *s.Word))
	case s.DeleteMirror != "":
		_, err = api.DeleteMirror.Call(ctx, o.Agents, agent, s.DeleteMirror)
	case s.NoteMirrors != nil:
		found.Member, err = api.NoteMirrors.Call(ctx, o.Agents, agent, *s.NoteMirrors)
	case s.Carry != nil:
		found.Member, err = pointer(api.Carry.Call(ctx, o.Agents, agent, *s.Carry))
	case s.Rewrite != nil:
		_, err = api.Rewrite.Call(ctx, o.Agents, agent, *s.Rewrite)
	case s.Run != nil:
		_, err = api.Run.Call(ctx, o.Agents, agent, *s.Run)
	case s.Restart != nil:
		_, err = api.Restart.Call(ctx, o.Agents, agent, *s.Restart)
	case s.Stop != nil:
		_, err = api.Stop.Call(ctx, o.Agents, agent, *s.Stop)
	case s.Feed != nil:
		_, err = api.Feed.Call(ctx, o.Agents, agent, *s.Feed)
	case s.Fill != nil:
		_, err = api.Fill.Call(ctx, o.Members, member, *s.Fill)
	case s.RaiseAlarm != nil:
		_, err = api.RaiseAlarm.Call(ctx, o.Members, member, *s.RaiseAlarm)
	case s.Defragment != nil:
		_, err = api.Defragment.Call(ctx, o.Members, member, *s.Defragment)
	case s.Admit != nil:
		_, err = api.Admit.Call(ctx, o.Members, member, *s.Admit)
	case s.StoreLastWrites != nil:
		err = o.storeLastWrites(ctx, r.Cluster, agent, *s.StoreLastWrites)
	case s.ClearAlarm != nil:
		_, err = api.ClearAlarm.Call(ctx, o.Members, member, *s.ClearAlarm)
	case s.Renew:
		err = o.openGate(ctx, toLedger(r), s.Volume, agent)
	case s.Propose != nil:
		_, err = api.Propose.Call(ctx, o.Members, member, *s.Propose)
	case s.HandOver != nil:
		_, err = api.HandOver.Call(ctx, o.Members, member, *s.HandOver)
	case s.Compare != nil:
		found.Comparison, err = o.hashes(ctx, r.Cluster, *s.Compare)
	case s.CompareOld != nil:
		found.Likeness, err = pointer(o.compareOld(ctx, r.Cluster, agent, *s.CompareOld))
	}
	return found, err
}

func pointer[T any](value T, err error) (*T, error) { return &value, err }

func (w *worker) askAgent(ctx context.Context, e reconcile.AskAgent) (reconcile.AgentWord, error) {
	both, err := api.LookBoth.Call(ctx, w.o.Agents, w.o.hints.machine(e.Machine).Agent, e.Identity)
	if err == nil && both.Identity.Volume == e.Identity.Volume { // the machine speaks for no other
		w.o.store.Observe(both.Identity)
	}
	return reconcile.AgentWord{Volume: &both.VolumeState, Member: both.Member}, w.markCertificate(e.Identity.Volume, err)
}

func (w *worker) askMember(ctx context.Context, e reconcile.AskMember) (*message.MemberState, error) {
	state, err := api.LookMember.Call(ctx, w.o.Members, e.Address.Control, api.LookRequest{Identity: e.Identity, Prove: e.Prove})
	return &state, w.markCertificate(e.Identity.Volume, err)
}

func (w *worker) markCertificate(v fleet.VolumeID, err error) error {
	if !rpc.BadCertificate(err) {
		return err
	}
	w.log.Error("a certificate was refused", "volume", v, "machine", w.o.inventory.volume(v).Machine, "error", err)
	return reconcile.BadCertificate{Cause: err}
}

// untilSilent gives up on a call when its machine falls silent, since the call would hang.
func (o *Operator) untilSilent(ctx context.Context, machine fleet.MachineID) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	if o.hints.machine(machine).Silent {
		return ctx, cancel
	}
	stop := context.AfterFunc(o.hints.whileHeard(machine), cancel)
	return ctx, func() { stop(); cancel() }
}

// holdWhileCopying keeps a machine's slot until the new learner has received the data.
func (o *Operator) holdWhileCopying(ctx context.Context, learner reconcile.HoldWhileCopying, release func()) {
	defer release()
	ctx, cancel := context.WithTimeout(ctx, copyHold)
	defer cancel()
	every(ctx, reconcile.CatchUpEvery, func() {
		state, err := ask(ctx, commandTimeout, api.LookMember, o.Members, learner.Address.Control, api.LookRequest{Identity: learner.Identity})
		if err != nil || state.Applied > 0 {
			cancel()
		}
	})
}

package operator

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// What one operator may have under way at once.
const (
	bootsPerMachine  = 4
	copiesPerMachine = 2
	restoresAtOnce   = 5
	comparesAtOnce   = 2
	// attachesAtOnce bounds the new mirrors that are being aligned. Each call ends when one is, or after api.AlignWait.
	attachesAtOnce = 16
)

// restoring is the resource of the rewrites that read the backup store.
const restoring = "restore"

// How long each kind of step may take.
const (
	scheduleTimeout = time.Minute
	testifyTimeout  = 30 * time.Second
	longTimeout     = 30 * time.Minute // restores, boots and hashes grow with the data
	commandTimeout  = 5 * time.Second
	// A tail is relayed in relayTimeout, and its source takes it and commits in carryTimeout.
	relayTimeout, carryTimeout = time.Minute, 20 * time.Second
	// copyHold is the longest that one full copy keeps its machine's slot.
	copyHold = 5 * time.Minute
	// retryAfter is the pause that a full queue of the scheduler's asks for.
	retryAfter = time.Second
)

// result is what a worker's own steps have shown of a volume.
type result struct {
	testimony     *fleet.Testimony
	testifiedAt   time.Time
	testifiedIn   fleet.Generation
	thorough      bool
	rewriteFailed *fleet.Refusal
	rewroteFor    fleet.Identity
	startFailed   *fleet.Refusal
	startedAs     fleet.Identity
	likeness      *plan.Likeness
	comparedIn    fleet.Generation
	deleteRefused *fleet.Refusal
	// promised is the highest promise that its member was heard to have made, and left is the last machine that it moved from.
	promised message.Promised
	left     fleet.MachineID
}

func resourceOf(s plan.Step, c fleet.Cluster) resource {
	switch {
	case s.Schedule == scheduling.Delete:
		return resource{name: string(scheduling.Detach)} // it is one, to the scheduler's limits
	case s.Schedule != "":
		return resource{name: string(s.Schedule)}
	case s.Run != nil:
		return resource{name: "boot", machine: s.Machine, limit: bootsPerMachine}
	case s.Rewrite != nil && s.Rewrite.Kind == fleet.AsSource && s.Rewrite.Origin.Backup != nil:
		return resource{name: restoring, limit: restoresAtOnce}
	case s.NoteMirrors != nil && s.Class != admission.Down:
		return resource{name: "mirror", limit: attachesAtOnce}
	case s.Compare != nil, s.CompareOld != nil:
		return resource{name: "compare", limit: comparesAtOnce}
	}
	if m := copyTarget(s, c); m != nil {
		return resource{name: "copy", machine: m.Machine, limit: copiesPerMachine}
	}
	return resource{name: "call", limit: math.MaxInt}
}

// copyTarget returns the member that a step sets off a full copy to, or nil.
func copyTarget(s plan.Step, c fleet.Cluster) *fleet.Member {
	if s.Propose == nil || s.Propose.Proposal.Kind != fleet.AddLearner {
		return nil
	}
	for _, m := range c.Members {
		if m.ID == s.Propose.Proposal.Member && m.Former == 0 {
			return &m
		}
	}
	return nil
}

// execute makes a step's call, and calls release when the step no longer needs its resource. said
// is set if the reply tells the step's whole effect.
func (w *worker) execute(ctx context.Context, c fleet.Cluster, s plan.Step, release func()) (said reply, err error) {
	held := false
	defer func() {
		if !held {
			release()
		}
	}()
	if s.Schedule != "" {
		if err := w.clearForDeletion(ctx, s); err != nil {
			return nil, err
		}
		return nil, w.schedule(ctx, s, release)
	}
	o := w.o
	agent, member := o.hints.machine(s.Machine).Agent, s.Member.Control
	ctx, stop := o.untilSilent(ctx, s.Machine)
	defer stop()
	switch {
	case s.Testify != nil:
		var t fleet.Testimony
		request := *s.Testify
		request.Promised = w.promised(ctx, c, s.Volume, s.Machine)
		if t, err = insist(ctx, s, testifyTimeout, api.Testify, o.Agents, agent, request); err == nil {
			w.keep(s.Volume, func(r *result) {
				r.testimony, r.testifiedAt, r.testifiedIn, r.thorough = &t, time.Now(), c.Generation, s.Testify.Thorough
			})
			said = testified(t)
		}
	case s.TestifyMirror != nil:
		var t fleet.MirrorTestimony
		if t, err = insist(ctx, s, testifyTimeout, api.TestifyMirror, o.Agents, agent, *s.TestifyMirror); err == nil {
			w.hearMirror(c.Generation, t)
			said = func(*plan.Observation) {}
		}
	case s.DeleteMirror != "":
		if _, err = ask(ctx, commandTimeout, api.DeleteMirror, o.Agents, agent, s.DeleteMirror); err == nil {
			w.hearMirror(c.Generation, fleet.MirrorTestimony{ID: s.DeleteMirror, Machine: s.Machine, Fault: fleet.Refuse(fleet.Empty, "it was deleted")})
		}
	case s.NoteMirrors != nil:
		var state *message.MemberState
		if state, err = insist(ctx, s, commandTimeout, api.NoteMirrors, o.Agents, agent, *s.NoteMirrors); state != nil {
			said = runsAs(s.NoteMirrors.Identity, s.NoteMirrors.Notes, *state)
		}
	case s.Carry != nil:
		var state message.MemberState
		if err = o.relayTail(ctx, agent, s.Carry.To, s.Carry.Origin.Tail); err == nil {
			state, err = insist(ctx, s, carryTimeout, api.Carry, o.Agents, agent, *s.Carry)
		}
		w.keepFailure(s.Carry.To, err)
		said = runsAs(s.Carry.To, s.Carry.Mirrors, state)
	case s.Rewrite != nil:
		request := *s.Rewrite
		if request.Kind == fleet.AsSource {
			err = o.relayTail(ctx, agent, request.To, request.Origin.Tail)
		}
		if err == nil {
			_, err = ask(ctx, longTimeout, api.Rewrite, o.Agents, agent, request)
		}
		w.keepFailure(s.Rewrite.To, err)
	case s.Run != nil:
		permit := *s.Run
		permit.Promised = w.promised(ctx, c, s.Volume, s.Machine)
		_, err = ask(ctx, longTimeout, api.Run, o.Agents, agent, permit)
		if !errors.Is(err, context.Canceled) {
			w.keep(s.Volume, func(r *result) { r.startFailed, r.startedAs = asRefusal(err), s.Run.Identity })
		}
		w.mutes.forget(member)
	case s.Restart != nil:
		_, err = ask(ctx, commandTimeout, api.Restart, o.Agents, agent, *s.Restart)
	case s.RaiseAlarm != nil:
		_, err = ask(ctx, commandTimeout, api.RaiseAlarm, o.Members, member, *s.RaiseAlarm)
	case s.Defragment != nil:
		_, err = ask(ctx, longTimeout, api.Defragment, o.Members, member, *s.Defragment)
	case s.ClearAlarm != nil:
		_, err = ask(ctx, commandTimeout, api.ClearAlarm, o.Members, member, *s.ClearAlarm)
	case s.Renew:
		err = w.openGate(ctx, s, agent)
		if err != nil && s.Class == admission.Down {
			w.shut.Store(true)
		} else if err == nil {
			w.logStages(c)
		}
	case s.Propose != nil:
		_, err = ask(ctx, commandTimeout, api.Propose, o.Members, member, *s.Propose)
		if m := copyTarget(s, c); err == nil && m != nil {
			held = true
			go w.holdWhileCopying(context.WithoutCancel(ctx), c, *m, release)
		}
	case s.HandOver != nil:
		_, err = ask(ctx, commandTimeout, api.HandOver, o.Members, member, *s.HandOver)
	case s.Compare != nil:
		err = w.compare(ctx, c, *s.Compare)
	case s.CompareOld != nil:
		err = w.compareOld(ctx, c, agent, *s.CompareOld)
	}
	return said, err
}

// keepFailure notes how an attempt to make a volume into a member ended, unless it was given up.
func (w *worker) keepFailure(to fleet.Identity, err error) {
	if !errors.Is(err, context.Canceled) {
		w.keep(to.Volume, func(r *result) { r.rewriteFailed, r.rewroteFor = asRefusal(err), to })
	}
}

func (w *worker) keep(v fleet.VolumeID, change func(*result)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.results[v]
	change(&r)
	w.results[v] = r
}

func asRefusal(err error) *fleet.Refusal {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok || err == nil {
		return refusal
	}
	return fleet.Refuse(fleet.Unchecked, "%v", err)
}

// untilSilent gives up on a call when its machine falls silent, since the call would hang and keep
// its lane. A member that lives without its agent is still asked.
func (o *Operator) untilSilent(ctx context.Context, machine fleet.MachineID) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	if o.hints.machine(machine).Silent {
		return ctx, cancel
	}
	stop := context.AfterFunc(o.hints.whileHeard(machine), cancel)
	return ctx, func() { stop(); cancel() }
}

// schedule makes a scheduler call that may have waited long. The newest hints can veto it.
func (w *worker) schedule(ctx context.Context, s plan.Step, begun func()) error {
	silent := w.o.hints.machine(s.Machine).Silent
	switch {
	case s.Schedule == scheduling.Detach && !silent && !s.Unused:
		return fleet.Refuse(fleet.Mismatch, "%s answers again", s.Machine)
	case (s.Schedule == scheduling.Attach || s.Schedule == scheduling.Start) && silent:
		return fleet.Refuse(fleet.Mismatch, "%s has fallen silent", s.Machine)
	}
	if s.Class == admission.Down { // in a large storm, nothing else may bring the look that hedges it
		defer time.AfterFunc(plan.SlowMove, func() { notify(w.signal) }).Stop()
	}
	_, err := within(ctx, scheduleTimeout, func(ctx context.Context) (scheduling.Volume, error) {
		return w.o.inventory.call(ctx, s.Call(), begun)
	})
	if fleet.ReasonOf(err) == fleet.Busy {
		w.o.queues.backOff(resourceOf(s, fleet.Cluster{}), retryAfter)
	}
	return err
}

// holdWhileCopying keeps a machine's slot until the new learner has received the data.
func (w *worker) holdWhileCopying(ctx context.Context, c fleet.Cluster, m fleet.Member, release func()) {
	defer release()
	ctx, cancel := context.WithTimeout(ctx, copyHold)
	defer cancel()
	every(ctx, catchUpEvery, func() {
		state, err := ask(ctx, commandTimeout, api.LookMember, w.o.Members, m.Address.Control, api.LookRequest{Identity: c.Identity(m)})
		if err != nil || state.Applied > 0 {
			cancel()
		}
	})
}

// compare has the voters hash their keys at one revision. A check that could not run shows nothing.
// A difference shuts the cluster, so it must be found twice.
func (w *worker) compare(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) error {
	defer w.o.crew.noteCompared(c.UID, time.Now())
	replies, err := w.hashes(ctx, c, request)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(replies, func(r message.HashReply) bool { return r != replies[0] }) {
		if again, err := w.hashes(ctx, c, request); err != nil {
			return err
		} else if !slices.Equal(again, replies) {
			return fleet.Refuse(fleet.Unchecked, "the hashes were %v, and then %v", replies, again)
		}
	}
	found := plan.Comparison{}
	for i, m := range request.Members {
		found[m.ID] = replies[i]
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.comparison = &found
	return nil
}

func (w *worker) hashes(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) ([]message.HashReply, error) {
	replies := make([]message.HashReply, len(request.Members))
	group, ctx := errgroup.WithContext(ctx)
	for i, m := range request.Members {
		group.Go(func() (err error) {
			replies[i], err = ask(ctx, longTimeout, api.Hash, w.o.Members, m.Address.Control, api.HashRequest{Identity: c.Identity(m), Revision: request.Revision})
			return err
		})
	}
	return replies, group.Wait()
}

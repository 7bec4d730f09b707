package operator

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/plan"
	"requorum/internal/rpc"
)

// What one operator may have under way at once.
const (
	bootsPerMachine  = 4
	copiesPerMachine = 2
	restoresAtOnce   = 5
	comparesAtOnce   = 2
)

// restoring is the resource of the rewrites that read the backup store.
const restoring = "restore"

// How long each kind of step may take.
const (
	scheduleTimeout = time.Minute
	testifyTimeout  = 30 * time.Second
	longTimeout     = 30 * time.Minute // restores, boots and hashes grow with the data
	commandTimeout  = 5 * time.Second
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
	rewroteFor    fleet.MemberID
}

func resourceOf(s plan.Step, c fleet.Cluster) resource {
	switch {
	case s.Schedule == orchestrator.Delete:
		return resource{name: string(orchestrator.Detach)} // it is one, to the scheduler's limits
	case s.Schedule != "":
		return resource{name: string(s.Schedule)}
	case s.Run != nil:
		return resource{name: "boot", machine: s.Machine, limit: bootsPerMachine}
	case s.Rewrite != nil && s.Rewrite.Kind == fleet.AsSource && s.Rewrite.Origin.Backup != nil:
		return resource{name: restoring, limit: restoresAtOnce}
	case s.Compare != nil:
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

// execute makes a step's call, and calls release when the step no longer needs its resource.
func (w *worker) execute(ctx context.Context, c fleet.Cluster, s plan.Step, release func()) (err error) {
	held := false
	defer func() {
		if !held {
			release()
		}
	}()
	if s.Schedule != "" {
		return w.schedule(ctx, s, release)
	}
	o := w.o
	agent, member := o.hints.machine(s.Machine).Agent, s.Member.Control
	ctx, stop := o.untilSilent(ctx, s.Machine)
	defer stop()
	switch {
	case s.Testify != nil:
		var t fleet.Testimony
		if t, err = ask(ctx, testifyTimeout, api.Testify, o.Agents, agent, *s.Testify); err == nil {
			w.keep(s.Volume, func(r *result) {
				r.testimony, r.testifiedAt, r.testifiedIn, r.thorough = &t, time.Now(), c.Generation, s.Testify.Thorough
			})
		}
	case s.Rewrite != nil:
		_, err = ask(ctx, longTimeout, api.Rewrite, o.Agents, agent, *s.Rewrite)
		if !errors.Is(err, context.Canceled) {
			w.keep(s.Volume, func(r *result) { r.rewriteFailed, r.rewroteFor = asRefusal(err), s.Rewrite.To.Member })
		}
	case s.Run != nil:
		_, err = ask(ctx, longTimeout, api.Run, o.Agents, agent, *s.Run)
		w.mutes.forget(member)
	case s.Restart != nil:
		_, err = ask(ctx, commandTimeout, api.Restart, o.Agents, agent, *s.Restart)
	case s.Rule != nil:
		_, err = ask(ctx, commandTimeout, api.Rule, o.Members, member, *s.Rule)
	case s.Renew:
		_, err = ask(ctx, commandTimeout, api.RenewNow, o.Agents, agent, rpc.None{})
		if err != nil && s.Class == admission.Down {
			w.shut.Store(true)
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
	}
	return err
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
	if !o.hints.machine(machine).Silent {
		go every(ctx, api.ReportEvery, func() {
			if o.hints.machine(machine).Silent {
				cancel()
			}
		})
	}
	return ctx, cancel
}

// schedule makes a scheduler call that may have waited long. The newest hints can veto it.
func (w *worker) schedule(ctx context.Context, s plan.Step, begun func()) error {
	silent := w.o.hints.machine(s.Machine).Silent
	switch {
	case s.Schedule == orchestrator.Detach && !silent:
		return fleet.Refuse(fleet.Mismatch, "%s answers again", s.Machine)
	case (s.Schedule == orchestrator.Attach || s.Schedule == orchestrator.Start) && silent:
		return fleet.Refuse(fleet.Mismatch, "%s has fallen silent", s.Machine)
	}
	if s.Class == admission.Down { // in a large storm, nothing else may bring the look that hedges it
		defer time.AfterFunc(plan.SlowMove, func() { notify(w.signal) }).Stop()
	}
	_, err := within(ctx, scheduleTimeout, func(ctx context.Context) (orchestrator.Volume, error) {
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
// A difference costs a member its place, so it must be found twice.
func (w *worker) compare(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) error {
	defer w.o.crew.noteCompared(c.UID, time.Now())
	replies, err := w.hashes(ctx, c, request)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(replies, func(r api.HashReply) bool { return !r.Agrees(replies[0]) }) {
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

func (w *worker) hashes(ctx context.Context, c fleet.Cluster, request plan.CompareRequest) ([]api.HashReply, error) {
	replies := make([]api.HashReply, len(request.Members))
	group, ctx := errgroup.WithContext(ctx)
	for i, m := range request.Members {
		group.Go(func() (err error) {
			replies[i], err = ask(ctx, longTimeout, api.Hash, w.o.Members, m.Address.Control, api.HashRequest{Identity: c.Identity(m), Revision: request.Revision})
			return err
		})
	}
	return replies, group.Wait()
}

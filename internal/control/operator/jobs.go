package operator

import (
	"context"
	"errors"
	"math"
	"reflect"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

const (
	schedulerLane = "scheduler"
	// A step that fails is tried again after firstRetry, then twice as long, up to lastRetry.
	firstRetry, lastRetry = 20 * time.Millisecond, 2 * time.Second
	// A start or rewrite that shows no effect for firstPatience is sent again, then after twice as long.
	firstPatience = 10 * time.Second
)

// lane holds one job at a time: a volume's scheduler call, or its step of one other kind.
type lane struct {
	kind   string
	volume fleet.VolumeID
	mirror fleet.MirrorID
}

func laneOf(s plan.Step) lane {
	if s.Schedule != "" {
		return lane{kind: schedulerLane, volume: s.Volume}
	}
	return lane{s.Kind(), s.Volume, s.Mirror()}
}

type jobState int

const (
	queued jobState = iota
	running
	// finished: the look in progress may be older than its effect, so its lane stays taken.
	finished
	// reaped: the lane is free again, and remembers how long to wait if the step is wanted again.
	reaped
)

// job is a step that has been asked for.
type job struct {
	step   plan.Step
	ticket *ticket
	state  jobState
	retry  time.Duration
	// notBefore is when the same step may be tried again.
	notBefore      time.Time
	began          time.Time
	took, patience time.Duration
	// abandon stops the wait for the reply.
	abandon context.CancelFunc
}

// forlorn reports whether to stop waiting for a start or a rewrite. They may rightly take many
// minutes, so one whose request or reply was lost, or whose disk hangs, would hold its lane and its
// machine's slot that long. An agent finishes what it has begun, so giving up costs nothing.
func (j *job) forlorn(c fleet.Cluster, wanted plan.Step, still bool) bool {
	switch {
	case j.state != running || j.step.Run == nil && j.step.Rewrite == nil:
		return false
	case c.Member(j.step.Volume) == nil || still && wanted.Machine != j.step.Machine:
		return true
	}
	return still && j.ticket.resource.name != restoring && time.Since(j.began) > j.patience
}

// want makes the queued jobs match the steps. Jobs that are running carry on. It reports whether a
// new one is a short command that waits for no turn.
func (w *worker) want(ctx context.Context, c fleet.Cluster, steps []plan.Step) (commanded bool) {
	wanted := map[lane]plan.Step{}
	for _, s := range steps {
		wanted[laneOf(s)] = s
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	asked := map[lane]time.Time{}
	for l, j := range w.jobs {
		s, still := wanted[l]
		same := still && reflect.DeepEqual(s, j.step) && j.ticket.Priority == c.Spec.Priority
		if j.forlorn(c, s, still) {
			j.abandon()
		}
		if j.state == reaped && !still || j.state == queued && !same && w.o.queues.withdraw(j.ticket) {
			asked[l] = j.ticket.Queued
			delete(w.jobs, l)
		}
	}
	for l, s := range wanted {
		if s.Schedule == scheduling.Attach && w.filling(s) {
			continue // the end of that call brings a new look
		}
		j := &job{step: s, retry: firstRetry, patience: firstPatience}
		if old := w.jobs[l]; old != nil {
			same := old.step.String() == s.String()
			if old.state != reaped {
				continue
			}
			if wait := time.Until(old.notBefore); same && wait > 0 {
				time.AfterFunc(wait, func() { notify(w.signal) })
				continue
			}
			if same {
				j.retry, j.patience = min(2*old.retry, lastRetry), min(max(old.patience, 2*old.took), longTimeout)
			}
		}
		request := admission.Request{Class: s.Class, Priority: c.Spec.Priority, Since: w.since, HeadStart: s.HeadStart, Queued: time.Now()}
		if first, ok := asked[l]; ok {
			request.Queued = first
		}
		j.ticket = &ticket{Request: request, resource: resourceOf(s, c), start: func(release func()) { go w.work(ctx, c, j, release) }}
		w.jobs[l] = j
		w.o.queues.add(j.ticket)
		commanded = commanded || j.ticket.resource.limit == math.MaxInt && s.Rewrite == nil
	}
	return commanded
}

// filling reports whether another of the cluster's volumes is bound for the step's machine. An attach
// that leaves its queue during a look can't be withdrawn, and the plan from that look may give its
// machine to another member. The caller holds w.mu.
func (w *worker) filling(s plan.Step) bool {
	for _, j := range w.jobs {
		if j.state != reaped && j.step.Schedule == scheduling.Attach && j.step.Machine == s.Machine && j.step.Volume != s.Volume {
			return true
		}
	}
	return false
}

func (w *worker) work(ctx context.Context, c fleet.Cluster, j *job, release func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	w.mu.Lock()
	j.state, j.began, j.abandon = running, began, cancel
	w.mu.Unlock()
	said, err := w.execute(ctx, c, j.step, release)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && said != nil {
		w.trail.replies = append(w.trail.replies, said)
	} else {
		w.trail.surprised = true
	}
	j.state, j.notBefore, j.took = finished, time.Now().Add(j.retry), time.Since(began)
	if err == nil {
		w.log.Info("done", "step", j.step.String(), "class", j.step.Class, "waited", began.Sub(j.ticket.Queued), "took", time.Since(began))
	} else if !errors.Is(err, context.Canceled) {
		w.log.Warn("failed", "step", j.step.String(), "took", time.Since(began), "error", err)
	}
	notify(w.signal)
}

// reap frees the lanes of finished jobs, since the look that begins now will see their effects. A
// step that is wanted again counts as having failed, whatever it returned, so nothing can spin.
func (w *worker) reap() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, j := range w.jobs {
		if j.state == finished {
			j.state = reaped
		}
	}
}

func (w *worker) idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.jobs) == 0
}

// commanding reports whether an agent or a member is carrying out one of the cluster's steps, or is about to.
func (w *worker) commanding() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for l, j := range w.jobs {
		if l.kind != schedulerLane && j.state <= running {
			return true
		}
	}
	return false
}

// onlyQueued reports whether the cluster has steps, and all of them wait their turn.
func (w *worker) onlyQueued() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, j := range w.jobs {
		if j.state != queued {
			return false
		}
	}
	return len(w.jobs) > 0
}

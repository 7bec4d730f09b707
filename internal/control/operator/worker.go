package operator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
)

const (
	ledgerTimeout               = 3 * time.Second
	commandTimeout, longTimeout = reconcile.CommandTimeout, reconcile.LongTimeout
)

// worker drives one cluster's reconciler. It decides nothing: it performs the effects, each call in a goroutine
// of its own, and gives the answers back.
type worker struct {
	o       *Operator
	name    fleet.ClusterName
	log     *slog.Logger
	lookups *lookups
	inbox   inbox
	// recovered ends its turn among the recoveries. It may be called again.
	recovered func()
	// gateShut is set while it counts among the hot recoveries whose gates have yet to open.
	gateShut atomic.Bool
	// show, if set, is given each effect after it has been performed.
	show func(reconcile.Effect)

	// These are run's own. calls has what cancels each of those under way.
	calls      map[reconcile.CallID]func()
	finished   bool
	conclusion string
	stages     stages
	looks      int
	// rejoinAwaited is set if clients still wait at a second survivor, once the heir has opened.
	rejoinAwaited bool

	mu         sync.Mutex // guards the rest, which a person's look borrows
	reconciler *reconcile.Reconciler
	claims     map[reconcile.CallID]*claim
}

func newWorker(o *Operator, name fleet.ClusterName, planner reconcile.Planner) *worker {
	w := &worker{
		o: o, name: name, log: slog.With("cluster", name), lookups: new(lookups), inbox: inbox{signal: make(chan struct{}, 1)},
		calls: map[reconcile.CallID]func(){}, claims: map[reconcile.CallID]*claim{}, recovered: func() {},
	}
	w.reconciler = reconcile.New(view{o, name}, contained(w.log, planner))
	return w
}

// run gives the reconciler its first event, and returns once that has finished.
func (w *worker) run(ctx context.Context, first reconcile.Event) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	w.step(ctx, first)
	for !w.finished && ctx.Err() == nil {
		// Answers go before timers, so that one which waited for this goroutine is not taken to be late.
		if letters := w.inbox.take(); len(letters) > 0 {
			w.read(ctx, letters)
		}
		due, wanted := w.reconciler.Due()
		switch wait := time.Until(due); {
		case w.finished:
			return
		case !wanted:
			timer.Stop()
		case wait <= 0:
			w.step(ctx, reconcile.Tick{})
			continue
		default:
			timer.Reset(wait)
		}
		select {
		case <-w.inbox.signal:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (w *worker) read(ctx context.Context, letters []letter) {
	for _, l := range letters {
		delete(w.calls, l.answers)
		w.step(ctx, l.event)
	}
}

func (w *worker) step(ctx context.Context, event reconcile.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, effect := range w.reconciler.Step(time.Now(), event) {
		w.perform(ctx, effect)
		if w.show != nil {
			w.show(effect)
		}
	}
}

// countGate counts the cluster's gate as shut or not. It may be called again.
func (w *worker) countGate(shut bool) {
	switch changed := w.gateShut.CompareAndSwap(!shut, shut); {
	case changed && shut:
		w.o.crew.turns.shut.Add(1)
	case changed:
		w.o.crew.turns.shut.Add(-1)
	}
}

// start makes a call in the background.
func start[T any](ctx context.Context, w *worker, c reconcile.Call[T], call func(context.Context) (T, error)) {
	var cancel context.CancelFunc
	if c.Limit > 0 {
		ctx, cancel = context.WithTimeout(ctx, c.Limit)
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	w.calls[c.ID] = cancel
	go func() {
		defer cancel()
		w.inbox.put(letter{c.ID, c.Answer(call(ctx))})
	}()
}

func (w *worker) cancel(id reconcile.CallID) {
	if cancel := w.calls[id]; cancel != nil {
		cancel()
		delete(w.calls, id)
	}
}

// tell gives the reconciler an event that answers no call. It never blocks.
func (w *worker) tell(event reconcile.Event) { w.inbox.put(letter{event: event}) }

// letter is an event, and the call that it answers, if any.
type letter struct {
	answers reconcile.CallID
	event   reconcile.Event
}

// inbox has the events that a worker has yet to take. It is bounded by the calls under way, since news that
// is already there is not put in twice.
type inbox struct {
	signal  chan struct{}
	mu      sync.Mutex
	letters []letter
}

func (in *inbox) put(l letter) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if l.answers != 0 || !slices.Contains(in.letters, l) {
		in.letters = append(in.letters, l)
	}
	notify(in.signal)
}

func (in *inbox) take() []letter {
	in.mu.Lock()
	defer in.mu.Unlock()
	letters := in.letters
	in.letters = nil
	return letters
}

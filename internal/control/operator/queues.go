package operator

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
)

type resource = reconcile.Resource

// ticket is a step's place in a queue.
type ticket struct {
	admission.Request
	resource resource
	// start must not block. The step calls release when it no longer needs the resource.
	start func(release func())
}

type queue struct {
	waiting []*ticket // in order
	inUse   int
	// released counts this second's and the last one's.
	released, releasedBefore int
	notBefore                time.Time
}

// queues holds steps back until admission lets them go.
type queues struct {
	rivals    func(resource string) []admission.Rank
	unlimited bool

	mu     sync.Mutex
	byName map[resource]*queue
	// sorted is the time as of which every queue is in order.
	sorted time.Time
}

func newQueues(rivals func(string) []admission.Rank, unlimited bool) *queues {
	return &queues{rivals: rivals, unlimited: unlimited, byName: map[resource]*queue{}, sorted: time.Now()}
}

func (qs *queues) order(a, b *ticket) int { return a.Compare(b.Request, qs.sorted) }

func (qs *queues) run(ctx context.Context) {
	every(ctx, time.Second, func() {
		qs.mu.Lock()
		defer qs.mu.Unlock()
		qs.sorted = time.Now()
		for r, q := range qs.byName {
			q.released, q.releasedBefore = 0, q.released
			slices.SortStableFunc(q.waiting, qs.order)
			qs.dispatch(r, q)
			if len(q.waiting)+q.inUse+q.releasedBefore == 0 {
				delete(qs.byName, r)
			}
		}
	})
}

func (qs *queues) add(t *ticket) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byName[t.resource]
	if q == nil {
		q = &queue{}
		qs.byName[t.resource] = q
	}
	at, _ := slices.BinarySearchFunc(q.waiting, t, func(a, b *ticket) int { return 2*qs.order(a, b) - 1 }) // after its equals
	q.waiting = slices.Insert(q.waiting, at, t)
	qs.dispatch(t.resource, q)
}

// withdraw takes a ticket out of its queue. It returns false if the step has already started.
func (qs *queues) withdraw(t *ticket) bool {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	at := qs.find(t)
	if at >= 0 {
		q := qs.byName[t.resource]
		q.waiting = slices.Delete(q.waiting, at, at+1)
	}
	return at >= 0
}

// place is a ticket's place in its queue from 1, or 0 if it does not wait.
func (qs *queues) place(t *ticket) int {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	return qs.find(t) + 1
}

func (qs *queues) find(t *ticket) int {
	if q := qs.byName[t.resource]; q != nil {
		return slices.Index(q.waiting, t)
	}
	return -1
}

// backOff obeys a scheduler that asked for a pause.
func (qs *queues) backOff(r resource, pause time.Duration) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if q := qs.byName[r]; q != nil && !qs.unlimited {
		q.notBefore = time.Now().Add(pause)
	}
}

// dispatchShared lets go whatever was held back for another operator's more urgent steps.
func (qs *queues) dispatchShared() {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for r, q := range qs.byName {
		if r.Machine == "" {
			qs.dispatch(r, q)
		}
	}
}

func (qs *queues) dispatch(r resource, q *queue) {
	state := admission.Resource{Limit: r.Limit, Reserve: r.Reserve}
	switch {
	case len(q.waiting) == 0 || time.Now().Before(q.notBefore):
		return
	case qs.unlimited:
		state.Limit = math.MaxInt
	case r.Limit == 0:
		state.Limit, state.Rivals = admission.Window(max(q.released, q.releasedBefore)), qs.rivals(r.Name)
	}
	for state.InUse = q.inUse; len(q.waiting) > 0 && state.Admits(q.waiting[0].Request, qs.sorted); state.InUse++ {
		first := q.waiting[0]
		q.waiting, q.inUse = q.waiting[1:], q.inUse+1
		first.start(sync.OnceFunc(func() {
			qs.mu.Lock()
			defer qs.mu.Unlock()
			q.inUse--
			q.released++
			qs.dispatch(r, q)
		}))
	}
}

func (qs *queues) summary() map[string]api.Queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	all := map[string]api.Queue{}
	for r, q := range qs.byName {
		if len(q.waiting) > 0 {
			all[r.Name] = api.Queue{Length: all[r.Name].Length + len(q.waiting), First: q.waiting[0].Rank(qs.sorted)}
		}
	}
	return all
}

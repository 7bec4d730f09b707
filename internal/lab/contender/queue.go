package contender

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/world"
	"requorum/internal/platform/orchestrator"
)

const (
	// window is how many calls of one verb wait in the scheduler's own queue: enough that it never
	// idles, and so few that an urgent call is never far from the front.
	window = 2
	// callAttempts bounds the tries of one call. A refused one is tried again after retryAfter.
	callAttempts = 10
	retryAfter   = time.Second
	// slowCall is how long a needed call takes before its hedge goes ahead of the others.
	slowCall = 5 * time.Second
)

// urgency orders the calls that wait.
type urgency int

const (
	needed   urgency = iota // its cluster is down until it is done
	overtake                // its cluster is down, and the move ahead of it is slow
	hedge                   // its cluster is down, and another move is ahead of it
	repair                  // its cluster is writable
)

// The stages of a move are the calls that it has finished. A new volume is created, not detached.
const (
	toDetach = iota
	toAttach
	toStart
	placed
)

// move is a volume on its way to a machine.
type move struct {
	cluster *cluster
	member  *member
	stage   int
	// sent is set once the call of this stage has left the queue, and sentAt is when.
	sent   bool
	sentAt time.Time
	turn   chan struct{}
}

func (m *move) verb() scheduling.Verb {
	if m.stage == toDetach && m.member.from == "" {
		return scheduling.Create
	}
	return []scheduling.Verb{scheduling.Detach, scheduling.Attach, scheduling.Start}[m.stage]
}

// urgency is judged afresh at each turn, so a hedge that overtakes a slow move takes its place.
func (m *move) urgency() urgency {
	c := m.cluster
	if c.need == 0 {
		return repair
	}
	ahead, slow := 0, 0
	for i, other := range c.moves {
		level := other.stage == m.stage && (other.sent || i < slices.Index(c.moves, m))
		if other != m && other.member.helps && (other.stage > m.stage || level) {
			ahead++
			if other.sent && time.Since(other.sentAt) > slowCall {
				slow++
			}
		}
	}
	switch {
	case !m.member.helps:
		return repair
	case ahead < c.need:
		return needed
	case ahead < c.need+slow:
		return overtake
	}
	return hedge
}

// queue feeds the scheduler. Its lock also guards each cluster's need and moves.
type queue struct {
	scheduler orchestrator.Scheduler

	mu     sync.Mutex
	moves  []*move
	queued map[scheduling.Verb]int
}

// add enters every move at once, so that the first to be sent are already the most urgent.
func (q *queue) add(moves []*move) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.moves = append(q.moves, moves...)
	q.dispatch()
}

func (q *queue) change(do func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	do()
	q.dispatch()
}

// dispatch gives turns while there is room. A repair takes no token that a needed move has yet to use.
func (q *queue) dispatch() {
	waiting := slices.DeleteFunc(slices.Clone(q.moves), func(m *move) bool { return m.sent || m.stage == placed })
	urgencies, earliestNeeded := make(map[*move]urgency, len(q.moves)), placed
	for _, m := range q.moves {
		urgencies[m] = m.urgency()
		if urgencies[m] == needed {
			if next := m.stage + btoi(m.sent); next < earliestNeeded {
				earliestNeeded = next
			}
		}
	}
	slices.SortStableFunc(waiting, func(a, b *move) int {
		order := cmp.Compare(a.cluster.order, b.cluster.order)
		if urgencies[a] == hedge {
			order = -order // the cluster whose first move went last has the most to gain from a second
		}
		return cmp.Or(cmp.Compare(urgencies[a], urgencies[b]), cmp.Compare(b.cluster.spec.Priority, a.cluster.spec.Priority), order)
	})
	for _, m := range waiting {
		if q.queued[m.verb()] < window && (urgencies[m] != repair || m.stage < earliestNeeded) {
			m.sent, m.sentAt = true, time.Now()
			q.queued[m.verb()]++
			m.turn <- struct{}{}
		}
	}
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// carry makes a move's calls, each in its turn.
func (q *queue) carry(ctx context.Context, m *move) error {
	for stage := range placed {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-m.turn:
		}
		call := scheduling.Call{Verb: m.verb(), Volume: m.member.volume, Machine: m.member.machine}
		if call.Verb == scheduling.Detach {
			call.Machine = m.member.from
		}
		begun := sync.OnceFunc(func() { q.change(func() { q.queued[call.Verb]-- }) })
		v, err := do(ctx, q.scheduler, call, begun)
		begun()
		if err != nil {
			q.change(func() { m.stage = placed })
			return err
		}
		m.member.address = v.Address
		q.change(func() { m.stage, m.sent = stage+1, false })
	}
	return nil
}

func do(ctx context.Context, s orchestrator.Scheduler, call scheduling.Call, begun func()) (v scheduling.Volume, err error) {
	for range callAttempts {
		if v, err = world.Regardless(ctx, s, call, begun); err == nil || !pause(ctx, retryAfter) {
			break
		}
	}
	if err == nil && call.Verb == scheduling.Start && v.Address == (fleet.Address{}) {
		err = fleet.Refuse(fleet.NotPlaced, "%s is %s, and was not started on %s", call.Volume, v.Status, call.Machine)
	}
	return v, err
}

// pause reports whether ctx lasted.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

package gate

import "time"

// These bound how long a call waits. Neither decides whether it is answered.
const (
	// RoundTimeout is etcd's own limit on a request, and outlasts an election or a hot recovery. Some
	// clients take a quicker refusal of a lease's renewal for the loss of the lease.
	RoundTimeout = 7 * time.Second
	// RetryEvery is when a barrier is overdue. It may be slow and not lost, so it stays in flight.
	RetryEvery = 150 * time.Millisecond
	// longestRetry bounds RetryAfter.
	longestRetry = time.Second
	// Overlapping is how many barriers may be under way, besides those that replace overdue ones.
	Overlapping = 4
	// leastStagger keeps barriers from overlapping where they are too quick for that to repay its work.
	leastStagger = time.Millisecond
)

// Stagger is how long after a barrier the next may begin beside it, if the last one took so long. With no such
// wait, the first calls of a burst would take one each, and all the others would wait for those to end.
func Stagger(took time.Duration) time.Duration { return max(leastStagger, took/Overlapping) }

// RetryAfter is when a barrier is overdue, if the one before it took so long, or has so far. A cluster
// that is slow would otherwise be given more entries the slower it got.
func RetryAfter(took time.Duration) time.Duration { return min(max(RetryEvery, 2*took), longestRetry) }

// Round numbers a process's attempts to show that a majority is not sealed, in the order in which they
// begin. A round is a client's write, or else a barrier: a Poll, or an entry that changes nothing. An entry
// succeeds when it commits. Heartbeats would not do: members whose volumes were taken away go on exchanging them.
// No clock is involved, since a paused machine's may stand still.
type Round uint64

// AnyRound is all that an event needs. Its stream had a round when it was opened.
const AnyRound Round = 1

// Arrive returns the first round that can answer a call which arrives now. Any later one can too.
func (g *Gate) Arrive() Round { return g.begun + 1 }

// Begin numbers an entry that is about to be proposed.
func (g *Gate) Begin() Round {
	g.begun++
	return g.begun
}

// Applied notes that the process has applied a round's entry, or won its poll. The terms were read after that.
func (g *Gate) Applied(r Round, t Terms) {
	if t.Committed() && r > g.void {
		g.proved = max(g.proved, r)
	}
}

// Freeze voids every round so far. None counts in another generation.
func (g *Gate) Freeze() {
	g.void, g.proved, g.barrier = g.begun, 0, 0
	clear(g.earlier[:])
}

// Ask reports whether the round that a call needs, or a later one, has succeeded. If not, a barrier is wanted.
func (g *Gate) Ask(need Round) bool {
	if g.proved >= need {
		return true
	}
	g.wanted = max(g.wanted, need)
	return false
}

// Barrier begins a round for all the calls that wait, if there are any and none is under way for
// others. Those that arrive meanwhile share the next. Raft drops a proposal without a word, so the
// caller names the barrier that has taken too long, if one has, and another then takes its place.
func (g *Gate) Barrier(overdue Round) (r Round, begun bool) {
	if g.wanted <= g.proved || g.barrier > g.proved && g.barrier != overdue {
		return 0, false
	}
	return g.beginBarrier(), true
}

// Overlap begins a round for the calls that came too late for the barriers under way, unless there are too many of those.
func (g *Gate) Overlap() (r Round, begun bool) {
	if g.wanted <= max(g.proved, g.barrier) || g.earlier[len(g.earlier)-1] > g.proved {
		return 0, false
	}
	return g.beginBarrier(), true
}

func (g *Gate) beginBarrier() Round {
	copy(g.earlier[1:], g.earlier[:])
	g.earlier[0] = g.barrier
	g.barrier = g.Begin()
	return g.barrier
}

// Abandon forgets the calls that waited, and their barrier. The next to ask gets a new one at once.
func (g *Gate) Abandon() {
	g.wanted, g.barrier = 0, 0
	clear(g.earlier[:])
}

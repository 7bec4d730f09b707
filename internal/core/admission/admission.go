// Package admission decides who goes next, fleet-wide. It is pure.
package admission

import (
	"cmp"
	"slices"
	"time"
)

// Class is how urgent a step is. Lower goes first.
type Class int

// The classes.
const (
	Down       Class = iota + 1 // the cluster takes no writes until this is done
	Overtake                    // a second way up for a cluster whose first is slow
	Hedge                       // a second way up for a cluster that is down
	OneCopy                     // a second database for a cluster that runs on one, and so could not recover hot
	Fragile                     // one more lost volume would block the cluster
	NoSpare                     // one more failure would take the cluster down
	Repair                      // short of full size
	Background                  // nothing is wrong
)

func (c Class) String() string {
	return [...]string{"none", "down", "overtake", "hedge", "one-copy", "fragile", "no-spare", "repair", "background"}[max(c, 0)]
}

const (
	// ageing is how long a step waits for each class that it climbs, so that nothing starves.
	ageing = 2 * time.Minute
	// queueTarget is how much work an operator keeps in the scheduler's queue. That queue has no
	// priorities, so whatever is in it delays a more urgent call.
	queueTarget = 50 * time.Millisecond
)

// Request is a step that waits for a resource.
type Request struct {
	Class Class
	// Priority is the tenant's; higher goes first within a class.
	Priority int
	// Since is when the cluster's trouble began. Older goes first, so that recoveries that are under
	// way finish before more begin.
	Since time.Time
	// HeadStart makes the trouble count as that much older. It orders the clusters of one fault.
	HeadStart time.Duration
	// Queued is when this step was first asked for.
	Queued time.Time
}

// Rank is a request's place in the fleet-wide order, but for age. Operators exchange ranks.
type Rank struct {
	Class    Class `json:"class"`
	Priority int   `json:"priority,omitempty"`
}

// Compare is negative if r goes before other.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(cmp.Compare(r.Class, other.Class), cmp.Compare(other.Priority, r.Priority))
}

// Rank returns the request's rank now. It goes on climbing past the top class, so that those
// that have waited about as long keep their order of priority.
func (r Request) Rank(now time.Time) Rank {
	return Rank{r.Class - Class(now.Sub(r.Queued)/ageing), r.Priority}
}

// Compare is negative if r goes before other.
func (r Request) Compare(other Request, now time.Time) int {
	rank, age := r.Rank(now), r.Since.Add(-r.HeadStart).Compare(other.Since.Add(-other.HeadStart))
	if rank.Class == Hedge {
		age = -age // the cluster whose first move went last has the most to gain from a second
	}
	return cmp.Or(rank.Compare(other.Rank(now)), age)
}

// Resource is the state of one thing that steps wait for.
type Resource struct {
	// InUse and Limit count this operator's steps.
	InUse, Limit int
	// Rivals are the best ranks that wait for it at the other operators.
	Rivals []Rank
	// Reserve is how much of Limit is kept for clusters that are down.
	Reserve int
}

// Admits reports whether the first request in line may go now.
func (r Resource) Admits(first Request, now time.Time) bool {
	rank := first.Rank(now)
	if rank.Class > Hedge {
		r.Limit -= r.Reserve
	}
	return r.InUse < r.Limit && !slices.ContainsFunc(r.Rivals, func(rival Rank) bool { return rival.Compare(rank) < 0 })
}

// Window is how many calls to keep in one of the scheduler's queues, given how many left it in the
// last second. It needs no knowledge of the scheduler's limit, and follows it up and down.
func Window(begunLastSecond int) int {
	return 1 + int(time.Duration(begunLastSecond)*queueTarget/time.Second)
}

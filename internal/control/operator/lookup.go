package operator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

const (
	// What the store said of a cluster that is down is looked up again after relistAfter.
	relistAfter = 15 * time.Second
	// lookupTimeout is far more than a slow store needs. One that hangs fails by itself.
	lookupTimeout = 10 * time.Minute
)

var errNoAnswerYet = errors.New("it has not answered yet")

// listed is what the store last said. If it could not be asked, the answer before that stands.
type listed[T any] struct {
	found *T
	err   error
	// again is set if the reading before failed too.
	again bool
}

// unanswered returns the error, unless it is all that the store will say: it can be listed, and one record stays unreadable.
func (l listed[T]) unanswered() error {
	if l.again && (errors.Is(l.err, backup.ErrNewestUnread) || errors.Is(l.err, backup.ErrSomeUnread)) {
		return nil
	}
	return l.err
}

// lookups are a worker's, and it shares them with the looks that are taken for people.
type lookups struct {
	newest  lookup[fleet.Backup]
	archive lookup[fleet.Archived]
}

// visits keeps the lookups of people's looks at clusters that have no worker here, such as paused ones.
type visits struct {
	mu sync.Mutex
	of map[fleet.ClusterUID]visit
}

type visit struct {
	*lookups
	at time.Time
}

func (v *visits) lookups(uid fleet.ClusterUID) *lookups {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.of == nil {
		v.of = map[fleet.ClusterUID]visit{}
	}
	maps.DeleteFunc(v.of, func(_ fleet.ClusterUID, old visit) bool { return time.Since(old.at) > 2*lookupTimeout })
	v.of[uid] = visit{cmp.Or(v.of[uid].lookups, new(lookups)), time.Now()}
	return v.of[uid].lookups
}

// lookup is one question to the backup store about a cluster. A reading outlasts the looks that wait for it,
// so a store that is slower than any of them is still heard.
type lookup[T any] struct {
	mu     sync.Mutex
	last   listed[T]
	opened fleet.Generation // a later one may have begun from another snapshot
	// ended is zero until the reading that began has.
	began, ended time.Time
	done         chan struct{}
}

// patience is how long a look waits for a reading: until that is `usual` old, or until `utmost` unless the one before failed.
type patience struct {
	usual  time.Duration
	utmost time.Time
	// yield, if set, is called before it waits.
	yield func()
}

func (l *lookup[T]) get(ctx context.Context, c fleet.Cluster, p patience, read func(context.Context, fleet.Cluster) (*T, error)) listed[T] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.opened != c.Opened {
		l.last.found = nil // it may be of a history that was given up
	}
	if l.done == nil || l.opened != c.Opened || !l.ended.IsZero() && time.Since(l.ended) >= relistAfter {
		l.opened, l.began, l.ended, l.done = c.Opened, time.Now(), time.Time{}, make(chan struct{})
		go l.read(context.WithoutCancel(ctx), c.Clone(), l.done, read)
	}
	if !l.ended.IsZero() {
		return l.last
	}
	done, until := l.done, l.began.Add(p.usual)
	if l.last.err == nil && p.utmost.After(until) {
		until = p.utmost
	}
	l.mu.Unlock()
	if p.yield != nil {
		p.yield()
	}
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(time.Until(until)):
	}
	l.mu.Lock()
	if l.ended.IsZero() || l.opened != c.Opened {
		return listed[T]{found: l.last.found, err: cmp.Or(l.last.err, errNoAnswerYet)}
	}
	return l.last
}

func (l *lookup[T]) read(ctx context.Context, c fleet.Cluster, done chan struct{}, read func(context.Context, fleet.Cluster) (*T, error)) {
	defer close(done)
	found, err := within(ctx, lookupTimeout, func(ctx context.Context) (*T, error) { return read(ctx, c) })
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		slog.Warn("the backup store could not be listed", "cluster", c.Spec.Name, "error", err)
		if !displaces(found, l.last.found, err) {
			found = l.last.found
		}
	}
	if l.done == done {
		l.last, l.ended = listed[T]{found, err, l.last.err != nil}, time.Now()
	}
}

// displaces reports whether what a failed reading found, which may be nothing, takes the place of the earlier answer.
// Only a stand-in for the newest backup can, and not while a fresher one is known to be in the store.
func displaces(found, earlier any, failure error) bool {
	standIn, _ := found.(*fleet.Backup)
	known, _ := earlier.(*fleet.Backup)
	return errors.Is(failure, backup.ErrNewestUnread) &&
		(known == nil || backup.RulesOut(failure, *known) || standIn != nil && standIn.Applied.Compare(known.Applied) >= 0)
}

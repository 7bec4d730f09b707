package etcdhooks

import (
	"container/heap"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
)

// LeaseClock reads and moves the times at which a leader's leases run out. etcd can only start them
// all afresh, which sorts them, and refuses to renew one that is late. It may be used at any time.
type LeaseClock struct {
	mu       *sync.RWMutex
	leases   *map[lease.LeaseID]*lease.Lease
	notifier **lease.LeaseExpiredNotifier
	// Checkpointer is the slot for what logs the time left on leases. Set it before Start.
	Checkpointer *lease.Checkpointer
}

// Leases returns the clock of the server's lessor. Call it before that is wrapped for another purpose than UseBackend's.
func Leases(s *etcdserver.EtcdServer) LeaseClock {
	l := *Lessor(s)
	if wrapped, ok := l.(installLessor); ok {
		l = wrapped.Lessor
	}
	return LeaseClock{
		field[sync.RWMutex](l, "mu"), field[map[lease.LeaseID]*lease.Lease](l, "leaseMap"),
		field[*lease.LeaseExpiredNotifier](l, "leaseExpiredNotifier"), field[lease.Checkpointer](l, "cp"),
	}
}

var (
	expiryOf, expiryLockOf = getter[lease.Lease, time.Time]("expiry"), getter[lease.Lease, sync.RWMutex]("expiryMu")
	loggedOf               = getter[lease.Lease, int64]("remainingTTL")
	queuedID, queuedTime   = getter[lease.LeaseWithTime, lease.LeaseID]("id"), getter[lease.LeaseWithTime, time.Time]("time")
)

// getter is field for a loop over many values. It looks the name up once.
func getter[Owner, T any](name string) func(*Owner) *T {
	field[T](new(Owner), name)
	found, _ := reflect.TypeFor[Owner]().FieldByName(name)
	return func(o *Owner) *T { return (*T)(reflect.ValueOf(o).Elem().Field(found.Index[0]).Addr().UnsafePointer()) }
}

func setExpiry(l *lease.Lease, at time.Time) {
	mu := expiryLockOf(l)
	mu.Lock()
	defer mu.Unlock()
	*expiryOf(l) = at
}

// Set makes a leader's lease run out at another time.
func (c LeaseClock) Set(l *lease.Lease, at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !l.Demoted() && (*c.leases)[l.ID] == l {
		setExpiry(l, at)
		item := new(lease.LeaseWithTime)
		*queuedID(item), *queuedTime(item) = l.ID, at
		(*c.notifier).RegisterOrUpdate(item)
	}
}

// Logged is the time left on a lease by its last checkpoint, or zero if a new leader would give it all of its TTL.
func (c LeaseClock) Logged(l *lease.Lease) time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return time.Duration(*loggedOf(l)) * time.Second
}

// Move asks for a new time for each of a leader's leases. logged is as Logged returns it.
func (c LeaseClock) Move(to func(l *lease.Lease, expiry time.Time, logged time.Duration) time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	queue := field[lease.LeaseQueue](*c.notifier, "queue")
	for _, item := range *queue {
		if l := (*c.leases)[*queuedID(item)]; l != nil && !l.Demoted() {
			if at := to(l, *expiryOf(l), time.Duration(*loggedOf(l))*time.Second); !at.Equal(*expiryOf(l)) {
				setExpiry(l, at)
				*queuedTime(item) = at
			}
		}
	}
	heap.Init(queue)
}

package member

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
)

const (
	// quorumWait is how long a leader listens for a quorum before it starts the leases afresh.
	quorumWait = 700 * time.Millisecond
	// stalledAfter is longer than any turn of holdTenantLeases in a process that is running.
	stalledAfter = choreEvery + quorumWait + 300*time.Millisecond
)

// tenantLessor stands between etcd's lessor and its server, which revokes only what is sent on due.
type tenantLessor struct {
	lease.Lessor
	due chan []*lease.Lease

	mu      sync.Mutex
	primary bool
}

// interposeLessor must be called before the server starts. etcd has no hook here, and nothing from
// outside can get ahead of a leader that wakes from a pause, so this sets a private field.
func interposeLessor(server *etcdserver.EtcdServer) *tenantLessor {
	field := reflect.ValueOf(server).Elem().FieldByName("lessor")
	slot := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*lease.Lessor)
	l := &tenantLessor{Lessor: *slot, due: make(chan []*lease.Lease)}
	*slot = l
	return l
}

func (l *tenantLessor) ExpiredLeasesC() <-chan []*lease.Lease { return l.due }

func (l *tenantLessor) Promote(extend time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.primary = true
	l.Lessor.Promote(extend)
}

func (l *tenantLessor) Demote() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.primary = false
	l.Lessor.Demote()
}

// restart gives every lease its whole life again, even one that has run out, as an election does.
func (l *tenantLessor) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.primary {
		l.Lessor.Demote() // which releases the renewals that wait for a revocation
		l.Lessor.Promote(0)
	}
}

// holdTenantLeases lets a lease run out only while the tenant could have renewed it (rule 6). A
// leader with no quorum would otherwise log a revocation, and a recovery commits the whole log.
func (m *member) holdTenantLeases(ctx context.Context) {
	var lastCommit uint64
	for last := time.Now(); ; {
		var expired []*lease.Lease
		select {
		case <-ctx.Done():
			return
		case expired = <-m.lessor.Lessor.ExpiredLeasesC():
		case <-time.After(untilChore()):
		}
		// Some may have been restarted since etcd found them.
		expired = slices.DeleteFunc(expired, func(l *lease.Lease) bool { return l.Remaining() > 0 })
		commit := m.node.CommittedIndex()
		committing := commit != lastCommit
		lastCommit = commit
		serving := m.node.leads() && m.gate.Shut() == nil &&
			(len(expired) == 0 && (committing || len(m.lessor.Leases()) == 0) || m.hearsQuorum(ctx))
		before := last
		if last = time.Now(); !serving || last.Sub(before) > stalledAfter {
			m.lessor.restart()
		} else if len(expired) > 0 {
			select {
			case m.lessor.due <- expired:
			case <-ctx.Done():
			}
		}
	}
}

func (m *member) hearsQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	return m.node.ReadIndex(ctx) == nil
}

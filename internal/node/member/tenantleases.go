package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/contact"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/wire/api"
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
	slot := etcdhooks.Lessor(server)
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
		serving := m.node.leads() && m.gate.Shut() == nil && m.hearsQuorum(ctx, len(expired) > 0)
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

// hearsQuorum reports whether the leader has lately heard a majority or, if anew is set, hears one from now
// on. It does not wait for the database, which may be far behind under load.
func (m *member) hearsQuorum(ctx context.Context, anew bool) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	asked := api.Now()
	return poll(ctx, func() (bool, error) {
		within := contact.AskAfter
		if anew {
			within = api.Now().Sub(asked)
		}
		self, _ := m.word(m.otherVoters())
		_, _, saving := m.log.Load().progress()
		return self.Quiet <= within && (saving == 0 || saving > asked.Add(-contact.AskAfter)), nil
	}) == nil
}

// renewEarly's error is of no use: the renewal that is answered comes later.
func (m *member) renewEarly(ctx context.Context, id int64) {
	if m.gate.Shut() == nil {
		_, _ = m.node.LeaseRenew(ctx, lease.LeaseID(id))
	}
}

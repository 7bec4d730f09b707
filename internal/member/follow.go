package member

import (
	"context"
	"iter"
	"slices"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// The member's chores all run at multiples of lookEvery, so that they share their wake-ups.
	lookEvery  = 250 * time.Millisecond
	choreEvery = 2 * lookEvery
	// idleAfter is how long a leader sees no commit before it writes the last one down.
	idleAfter = lookEvery * 9 / 10
	// flushTimeout bounds that barrier.
	flushTimeout = time.Second
)

// standing is the part of a member's state whose changes others want at once.
type standing struct {
	leader     fleet.MemberID
	leased     bool
	membership fleet.Membership
}

func (m *member) standing() standing {
	return standing{fleet.MemberID(m.node.Lead()), m.gate.LeaseLeft() > 0, m.node.membership()}
}

func (s standing) equal(t standing) bool {
	return s.leader == t.leader && s.leased == t.leased && s.membership.Equal(t.membership)
}

// followRaft keeps the gate told of the member's standing. It never waits for the database, which
// is locked for as long as a snapshot takes to apply.
func (m *member) followRaft(ctx context.Context) {
	tick := time.NewTicker(lookEvery)
	defer tick.Stop()
	var last standing
	var idle idleness
	var applied <-chan struct{}
	for {
		elected := m.node.LeaderChangedNotify()
		// Until it votes, any entry may be the one that promotes it. Asking before the look leaves no gap.
		if applied == nil && !m.node.Voter() {
			applied = m.node.ApplyWait(m.node.AppliedIndex() + 1)
		}
		if now := m.standing(); !now.equal(last) {
			m.node.voter.Store(slices.Contains(now.membership.Voters(), m.Identity.Member))
			m.gate.Wake()
			last = now
		}
		select {
		case <-elected:
		case <-applied:
			applied = nil
			sleep(ctx, pollEvery) // after a snapshot the applied index lags, and the wait ends at once
		case <-tick.C:
			go m.disk.sample(m.node)
			if idle.flushDue(m.node.CommittedIndex(), api.Now()) && m.node.leads() {
				idle.flushing()
				go m.flush(ctx)
			}
		case <-ctx.Done():
			return
		}
	}
}

// chores yields every choreEvery until ctx ends.
func chores(ctx context.Context) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for tick := time.Tick(choreEvery); ; {
			select {
			case now := <-tick:
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// flush makes every member's floor cover the last write. etcd writes a commit index to disk only
// along with a later entry.
func (m *member) flush(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	_ = m.node.Barrier(ctx) // without a quorum, the next leader's first entry does the same
}

// idleness notices that a cluster has stopped committing.
type idleness struct {
	commit uint64
	since  api.Uptime
	// flushed is the index that the last flush was due to get. A flush needs no flush of its own.
	flushed uint64
}

func (i *idleness) flushDue(commit uint64, now api.Uptime) bool {
	if commit != i.commit {
		i.commit, i.since = commit, now
	}
	return commit > i.flushed && now.Sub(i.since) >= idleAfter
}

func (i *idleness) flushing() { i.flushed = i.commit + 1 }

package member

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/pace"
)

// standing is the part of a member's state whose changes others want at once.
type standing struct {
	leader     fleet.MemberID
	leased     bool
	membership fleet.Membership
}

func (m *member) standing() standing {
	now := standing{fleet.MemberID(m.node.Lead()), m.gate.Leased(), m.node.membership()}
	if m.node.port.frozen() {
		now.leader = 0 // Raft may name the ID that a carry's messages come from
	}
	return now
}

func (s standing) equal(t standing) bool {
	return s.leader == t.leader && s.leased == t.leased && s.membership.Equal(t.membership)
}

// seeStanding tells the gate what follows from the membership and the mirrors.
func (m *member) seeStanding() {
	m.seeing.Lock()
	defer m.seeing.Unlock()
	if members := m.node.membership(); m.isBooted() {
		voters := members.Voters()
		m.node.voter.Store(slices.Contains(voters, m.node.id()))
		if m.node.Voter() {
			m.node.rejoined.Store(false)
		}
		m.node.full.Store(message.OutOfMirror(members, m.mirrors()))
	}
	m.gate.Wake()
}

// standAsJoiner gives the member a new ID, which is in no membership yet.
func (m *member) standAsJoiner(id fleet.Identity) {
	m.seeing.Lock()
	defer m.seeing.Unlock()
	n := m.node
	n.rejoined.Store(n.rejoined.Load() || n.Voter()) // one that never voted has no clients to keep
	n.trusted.Store(n.trusted.Load() || n.compared.Load())
	n.compared.Store(false)
	n.voter.Store(false)
	n.self.Store(&id)
}

// followRaft tells the gate, and all who wait on it, of the member's standing. It sees a new leader
// or its own promotion at once, and anything else at the next beat.
func (m *member) followRaft(ctx context.Context) {
	var last standing
	var applied <-chan struct{}
	for {
		elected := m.node.LeaderChangedNotify()
		// Until it votes, any entry may be the one that promotes it. Asking before the look leaves no gap.
		if applied == nil && !m.node.Voter() {
			applied = m.node.ApplyWait(m.node.AppliedIndex() + 1)
		}
		if now := m.standing(); !now.equal(last) {
			m.seeStanding()
			last = now
		}
		select {
		case <-elected:
			last = standing{} // it may be the same leader, lost and found since the last look, and calls have waited for it
		case <-applied:
			applied = nil
			pace.Sleep(ctx, pace.FirstPoll) // after a snapshot the applied index lags, and the wait ends at once
		case <-time.After(pace.UntilChore()):
			m.node.followSnapshot(ctx)
		case <-ctx.Done():
			return
		}
	}
}

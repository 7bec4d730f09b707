package member

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/sums"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	compareEvery = 5 * time.Second
	// compareWait is how long a follower may take to reach the leader's mark.
	compareWait = time.Minute
)

// askMark returns the mark of the last entry that a member has applied.
var askMark = rpc.New[peerRef, sums.Mark]("peer/mark", pki.Member)

func (m *member) giveMark(_ context.Context, ref peerRef) (sums.Mark, error) {
	if err := m.expectPeer(ref); err != nil {
		return sums.Mark{}, err
	}
	applied := fleet.Index(m.node.AppliedIndex()) // first, since an install replaces the backend
	mark, ok := m.node.sums.Backend().MarkAt(applied)
	if !ok {
		return mark, fleet.Refuse(fleet.Busy, "member %s is still catching up with its own database", m.Identity.Member)
	}
	return mark, nil
}

// compareCopies shuts the cluster if this copy and the leader's are each sound and yet differ, as
// after a bug in applying an entry. Marks are compared at one entry of the log and cover all
// history, so no compaction, restart or later write hides a difference. It reads nothing from disk.
func (m *member) compareCopies(ctx context.Context) {
	var agreed fleet.Index
	for last := time.Now(); nextChore(ctx); {
		if time.Since(last) < compareEvery || fleet.Index(m.node.AppliedIndex()) == agreed || m.node.Barred() {
			continue
		}
		last = time.Now()
		verdict, mark := m.compareWithLeader(ctx)
		if verdict == sums.Different { // shutting a cluster is worth a second look
			verdict, mark = m.compareWithLeader(ctx)
		}
		switch verdict {
		case sums.Same:
			agreed = mark.Index
		case sums.Different:
			slog.Error("this copy differs from the leader's", "entry", mark.Index)
			if err := m.node.raiseCorrupt(ctx); err != nil {
				slog.Warn("can't raise the alarm", "error", err)
			}
			m.gate.Wake()
		}
	}
}

func (m *member) compareWithLeader(ctx context.Context) (sums.Verdict, sums.Mark) {
	ctx, cancel := context.WithTimeout(ctx, compareWait)
	defer cancel()
	leader, ok := m.node.membership().Find(fleet.MemberID(m.node.Lead()))
	if !ok || leader.ID == m.Identity.Member {
		return sums.Unknown, sums.Mark{}
	}
	mark, err := askMark.Call(ctx, m.peers, peerAddress(leader), peerOf(m.node.identity(), leader.ID))
	if err != nil {
		return sums.Unknown, mark
	}
	select {
	case <-m.node.ApplyWait(uint64(mark.Index)):
		return m.node.sums.Backend().Compare(mark), mark
	case <-ctx.Done():
		return sums.Unknown, mark
	}
}

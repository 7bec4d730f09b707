package member

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A compaction can take minutes, and members are not equally far in it. One that has just started must be compared
// before it answers, so it is compared by the rows that the compaction will leave. No client can read the others.

type sweptRequest struct {
	peering.Ref
	Through fleet.Revision `json:"through"`
}

var askSwept = rpc.New[sweptRequest, *sums.KeySum]("peer/swept", pki.Member)

func (m *member) giveSwept(_ context.Context, req sweptRequest) (*sums.KeySum, error) {
	if err := m.others.Expect(req.Ref); err != nil {
		return nil, err
	}
	return m.keysOnceSwept(req.Through), nil
}

func (m *member) keysOnceSwept(through fleet.Revision) *sums.KeySum {
	defer threads.Toil(1)()
	survey := m.node.store.Survey() // first, so that no compaction after the one that is summed deletes a row meanwhile
	defer survey.End()
	return survey.Database().KeysOnceSwept(through, survey.Left)
}

// alikeOnceSwept is for a revision that both have applied. A difference is left to the comparison after the compaction.
func (m *member) alikeOnceSwept(ctx context.Context, other fleet.MemberID, through fleet.Revision) bool {
	peer, ok := m.node.membership().Find(other)
	if !ok {
		return false
	}
	ours := make(chan *sums.KeySum, 1)
	go func() { ours <- m.keysOnceSwept(through) }()
	ctx, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	theirs, err := askSwept.Call(ctx, m.others.Client, peering.Address(peer), sweptRequest{peering.RefOf(m.node.identity(), peer.ID), through})
	own := <-ours
	return err == nil && own.Comparable(theirs) && !own.Differs(theirs)
}

package leases

import (
	"context"
	"sync"

	"requorum/internal/node/member/proposing"
)

// maxRevoked bounds the IDs that a Order remembers.
const maxRevoked = 1 << 14

// Order keeps a grant out of the log until every earlier revocation of its ID is applied. A leader's
// revocation or checkpoint names only an ID, and is judged by what is applied. In this order, the lease
// that it was judged by is the only one that it can meet.
type Order struct {
	// Barrier returns when all that went to Raft before the call has been applied, or never will be.
	Barrier func(context.Context) error

	once sync.Once
	// turn is held from an entry's judgement until Raft has it, and guards the rest.
	turn chan struct{}
	// revoked has the IDs with a revocation since the last barrier. With overflowed, any ID may have one.
	revoked    map[int64]bool
	overflowed bool
}

// InTurn calls hand, which gives Raft the entry.
func (o *Order) InTurn(ctx context.Context, entry []byte, hand func(context.Context) error) error {
	r := proposing.LeaseRequest(entry)
	if r == nil {
		return hand(ctx)
	}
	o.once.Do(func() { o.turn, o.revoked = make(chan struct{}, 1), map[int64]bool{} })
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case r.LeaseRevoke != nil && len(o.revoked) >= maxRevoked:
		o.overflowed = true
	case r.LeaseRevoke != nil:
		o.revoked[r.LeaseRevoke.ID] = true
	case r.LeaseGrant != nil && (o.overflowed || o.revoked[r.LeaseGrant.ID]):
		if err := proposing.AwaitBarrier(ctx, o.Barrier); err != nil {
			return err
		}
		o.revoked, o.overflowed = map[int64]bool{}, false
	}
	return hand(ctx)
}

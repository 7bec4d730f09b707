package member

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/livegate"
)

// maxRevoked bounds the IDs that a leaseOrder remembers.
const maxRevoked = 1 << 14

// leaseOrder keeps a grant out of the log until every earlier revocation of its ID is applied. A leader's
// revocation or checkpoint names only an ID, and is judged by what is applied. In this order, the lease
// that it was judged by is the only one that it can meet.
type leaseOrder struct {
	// barrier returns when all that went to Raft before the call has been applied, or never will be.
	barrier func(context.Context) error

	once sync.Once
	// turn is held from an entry's judgement until Raft has it, and guards the rest.
	turn chan struct{}
	// revoked has the IDs with a revocation since the last barrier. With overflowed, any ID may have one.
	revoked    map[int64]bool
	overflowed bool
}

// inTurn calls hand, which gives Raft the entry.
func (o *leaseOrder) inTurn(ctx context.Context, entry []byte, hand func(context.Context) error) error {
	r := leaseRequest(entry)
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
		if err := awaitBarrier(ctx, o.barrier); err != nil {
			return err
		}
		o.revoked, o.overflowed = map[int64]bool{}, false
	}
	return hand(ctx)
}

// awaitBarrier sends it again, ever more patiently, since one is lost with its leader and others wait for the turn.
func awaitBarrier(ctx context.Context, barrier func(context.Context) error) error {
	for wait := livegate.SlowRound; ; wait *= 2 {
		own, cancel := context.WithTimeout(context.Background(), wait) // the values of ctx would make it a tenant's write
		stop := context.AfterFunc(ctx, cancel)
		err := barrier(own)
		overdue := own.Err() != nil
		stop()
		cancel()
		if ctx.Err() != nil || err == nil || !overdue || wait > livegate.Patience {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// leaseRequest decodes a grant, a revocation or a checkpoint, and copies nothing of any other entry.
func leaseRequest(entry []byte) *pb.InternalRaftRequest {
	const grant, revoke, checkpoint = 8, 9, 11 // fields of InternalRaftRequest
	if hasField(entry, grant, revoke, checkpoint) {
		if r := new(pb.InternalRaftRequest); proto.Unmarshal(entry, r) == nil {
			return r
		}
	}
	return nil
}

// hasField reports whether an encoded message has any of those fields.
func hasField(message []byte, wanted ...protowire.Number) bool {
	for rest := message; len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if slices.Contains(wanted, field) {
			return true
		}
		rest = rest[size:]
	}
	return false
}

// Package proposing has what the parts of a member need in order to judge an entry on its way into Raft's log.
package proposing

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/livegate"
)

type lastCheck struct{}

// WithLastCheck gives a write a check that can still stop it after etcd has made its entry.
func WithLastCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, lastCheck{}, check)
}

// CheckLast runs a write's last check, if it has one. It is called each time that the write is proposed.
func CheckLast(ctx context.Context) error {
	if check, found := ctx.Value(lastCheck{}).(func() error); found {
		return check()
	}
	return nil
}

// AwaitBarrier returns once a barrier has been applied. A barrier is lost with its leader, and other proposals
// wait behind it, so it is sent again, with a longer wait each time.
func AwaitBarrier(ctx context.Context, barrier func(context.Context) error) error {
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

// LeaseRequest decodes a grant, a revocation or a checkpoint, and copies nothing of any other entry.
func LeaseRequest(entry []byte) *pb.InternalRaftRequest {
	const grant, revoke, checkpoint = 8, 9, 11 // fields of InternalRaftRequest
	if HasField(entry, grant, revoke, checkpoint) {
		if r := new(pb.InternalRaftRequest); proto.Unmarshal(entry, r) == nil {
			return r
		}
	}
	return nil
}

// HasField reports whether an encoded message has any of those fields.
func HasField(message []byte, wanted ...protowire.Number) bool {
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

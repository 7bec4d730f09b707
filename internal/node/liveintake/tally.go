package liveintake

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/tally"
)

// count adds a call that has begun, and has now ended, to the member's tally.
func (t *ticket) count(ctx context.Context, arrived, begun time.Duration, err error) {
	call := tally.Call{Writes: t.kind.queue == writes, Failed: err != nil && (ctx.Err() != nil || isFailure(err))}
	if !t.kind.lasts && !t.aside.Load() {
		call.Took, call.Queued = now()-arrived, begun-arrived
	}
	t.queue.tally.AddCall(call)
}

// isFailure tells an error of the cluster's from an answer that the caller may not like, such as that a lease does not exist.
func isFailure(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted, codes.Internal, codes.DataLoss:
		return true
	}
	return false
}

package liveintake

import (
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// A watch keeps its keys in memory, so it counts once more for each watchKeyBytes of them.
const watchKeyBytes = 1 << 10

// Watches is a stream whose watches count toward the cluster's limit. One that is over it is cancelled with a reason,
// and the stream's other watches go on.
type Watches struct {
	grpc.ServerStream
	limiter *Limiter

	mu sync.Mutex
	// creating has what each watch that awaits its reply counts for, or zero if it is refused. Those replies come in order.
	creating []int64
	// live has the same by the watches' IDs. It is nil once the stream has been closed.
	live map[int64]int64
}

// Watches wraps a stream of watches, which must then be closed.
func (l *Limiter) Watches(s grpc.ServerStream) *Watches {
	return &Watches{ServerStream: s, limiter: l, live: map[int64]int64{}}
}

// RecvMsg has etcd itself refuse a watch that is over the limit, so that the refusal keeps its place among the replies.
func (w *Watches) RecvMsg(m any) error {
	if err := w.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	create := m.(*pb.WatchRequest).GetCreateRequest()
	if create == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	weight := int64(1 + (len(create.Key)+len(create.RangeEnd))/watchKeyBytes)
	if w.live == nil || !w.limiter.watches.take(weight, w.limiter.Limits().MostWatches()) {
		weight, create.StartRevision = 0, -1
	}
	w.creating = append(w.creating, weight)
	return nil
}

// SendMsg follows which watches live.
func (w *Watches) SendMsg(m any) error {
	if r := m.(*pb.WatchResponse); r.Created || r.Canceled {
		w.follow(r)
	}
	return w.ServerStream.SendMsg(m)
}

func (w *Watches) follow(r *pb.WatchResponse) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !r.Created {
		w.limiter.watches.held.Add(-w.live[r.WatchId])
		delete(w.live, r.WatchId)
		return
	}
	if len(w.creating) == 0 {
		return
	}
	weight := w.creating[0]
	w.creating = w.creating[1:]
	switch {
	case weight == 0:
		r.CancelReason = fmt.Sprintf("requorum: this member has as many watches as its cluster's limits allow (%d)", w.limiter.Limits().MostWatches())
	case r.Canceled:
		w.limiter.watches.held.Add(-weight)
	default:
		w.live[r.WatchId] += weight
	}
}

// Close gives back what the stream's watches counted for.
func (w *Watches) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, weight := range w.creating {
		w.limiter.watches.held.Add(-weight)
	}
	for _, weight := range w.live {
		w.limiter.watches.held.Add(-weight)
	}
	w.creating, w.live = nil, nil
}

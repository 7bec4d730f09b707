package oldetcd

import (
	"context"
	"math"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// withheld is the rest of a stream of watches whose events may no longer be sent. Each watch is
// still told how far it has come, since a quiet one would otherwise resume from a compacted revision.
type withheld struct {
	// arrived are the first replies that were not sent, and rest has the others.
	arrived []proto.Message
	rest    *backlog
	// before is the revision of the earliest event among them.
	before fleet.Revision
}

func withhold(arrived []proto.Message, rest *backlog) *withheld {
	return &withheld{arrived: arrived, rest: rest, before: math.MaxInt64}
}

// progressOnly turns events into progress, and lets no progress pass an event.
func (w *withheld) progressOnly(r *pb.WatchResponse) *pb.WatchResponse {
	if len(r.Events) > 0 {
		w.before = min(w.before, fleet.Revision(r.Events[0].Kv.ModRevision))
	}
	r.Events, r.Fragment = nil, false
	if !r.Canceled {
		r.Header.Revision = min(r.Header.Revision, int64(w.before-1))
	}
	return r
}

// part sends nothing unless some watch needs its progress. end must stop the stream's backlog.
func (w *withheld) part(ctx context.Context, client grpc.ServerStream, part func(askProgress func()), ask, end func()) {
	needed := make(chan struct{})
	need := sync.OnceFunc(func() { close(needed) })
	go func() {
		defer end()
		part(func() {
			need()
			ask()
		})
	}()
	select {
	case <-needed:
	case <-ctx.Done():
		return
	}
	for arrived := w.arrived; len(arrived) > 0; arrived, _ = w.rest.take() { // the stream ends anyway
		for _, reply := range arrived {
			// A watch that is not told of its creation is created again on the next stream.
			if news := reply.(*pb.WatchResponse); !news.Created && client.SendMsg(w.progressOnly(news)) != nil {
				return
			}
		}
	}
}

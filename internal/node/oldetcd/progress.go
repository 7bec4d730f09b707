package oldetcd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
)

const (
	// mostQueued is how many responses a stock member can hold for one stream.
	mostQueued = 129
	// A request whose answer was left out is repeated this often, and this many times at most. A new watch is behind for about 0.1 s.
	repeatEvery, mostRepeats = 50 * time.Millisecond, 40
)

// orderedProgress keeps the progress of all from passing a new watch's events. A stock member sends that beside
// its replies to creations, in either order, and a client would resume the new watch from it.
type orderedProgress struct {
	// dropped is told of each answer that is left out, and owed is set until a later one has passed.
	dropped chan struct{}
	owed    atomic.Bool

	mu sync.Mutex
	// unanswered is at least the number of answers that are to come. A member gives none while a watch is behind.
	unanswered int
	// early is how many of those may have been asked for before the latest creation.
	early int
	// starts has the first revision of each watch that awaits its reply.
	starts []fleet.Revision
	// latest is the last watch that was created, and created the member's revision then.
	latest  int64
	created fleet.Revision
	// elsewhere is set if a new watch does not begin just past that, so that an early answer at that very revision misleads.
	elsewhere bool
}

func progressRequest() *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}
}

// sends takes each request, in order, before the member has it.
func (p *orderedProgress) sends(req any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if watch, _ := req.(*pb.WatchRequest); watch.GetProgressRequest() != nil {
		p.unanswered++
	} else if create := watch.GetCreateRequest(); create != nil {
		p.early, p.starts = p.unanswered, append(p.starts, fleet.Revision(create.StartRevision))
	}
}

// misleads takes each of the member's responses, and reports whether it must be left out.
func (p *orderedProgress) misleads(r *pb.WatchResponse) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	revision, ofAll := fleet.Revision(r.Header.GetRevision()), r.WatchId == clientv3.InvalidWatchID && !r.Created && !r.Canceled
	switch {
	case r.Created && len(p.starts) > 0:
		p.elsewhere = p.elsewhere || p.starts[0] != 0 && p.starts[0] != revision+1
		p.starts, p.latest, p.created = p.starts[1:], r.WatchId, revision
		if len(p.starts) == 0 {
			p.early = min(p.early, mostQueued)
		}
	case len(p.starts) == 0 && (ofAll && revision > p.created || r.WatchId == p.latest && len(r.Events) > 0): // it was queued behind every early answer
		p.unanswered, p.early = p.unanswered-p.early, 0
	}
	if !ofAll {
		return false
	}
	doubtful := len(p.starts) > 0 || revision < p.created || p.elsewhere && p.early > 0
	p.unanswered, p.early, p.elsewhere = max(p.unanswered-1, 0), max(p.early-1, 0), p.elsewhere && doubtful
	if p.owed.Store(doubtful); doubtful {
		select {
		case p.dropped <- struct{}{}:
		default: // it has yet to ask for the last
		}
	}
	return doubtful
}

// askAgain makes up for the answers that were left out.
func (p *orderedProgress) askAgain(ctx context.Context, requests chan<- any) {
	var again <-chan time.Time
	for left := 0; ; left-- {
		select {
		case <-p.dropped:
			left = mostRepeats
		case <-again:
		case <-ctx.Done():
			return
		}
		if left > 0 && p.owed.Load() && enqueue(ctx, requests, progressRequest()) {
			again = time.After(repeatEvery)
		}
	}
}

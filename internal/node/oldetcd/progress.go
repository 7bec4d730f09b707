package oldetcd

import (
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
)

// orderedProgress keeps the progress of all from passing a new watch's events. A stock member sends that beside
// its replies to creations, in either order, and a client would resume the new watch from it.
type orderedProgress struct {
	mu sync.Mutex
	// unanswered is at least the number of answers that are to come. A member gives none while a watch is behind.
	unanswered int
	// early is how many of those were asked for before the latest creation, and creating how many creations await their reply.
	early, creating int
	// created is the member's revision at the latest creation.
	created fleet.Revision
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
	} else if watch.GetCreateRequest() != nil {
		p.early, p.creating = p.unanswered, p.creating+1
	}
}

// misleads takes each of the member's responses, and reports whether it must be left out and asked for again.
func (p *orderedProgress) misleads(r *pb.WatchResponse) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	revision := fleet.Revision(r.Header.GetRevision())
	if r.Created {
		p.creating, p.created = max(p.creating-1, 0), revision
		return false
	} else if r.WatchId != clientv3.InvalidWatchID || r.Canceled {
		return false
	}
	if p.creating == 0 && revision > p.created { // it follows every creation, so no early one is to come
		p.unanswered, p.early = p.unanswered-p.early, 0
	}
	doubtful := p.early > 0 || p.creating > 0
	p.unanswered, p.early = max(p.unanswered-1, 0), max(p.early-1, 0)
	return doubtful
}

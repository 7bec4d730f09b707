package oldetcd

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

// freshWatches keeps one stream's watches "from now" from beginning in the past. A stock member begins them
// wherever it has come to, so they would show writes that were acknowledged before they were asked for.
type freshWatches struct {
	mu sync.Mutex
	// asked has the cluster's revision for each watch that awaits its reply, or zero if it names its own. Replies come in order.
	asked []fleet.Revision
	// after has the revision that each watch's events must follow, and latest is the highest of those.
	after  map[int64]fleet.Revision
	latest fleet.Revision
}

// ask must return before a request is passed on.
func (w *freshWatches) ask(ctx context.Context, to *target, conn *grpc.ClientConn, create *pb.WatchCreateRequest) {
	var now fleet.Revision
	for create.StartRevision == 0 && now == 0 {
		if now = to.revision(ctx); now == 0 { // root's password may have changed
			now = loggedRevision(ctx, conn)
		}
		if now == 0 && !pace.Sleep(ctx, againAfter) {
			return
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked = append(w.asked, now)
}

// amend takes the past out of a response, and reports whether anything is left to send.
func (w *freshWatches) amend(r *pb.WatchResponse) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	revision, after := fleet.Revision(r.Header.GetRevision()), w.after[r.WatchId]
	switch {
	case r.Created && len(w.asked) > 0:
		if w.asked[0] != 0 && !r.Canceled {
			after = max(w.asked[0], revision)
			w.after[r.WatchId], w.latest, r.Header.Revision = after, max(w.latest, after), int64(after)
		}
		w.asked = w.asked[1:]
	case r.Canceled:
		delete(w.after, r.WatchId)
	case len(r.Events) > 0:
		r.Events = slices.DeleteFunc(r.Events, func(e *mvccpb.Event) bool { return fleet.Revision(e.Kv.ModRevision) <= after })
		return len(r.Events) > 0
	case r.WatchId == clientv3.InvalidWatchID: // the progress of all, from which each would resume
		return revision >= w.latest
	default:
		return revision >= after
	}
	return true
}

// revision reads the old cluster's linearizably as root, who may read any key. It returns zero if that fails.
func (t *target) revision(ctx context.Context) fleet.Revision {
	client, err := t.client(root)
	if err != nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, nil), dialTimeout)
	defer cancel()
	reply, _ := pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	return fleet.Revision(reply.GetHeader().GetRevision())
}

// loggedRevision needs no login and no right, but costs the old log an entry. It returns zero if that fails.
func loggedRevision(ctx context.Context, conn *grpc.ClientConn) fleet.Revision {
	ctx, _ = withoutToken(ctx)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	reply, _ := pb.NewKVClient(conn).Txn(ctx, throughTheLog(nil))
	return fleet.Revision(reply.GetHeader().GetRevision())
}

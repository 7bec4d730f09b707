package retry

import (
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// watches is the conversation of a stream of watches. It follows each watch as the client does, and so knows the revision that is due next.
//
// A watch keeps its ID from member to member, so no response is ever changed. For that the gateway names each watch that the client leaves unnamed,
// as etcd would. The first of those is 0, which can't be asked for by name. But it is what each new stream gives its first unnamed watch.
type watches struct {
	// named has the watches whose IDs are taken, from their requests until the requests to cancel them.
	named  map[int64]*watch
	nextID int64
	// creating await their replies, which come in order. live are those that the client has been told of, until it is told of their end.
	creating []*watch
	live     map[int64]*watch
	// asked counts the requests for a watch, and askedBytes their size.
	asked, askedBytes int
	// progressDue is set while a request for the progress of all is unanswered.
	progressDue bool
	// inFragments is set between the parts of one response. lostTrack is set for good after a response that could not be read.
	inFragments, lostTrack bool
}

type watch struct {
	// create has the watch's ID and, once it is live, starts at the first revision that the client has not been told of.
	create *pb.WatchCreateRequest
	// duplicate is set if its ID was taken, cancelled once the client has asked for that, and resuming while a new member has yet to confirm it.
	duplicate, cancelled, resuming bool
}

func newWatches() *watches { return &watches{named: map[int64]*watch{}, live: map[int64]*watch{}} }

func (ws *watches) request(data []byte) []byte {
	var r pb.WatchRequest
	if proto.Unmarshal(data, &r) != nil {
		return data // the member ends the stream
	}
	switch create, cancel := r.GetCreateRequest(), r.GetCancelRequest(); {
	case create != nil:
		if create.WatchId == clientv3.AutoWatchID {
			for ws.named[ws.nextID] != nil {
				ws.nextID++
			}
			create.WatchId, ws.nextID = ws.nextID, ws.nextID+1
		}
		w := &watch{create: create, duplicate: ws.named[create.WatchId] != nil}
		if ws.creating = append(ws.creating, w); !w.duplicate {
			ws.named[create.WatchId] = w
		}
		ws.asked, ws.askedBytes = ws.asked+1, ws.askedBytes+len(data)
		return encode(&r)
	case cancel != nil && ws.named[cancel.WatchId] != nil:
		ws.named[cancel.WatchId].cancelled = true
		delete(ws.named, cancel.WatchId)
	case r.GetProgressRequest() != nil:
		ws.progressDue = true
	}
	return data
}

func (ws *watches) response(data []byte) fate {
	r, read := outline(data)
	if !read {
		ws.lostTrack = true
		return passed
	}
	ws.inFragments = r.Fragment
	after := r.GetHeader().GetRevision() + 1
	switch w := ws.live[r.WatchId]; {
	case r.Created:
		return ws.created(r)
	case r.Canceled:
		delete(ws.live, r.WatchId)
	case w != nil && len(r.Events) > 0:
		w.reach(r.Events[0].GetKv().GetModRevision() + 1)
	case w != nil:
		w.reach(after)
	case r.WatchId == clientv3.InvalidWatchID:
		ws.progressDue = false
		for _, w := range ws.live {
			if !w.resuming {
				w.reach(after)
			}
		}
	}
	return passed
}

func (ws *watches) size() int {
	return max(len(ws.named), len(ws.live)+len(ws.creating)) * (watchBytes + ws.askedBytes/max(ws.asked, 1))
}

func (w *watch) reach(revision int64) { w.create.StartRevision = max(w.create.StartRevision, revision) }

func (ws *watches) created(r *pb.WatchResponse) fate {
	if len(ws.creating) == 0 {
		ws.lostTrack = true
		return passed
	}
	w, id := ws.creating[0], ws.creating[0].create.WatchId
	ws.creating[0], ws.creating = nil, ws.creating[1:]
	refused := r.Canceled || r.WatchId != id // `etcd grpc-proxy` is refused under another ID
	switch {
	case w.resuming && refused:
		return breaks
	case w.resuming:
		w.resuming = false
		return dropped
	case refused && ws.named[id] == w:
		delete(ws.named, id)
	case !refused:
		if ws.live[id] = w; w.create.StartRevision == 0 {
			w.reach(r.GetHeader().GetRevision() + 1)
		}
	}
	return passed
}

func (ws *watches) resume() (again [][]byte, _ bool) {
	unanswered := slices.DeleteFunc(ws.creating, func(w *watch) bool { return w.resuming })
	// Whether a duplicate is refused depends on its order with the cancellations, which is not kept.
	if ws.inFragments || ws.lostTrack || slices.ContainsFunc(unanswered, func(w *watch) bool { return w.duplicate }) {
		return nil, false
	}
	ws.creating = nil
	for _, id := range slices.Sorted(maps.Keys(ws.live)) {
		ws.live[id].resuming, ws.creating = true, append(ws.creating, ws.live[id])
	}
	ws.creating = append(ws.creating, unanswered...)
	for _, w := range ws.creating {
		again = append(again, encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w.create}}))
		if w.cancelled {
			again = append(again, encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: w.create.WatchId}}}))
		}
	}
	if ws.progressDue {
		again = append(again, encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	}
	return again, true
}

// outline decodes a response with only the last of its events.
func outline(data []byte) (*pb.WatchResponse, bool) {
	const events = 11 // a field of WatchResponse
	var others, last []byte
	for rest := data; len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return nil, false
		}
		if field == events {
			last = rest[:size]
		} else {
			others = append(others, rest[:size]...)
		}
		rest = rest[size:]
	}
	r := new(pb.WatchResponse)
	return r, len(data) > 0 && proto.Unmarshal(others, r) == nil && proto.UnmarshalOptions{Merge: true}.Unmarshal(last, r) == nil
}

package member

import (
	"bytes"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// etcd's Go client resumes a watch "from now" that has heard nothing at the revision of its creation, and not after it. If that
// revision wrote a watched key, the client would get a write from before its watch. So a member that ends such a stream
// first reports that watch's progress. It does so no sooner, since a caller may take any response for a change.

// unheard is a watch "from now" that has had no response since its creation.
type unheard struct {
	request *pb.WatchCreateRequest
	created *pb.WatchResponse
}

func (w unheard) covers(key []byte) bool {
	from, end := w.request.GetKey(), w.request.GetRangeEnd()
	if len(end) == 0 {
		return bytes.Equal(key, from)
	}
	return bytes.Compare(key, from) >= 0 && (string(end) == "\x00" || bytes.Compare(key, end) < 0)
}

// moveOn is for a stream that etcd has done with. What it sends needs no round, since it only repeats a revision.
func (m *member) moveOn(client context.Context, s *partingWatches) {
	watches := s.stillUnheard()
	if len(watches) == 0 || client.Err() != nil || len(metadata.ValueFromIncomingContext(client, rpctypes.MetadataClientAPIVersionKey)) == 0 {
		return
	}
	early := make(chan []unheard, 1)
	go func() { // the disk may hang
		written := map[int64][][]byte{}
		early <- slices.DeleteFunc(watches, func(w unheard) bool {
			revision := w.created.GetHeader().GetRevision()
			if revision > m.node.KV().Rev() { // the old cluster's, which an adoption's copy has yet to be fed
				return false
			} else if written[revision] == nil {
				written[revision] = m.node.keysWrittenAt(revision)
			}
			return !slices.ContainsFunc(written[revision], w.covers)
		})
	}()
	select {
	case due := <-early:
		for _, w := range due {
			_ = s.ServerStream.SendMsg(&pb.WatchResponse{Header: w.created.Header, WatchId: w.created.WatchId}) // its client may have left
		}
	case <-time.After(partingWait):
	}
}

func (n *node) keysWrittenAt(revision int64) (keys [][]byte) {
	tx := n.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	_, rows := tx.UnsafeRange(schema.Key, firstRowOf(revision), firstRowOf(revision+1), 0)
	for _, row := range rows {
		if kv := new(mvccpb.KeyValue); proto.Unmarshal(row, kv) == nil {
			keys = append(keys, kv.Key)
		}
	}
	return keys
}

package oldetcd

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/lab/known"
)

func progressAt(revision int64) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: clientv3.InvalidWatchID, Header: &pb.ResponseHeader{Revision: revision}}
}

func watchFrom(revision int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("app/"), StartRevision: revision}}}
}

// reordering is an idle member at revision 8, whose reply to a creation overtakes its answer to the request before.
// It ignores the next request, since the new watch is still behind.
type reordering struct{ lagging }

func (reordering) Watch(s pb.Watch_WatchServer) error {
	at := &pb.ResponseHeader{Revision: 8}
	replies := [][]*pb.WatchResponse{nil, {{Header: at, Created: true}, progressAt(8), {Header: at, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 2}}}}}, nil, {progressAt(8)}}
	for _, reply := range replies {
		if _, err := s.Recv(); err != nil {
			return err
		}
		for _, r := range reply {
			if err := s.Send(r); err != nil {
				return err
			}
		}
	}
	<-s.Context().Done()
	return nil
}

func TestNoProgressPassesANewWatchsEvents(t *testing.T) {
	t.Parallel()
	old, r := grpc.NewServer(), NewRelay()
	t.Cleanup(r.Open)
	pb.RegisterKVServer(old, reordering{})
	pb.RegisterWatchServer(old, reordering{})
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	ctx, cancel := context.WithTimeout(t.Context(), adoption.Patience)
	defer cancel()
	watches, err := pb.NewWatchClient(streamsOf(t, r)).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, watches.Send(progressRequest()))
	require.NoError(t, watches.Send(watchFrom(2)))
	next := func() *pb.WatchResponse {
		news, err := watches.Recv()
		require.NoError(t, err)
		return news
	}
	require.True(t, next().Created)
	require.Len(t, next().Events, 1)
	require.EqualValues(t, clientv3.InvalidWatchID, next().WatchId, "the request is still answered")
}

func TestRequestsThatGotNoAnswerHoldProgressBackOnlyForAWhile(t *testing.T) {
	var p orderedProgress
	create := func(from, at int64) {
		p.sends(watchFrom(from))
		require.False(t, p.misleads(&pb.WatchResponse{WatchId: 7, Header: &pb.ResponseHeader{Revision: at}, Created: true}))
	}
	ignore := func(requests int) {
		for range requests {
			p.sends(progressRequest())
		}
	}
	repeats := func(at int64) (n int) {
		for p.sends(progressRequest()); p.misleads(progressAt(at)); n++ {
			p.sends(progressRequest())
		}
		return n
	}
	ignore(2)
	create(2, 8)
	require.Equal(t, 2, repeats(8))
	require.Zero(t, repeats(8))
	create(2, 8)
	require.Zero(t, repeats(9), "a later revision follows the creation")
	create(2, 9)
	require.Zero(t, repeats(9), "and ends all doubt")

	ignore(1000)
	for _, from := range []int64{0, 10} {
		create(from, 9)
		require.True(t, p.misleads(progressAt(8)), "it would resume before its start")
		require.Zero(t, repeats(9), "it has no earlier event")
	}
	create(2, 9)
	require.Equal(t, mostQueued, repeats(9))
	create(2, 9)
	require.False(t, p.misleads(&pb.WatchResponse{WatchId: 7, Events: []*mvccpb.Event{{}}}))
	require.Zero(t, repeats(9), "its event was queued behind every early answer")

	p.sends(watchFrom(2))
	p.sends(progressRequest())
	require.True(t, p.misleads(progressAt(10)), "the member may hold events until it has replied to the creation")
}

func TestARelayedStreamGetsItsLastProgressThoughAWatchBeginsLater(t *testing.T) {
	t.Parallel()
	r, _ := relayToStock(t)
	watches := watchApp(t.Context(), t, streamsOf(t, r))
	told := make(chan bool, 2)
	ask := func() {
		require.NoError(t, watches.Send(progressRequest())) // as the relay does before it ends a stream
		go func() {
			news, _ := watches.Recv()
			told <- news.GetWatchId() == clientv3.InvalidWatchID
		}()
	}
	ask()
	require.True(t, <-told)

	require.NoError(t, watches.Send(watchFrom(2)))
	succeeds(t)(watches.Recv())
	ask()
	var err error
	select {
	case isProgress := <-told:
		require.True(t, isProgress)
	case <-time.After(2 * time.Second):
		err = errors.New("the quiet watch got no progress")
	}
	known.Bug{Name: "a-later-watch-costs-a-quiet-one-its-progress", Symptom: "got no progress"}.Always(t, err)
}

package retry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// talk plays both sides of a stream of watches.
type talk struct {
	*testing.T
	*watches
}

func (t talk) create(id, from int64) (named int64) {
	var sent pb.WatchRequest
	create := &pb.WatchCreateRequest{Key: []byte("k"), WatchId: id, StartRevision: from}
	require.NoError(t, proto.Unmarshal(t.request(encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})), &sent))
	return sent.GetCreateRequest().WatchId
}

func (t talk) cancel(id int64) {
	t.request(encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}))
}

func (t talk) says(revision int64, r *pb.WatchResponse, events ...int64) fate {
	r.Header = &pb.ResponseHeader{Revision: revision}
	for _, at := range events {
		r.Events = append(r.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: at}})
	}
	return t.response(encode(r))
}

func (t talk) resumesWith(want ...string) {
	t.Helper()
	requests, resumable := t.resume()
	require.True(t, resumable)
	var got []string
	for _, data := range requests {
		var r pb.WatchRequest
		require.NoError(t, proto.Unmarshal(data, &r))
		switch create, cancel := r.GetCreateRequest(), r.GetCancelRequest(); {
		case create != nil:
			got = append(got, fmt.Sprintf("%d from %d", create.WatchId, create.StartRevision))
		case cancel != nil:
			got = append(got, fmt.Sprint("cancel ", cancel.WatchId))
		default:
			got = append(got, "progress")
		}
	}
	require.Equal(t, want, got)
}

func (t talk) cannotResume() {
	t.Helper()
	_, resumable := t.resume()
	require.False(t, resumable)
}

func TestAWatchResumesAfterWhatItsClientWasTold(t *testing.T) {
	w := talk{t, newWatches()}
	require.Equal(t, []int64{0, 1, 2}, []int64{w.create(0, 0), w.create(1, 3), w.create(0, 500)})
	for id := range int64(3) {
		require.Equal(t, passed, w.says(10, &pb.WatchResponse{WatchId: id, Created: true}))
	}
	w.says(20, &pb.WatchResponse{WatchId: 1}, 4, 5) // it is behind, so its header says nothing of it
	w.resumesWith("0 from 11", "1 from 6", "2 from 500")

	require.Equal(t, dropped, w.says(30, &pb.WatchResponse{WatchId: 0, Created: true}))
	w.says(30, &pb.WatchResponse{WatchId: 0})
	w.resumesWith("0 from 31", "1 from 6", "2 from 500")

	for id := range int64(3) {
		require.Equal(t, dropped, w.says(40, &pb.WatchResponse{WatchId: id, Created: true}))
	}
	w.request(encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	w.says(50, &pb.WatchResponse{WatchId: -1})
	w.resumesWith("0 from 51", "1 from 51", "2 from 500")
}

func TestUnansweredRequestsFollowTheResumedWatches(t *testing.T) {
	w := talk{t, newWatches()}
	w.create(0, 0)
	w.create(7, 0)
	w.create(8, 0)
	for _, id := range []int64{0, 7, 8} {
		w.says(10, &pb.WatchResponse{WatchId: id, Created: true})
	}
	w.says(10, &pb.WatchResponse{WatchId: 8, Canceled: true, CompactRevision: 9})
	w.cancel(0)
	w.says(10, &pb.WatchResponse{WatchId: 0, Canceled: true})
	w.cancel(7)
	w.cancel(1) // there is none yet
	w.create(7, 2)
	require.EqualValues(t, 1, w.create(0, 0), "no ID is given twice")
	w.request(encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	w.resumesWith("7 from 11", "cancel 7", "7 from 2", "1 from 0", "progress")

	require.Equal(t, dropped, w.says(20, &pb.WatchResponse{WatchId: 7, Created: true}))
	require.Equal(t, passed, w.says(20, &pb.WatchResponse{WatchId: 7, Canceled: true}))
	require.Equal(t, passed, w.says(20, &pb.WatchResponse{WatchId: 7, Created: true}))
	require.Equal(t, passed, w.says(20, &pb.WatchResponse{WatchId: -1, Created: true, Canceled: true}))
	w.resumesWith("7 from 2", "progress")
}

func TestAStreamIsLeftToItsClientIfItsPlaceIsUnsure(t *testing.T) {
	begin := func() talk {
		w := talk{t, newWatches()}
		w.create(5, 0)
		w.says(10, &pb.WatchResponse{WatchId: 5, Created: true})
		return w
	}
	w := begin()
	w.says(11, &pb.WatchResponse{WatchId: 5, Fragment: true}, 11)
	w.cannotResume()

	w = begin()
	w.says(11, &pb.WatchResponse{WatchId: 5, Fragment: true}, 11)
	w.says(11, &pb.WatchResponse{WatchId: 5}, 11)
	w.resumesWith("5 from 12")
	require.Equal(t, breaks, w.says(11, &pb.WatchResponse{WatchId: -1, Created: true, Canceled: true}), "its login may have ended")

	w = begin()
	require.Equal(t, passed, w.response(nil))
	w.cannotResume()

	w = begin()
	w.create(5, 0)
	w.cannotResume()
}

func TestUnansweredRenewalsAreSentAgainInTheirOrder(t *testing.T) {
	r := newRenewals()
	var asked [][]byte
	for i := range int64(100) {
		asked = append(asked, r.request(encode(&pb.LeaseKeepAliveRequest{ID: i * 7 % 30})))
	}
	r.response(encode(&pb.LeaseKeepAliveResponse{ID: 0, TTL: 5}))
	r.response(encode(&pb.LeaseKeepAliveResponse{ID: 7, TTL: 5}))
	again, _ := r.resume()
	require.Equal(t, asked[2:], again)
}

func TestALaterMemberIsToldTheTimeThatIsLeft(t *testing.T) {
	for timeout, want := range map[string]string{"2S": "1501m", "1999999u": "1500m", "100m": "1m", "99999999H": "", "S": "", "5x": ""} {
		left, _ := timeLeft(timeout, time.Second/2)
		require.Equal(t, want, left, timeout)
	}
}

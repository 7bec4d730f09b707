package oldetcd

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
)

// idling is an old member whose tokens have all run out by the time that its watch has events.
type idling struct {
	pb.UnimplementedKVServer
	pb.UnimplementedAuthServer
	pb.UnimplementedWatchServer
	users   atomic.Pointer[pb.AuthStatusResponse]
	refused atomic.Int64
	events  chan *pb.WatchResponse
}

func (o *idling) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	if len(metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)) > 0 {
		o.refused.Add(1)
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return new(pb.TxnResponse), nil
}

func (o *idling) AuthStatus(context.Context, *pb.AuthStatusRequest) (*pb.AuthStatusResponse, error) {
	return o.users.Load(), nil
}

func (o *idling) Watch(s pb.Watch_WatchServer) error {
	for news := (&pb.WatchResponse{Header: new(pb.ResponseHeader), Created: true}); s.Send(news) == nil; {
		select {
		case news = <-o.events:
		case <-s.Context().Done():
			return nil
		}
	}
	return nil
}

func usersAt(enabled bool, users uint64, keys int64) *pb.AuthStatusResponse {
	return &pb.AuthStatusResponse{Header: &pb.ResponseHeader{Revision: keys}, Enabled: enabled, AuthRevision: users}
}

// watchIdling returns a relayed stream that has had its first response.
func watchIdling(t *testing.T, users *pb.AuthStatusResponse, part func(func())) (*idling, pb.Watch_WatchClient) {
	old, member, r := grpc.NewServer(), &idling{events: make(chan *pb.WatchResponse, 10)}, NewRelay()
	t.Cleanup(r.Open)
	member.users.Store(users)
	pb.RegisterKVServer(old, member)
	pb.RegisterAuthServer(old, member)
	pb.RegisterWatchServer(old, member)
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	ctx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "idle", rpctypes.MetadataClientAPIVersionKey, "3.7")
	watches, err := pb.NewWatchClient(partingStreamsOf(t, r, part)).Watch(ctx)
	require.NoError(t, err)
	succeeds(t)(watches.Recv())
	return member, watches
}

func TestARelayedStreamOutlivesItsTokenWhileTheUsersStand(t *testing.T) {
	t.Parallel()
	old, watches := watchIdling(t, usersAt(true, 5, 1), nil)
	passes := func(revision int64) {
		old.events <- event(0, "k", revision)
		news, err := watches.Recv()
		require.NoError(t, err)
		require.Equal(t, revision, news.Events[0].Kv.ModRevision)
	}
	old.users.Store(usersAt(true, 5, 3))
	passes(2)
	old.users.Store(usersAt(true, 6, 4))
	passes(3) // by the same answer
	require.Less(t, old.refused.Load(), int64(100), "each try delays the event")

	old.events <- event(0, "k", 4)
	news, err := watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), news)
}

func TestAStreamFromBeforeAuthWasOnDoesNotOutliveItsToken(t *testing.T) {
	t.Parallel()
	old, watches := watchIdling(t, usersAt(false, 5, 1), nil)
	old.users.Store(usersAt(true, 5, 2))
	old.events <- event(0, "k", 2)
	news, err := watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), news)
}

func TestWatchesAreToldTheirProgressUpToAWithheldEvent(t *testing.T) {
	t.Parallel()
	told := make(chan struct{})
	old, watches := watchIdling(t, usersAt(true, 5, 1), func(ask func()) {
		ask()
		<-told
	})
	old.users.Store(usersAt(true, 6, 20))
	for _, news := range []*pb.WatchResponse{event(1, "secret", 10), event(2, "secret", 12), {WatchId: -1}} {
		news.Header = &pb.ResponseHeader{Revision: 20}
		old.events <- news
		got, err := watches.Recv()
		require.NoError(t, err)
		require.Empty(t, got.Events)
		require.Equal(t, news.WatchId, got.WatchId)
		require.EqualValues(t, 9, got.Header.Revision)
	}
	close(told)
	_, err := watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestNoProgressFollowsAFragment(t *testing.T) {
	t.Parallel()
	old, watches := watchIdling(t, usersAt(true, 5, 1), func(func()) { t.Error("the stream parted") })
	old.users.Store(usersAt(true, 5, 2))
	first := event(0, "k", 2)
	first.Fragment = true
	old.events <- first
	succeeds(t)(watches.Recv())
	old.users.Store(usersAt(true, 6, 3))
	old.events <- event(0, "k", 3)
	_, err := watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func refusedAsOld() *pb.WatchResponse {
	return &pb.WatchResponse{Header: new(pb.ResponseHeader), WatchId: -1, Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCAuthOldRevision.Error()}
}

func TestAWatchWhoseLoginWasOvertakenIsNotCancelled(t *testing.T) {
	t.Parallel()
	told := make(chan struct{})
	old, watches := watchIdling(t, usersAt(true, 5, 1), func(ask func()) {
		ask()
		<-told
	})
	old.events <- refusedAsOld()
	old.events <- &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 20}}
	news, err := watches.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 20, news.Header.Revision, news)
	close(told)
	_, err = watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestAClientThatDoesNotLogInAgainIsToldThatItsTokenIsOld(t *testing.T) {
	t.Parallel()
	var o overtaken
	check := func(after time.Duration, fields ...string) error {
		return o.check(metadata.NewIncomingContext(t.Context(), metadata.Pairs(fields...)), []proto.Message{refusedAsOld()}, time.Time{}.Add(after))
	}
	const token, version = "token", "client-api-version"
	require.NoError(t, check(0, token, "a"), "only etcd's Go client is known to log in again")
	require.Error(t, check(0, token, "a", version, "3.7"))
	require.Error(t, check(loginAgainFor, token, "b", version, "3.7"))
	require.NoError(t, check(loginAgainFor, token, "a", version, "3.7"))
}

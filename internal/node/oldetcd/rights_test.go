package oldetcd

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
)

func event(watch int64, key string, revision int64) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: watch, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision}}}}
}

// distant is an old member that is slow to answer, and has a burst of events, each of another key.
type distant struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	events    int64
	questions atomic.Int64
}

func (d *distant) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	d.questions.Add(1)
	time.Sleep(20 * time.Millisecond)
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: d.events}}, nil
}

func (d *distant) Watch(s pb.Watch_WatchServer) error {
	for i := range d.events {
		if err := s.Send(event(0, fmt.Sprint(i), i+1)); err != nil {
			return err
		}
	}
	return nil
}

func TestARelayedWatchWaitsNoRoundTripForEachMessage(t *testing.T) {
	t.Parallel()
	old, member, r := grpc.NewServer(), &distant{events: 2000}, NewRelay()
	t.Cleanup(r.Open)
	pb.RegisterKVServer(old, member)
	pb.RegisterWatchServer(old, member)
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	watches, err := pb.NewWatchClient(streamsOf(t, r)).Watch(t.Context())
	require.NoError(t, err)
	for i := range member.events {
		news, err := watches.Recv()
		require.NoError(t, err)
		require.Equal(t, i+1, news.Events[0].Kv.ModRevision)
		require.Less(t, member.questions.Load(), member.events/4)
	}
	_, err = watches.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func TestOneCheckOfRightsCoversEachMessageAndNoMore(t *testing.T) {
	t.Parallel()
	_, direct := relayToStock(t)
	asRoot, asApp := withUsers(t, direct)
	succeeds(t)(direct.RoleGrantPermission(asRoot, "app", "web/", "web0", clientv3.PermissionType(clientv3.PermRead)))
	check := func(ctx context.Context, messages ...proto.Message) codes.Code {
		return status.Code(checkRights(ctx, direct.ActiveConnection(), messages, nil))
	}
	require.Equal(t, codes.OK, check(asApp, event(0, "app/a", 1), event(1, "web/a", 1), event(0, "app/b", 1)))
	require.Equal(t, codes.Unavailable, check(asApp, event(0, "app/a", 1), event(1, "secret", 1), event(0, "app/b", 1)))
	require.Equal(t, codes.Unavailable, check(asApp, event(0, "app/a", 1), event(0, "secret", 1), event(0, "app/b", 1)))

	sameID := &pb.WatchResponse{Created: true}
	require.Equal(t, codes.OK, check(asApp, event(0, "app/a", 1), sameID, event(0, "web/a", 1)))
	require.Equal(t, codes.Unavailable, check(asApp, event(0, "secret", 1), sameID, event(0, "web/a", 1)))

	briefly, cancel := context.WithTimeout(asApp, time.Second)
	defer cancel()
	require.Equal(t, codes.DeadlineExceeded, check(briefly, event(0, "app/a", 1), event(1, "web/a", 2), event(0, "app/b", 1)), "no member has applied revision 2")
}

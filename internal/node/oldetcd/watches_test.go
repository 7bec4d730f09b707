package oldetcd

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"requorum/internal/core/adoption"
)

// lagging is a stock member at revision 5 of a cluster that has reached 7. It then catches up, and goes on to 8.
type lagging struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
}

func (lagging) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 7}}, nil
}

// Txn follows the events.
func (lagging) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 8}}, nil
}

func (lagging) Watch(s pb.Watch_WatchServer) error {
	for id := int64(0); ; id++ {
		if _, err := s.Recv(); err != nil {
			return err
		}
		at := func(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }
		put := func(revision int64) *mvccpb.Event { return &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision}} }
		for _, r := range []*pb.WatchResponse{
			{WatchId: id, Header: at(5), Created: true},
			{WatchId: id, Header: at(6), Events: []*mvccpb.Event{put(6)}},
			{WatchId: id, Header: at(6)},
			{WatchId: id, Header: at(8), Events: []*mvccpb.Event{put(7), put(8)}},
		} {
			if err := s.Send(r); err != nil {
				return err
			}
		}
	}
}

func serve(t *testing.T, s *grpc.Server) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = s.Serve(l) }()
	t.Cleanup(s.Stop)
	return l.Addr().String()
}

func TestAWatchFromNowShowsNoEarlierWrite(t *testing.T) {
	old, r := grpc.NewServer(), NewRelay()
	defer r.Open()
	pb.RegisterKVServer(old, lagging{})
	pb.RegisterWatchServer(old, lagging{})
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	member := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		return r.Stream(t.Context(), s, pb.Watch_Watch_FullMethodName, nil)
	}))
	conn, err := grpc.NewClient(serve(t, member), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	watches, err := pb.NewWatchClient(conn).Watch(t.Context())
	require.NoError(t, err)
	// Each response is its header's revision, and then its events'.
	watch := func(from int64) (told [][]int64) {
		require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: from}}}))
		for len(told) == 0 || told[len(told)-1][0] < 8 {
			news, err := watches.Recv()
			require.NoError(t, err)
			revisions := []int64{news.Header.Revision}
			for _, e := range news.Events {
				revisions = append(revisions, e.Kv.ModRevision)
			}
			told = append(told, revisions)
		}
		return told
	}
	require.Equal(t, [][]int64{{7}, {8, 8}}, watch(0))
	require.Equal(t, [][]int64{{5}, {6, 6}, {6}, {8, 7, 8}}, watch(6), "one that names its revision is left alone")
}

func TestAStreamOfWatchesPartsBeforeItsMemberLeaves(t *testing.T) {
	old, r := grpc.NewServer(), NewRelay()
	defer r.Open()
	pb.RegisterWatchServer(old, lagging{})
	r.Point(adoption.Source{Endpoints: []string{"http://" + serve(t, old)}}, 0, true)
	leaving, leave := context.WithCancel(t.Context())
	leave()
	parted := make(chan bool, 1)
	member := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		return r.Stream(leaving, s, pb.Watch_Watch_FullMethodName, func(func()) { parted <- true })
	}))
	conn, err := grpc.NewClient(serve(t, member), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	watches, err := pb.NewWatchClient(conn).Watch(t.Context())
	require.NoError(t, err)
	_, err = watches.Recv()
	require.Error(t, err)
	require.Len(t, parted, 1)
}

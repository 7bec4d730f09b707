package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/lab/slow"
	"requorum/internal/node/jsonapi"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/pki"
)

func TestACancelledReplyThatGRPCDropsGivesUpItsShare(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		call, cancel := context.WithCancel(t.Context())
		sent := false
		data, err := replyCodec{}.Marshal(leavingReply{call, &pb.PutRequest{Value: make([]byte, 2*freeReply)}, func() {}, func() { sent = true }})
		require.NoError(t, err)
		data.Ref() // as it is queued
		if cancelled {
			cancel()
		}
		data.Free()
		cancel()
		data.Ref() // as the writer takes it from the queue
		data.Free()
		require.Equal(t, cancelled, sent)
		data.Free()
		require.True(t, sent)
	}
}

func TestTheRangesThatATransactionComparesCountAsItsListings(t *testing.T) {
	compare := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k"), RangeEnd: []byte("l")}}}
	loads := loadsOf(compare, livegate.Changes(compare))
	require.Len(t, loads, 1)
	require.Equal(t, "l", string(loads[0].RangeEnd))
}

// tricklingConn reads about 400 KB/s, which is too much to be cut off for.
type tricklingConn struct {
	net.Conn
	read *atomic.Int64
}

func (c tricklingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 400_000)
	c.read.Add(int64(n))
	return n, err
}

func TestASlowReaderHoldsUpNoListingOfSmallValues(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const tiny = 20
	p := holding(t, replyBudget>>20+1)
	client := p.client()
	for i := range tiny {
		p.c.put(client, fmt.Sprint("tiny", i), "v")
	}
	var read atomic.Int64
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(p.c.tenant.Client(pki.Member))),
		grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			raw, err := net.Dial("tcp", address)
			return tricklingConn{raw, &read}, err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		_, _ = pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}, grpc.MaxCallRecvMsgSize(jsonapi.MaxReplyBytes), grpc.WaitForReady(true))
	}()
	require.Eventually(t, func() bool { return read.Load() > freeReply/2 }, soon, time.Millisecond)

	listed, err := client.Get(p.c.context(), "tiny", clientv3.WithFromKey())
	require.NoError(t, err)
	require.Len(t, listed.Kvs, tiny)
	eventually(t, func() error {
		return errOf(client.Delete(p.c.context(), "tiny", clientv3.WithPrefix(), clientv3.WithPrevKV()))
	})
}

func TestAConnectionThatAlsoOffersHTTP1TakesHundredsOfStreams(t *testing.T) {
	t.Parallel()
	p := holding(t, 0)
	config := p.c.tenant.Client(pki.Member)
	config.NextProtos = []string{"h2", "http/1.1"}
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(t, err)
	defer conn.Close()
	ctx := p.c.context()
	for range 300 {
		require.NoError(t, errOf(pb.NewWatchClient(conn).Watch(ctx, grpc.WaitForReady(true))))
	}
}

func TestARequestForProgressIsAnsweredThoughAWatchIsCreatedBesideIt(t *testing.T) {
	t.Parallel()
	p := holding(t, 1)
	watches := pb.NewWatchClient(p.dial(p.c.tenant))
	progress := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}
	create := func(from int64) *pb.WatchRequest {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: from}}}
	}
	for try := range int64(30) {
		stream, err := watches.Watch(p.c.context())
		require.NoError(t, err)
		require.NoError(t, errors.Join(stream.Send(create(0)), stream.Send(progress), stream.Send(create(try%2))))
		for created := true; created; {
			reply, err := stream.Recv()
			require.NoError(t, err)
			created = reply.Created
		}
	}
}

func TestAReadThatHasPassedTheGateNeedsNothingThatARecoveryEnds(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, _ *standIn) {
		frozen, list := new(raftPort), &pb.MemberListRequest{Linearizable: true}
		for _, req := range []any{new(pb.AuthUserGetRequest), new(pb.AlarmRequest), list} {
			require.NoError(t, errOf(g.Unary(t.Context(), req, nil, func(ctx context.Context, _ any) (any, error) {
				return nil, frozen.Propose(ctx, []byte("read"))
			})), "its entry waits for the next generation")
		}
		require.False(t, list.Linearizable)
	})
}

// lastRange notes the request of a Get.
type lastRange struct {
	pb.KVClient
	request *pb.RangeRequest
}

func (l *lastRange) Range(_ context.Context, r *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	l.request = r
	return new(pb.RangeResponse), nil
}

func TestAnElectionsReadsMakeNoRoundOfTheirOwn(t *testing.T) {
	etcd := new(lastRange)
	require.NoError(t, errOf(localReads{clientv3.NewKVFromKVClient(etcd, nil)}.Get(t.Context(), "name/", clientv3.WithFirstCreate()...)))
	require.True(t, etcd.request.Serializable)
	require.EqualValues(t, 1, etcd.request.Limit)
}

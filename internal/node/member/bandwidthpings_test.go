package member

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/wire/pki"
)

type countedWrites struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedWrites) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestASmallCallCostsItsClientOnePacket(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	var writes atomic.Int64
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(c.tenant.Client(pki.Member))),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return countedWrites{raw, &writes}, err
		}))
	require.NoError(t, err)
	defer conn.Close()
	const calls = 200
	kv, large := pb.NewKVClient(conn), make([]byte, 1<<20)
	for range calls {
		require.NoError(t, errOf(kv.Range(c.context(), &pb.RangeRequest{Key: key})))
		time.Sleep(2 * time.Millisecond) // or else a ping shares the next call's packet
	}
	require.Less(t, writes.Load(), int64(calls*3/2))

	require.NoError(t, errOf(kv.Put(c.context(), &pb.PutRequest{Key: key, Value: large})))
	reply, err := kv.Range(c.context(), &pb.RangeRequest{Key: key})
	require.NoError(t, err)
	require.Equal(t, large, reply.Kvs[0].Value)
}

func TestAPingIsAnsweredOnceTheWindowMatters(t *testing.T) {
	t.Parallel()
	var pings bandwidthPings
	keepAlive, large := slices.Concat(bandwidthAnswer[:9], make([]byte, 8)), make([]byte, worthMeasuring)
	require.Empty(t, pings.filter(bandwidthAnswer, true))
	require.Equal(t, keepAlive, pings.filter(keepAlive, true))
	require.Equal(t, large, pings.filter(large, false), "never within a frame")
	require.Equal(t, bandwidthAnswer, pings.filter(large, true)[:len(bandwidthAnswer)])
	require.Equal(t, bandwidthAnswer, pings.filter(bandwidthAnswer, true), "at once while replies are large")
}

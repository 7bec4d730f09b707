package member

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/jsonapi"
	"requorum/internal/node/limits"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
)

// holding returns a lone voter with so many values of 1 MiB, under keys that begin with k.
func holding(t *testing.T, values int) *process {
	p := newCluster(t).form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	for i := range values {
		p.c.put(client, fmt.Sprint("k", i), strings.Repeat("v", 1<<20))
	}
	return p
}

func TestManyListingsAtOnceTakeTheMemoryOfAFew(t *testing.T) {
	t.Parallel()
	values, listings := 16, 96
	if testing.Short() {
		values, listings = 9, 9
	}
	p := holding(t, values)
	ctx, web := p.c.context(), webClient(p.c.tenant.Client(pki.Member))
	var all errgroup.Group
	for i := range listings {
		client, list := p.client(), clientv3.OpGet("k", clientv3.WithPrefix())
		all.Go(func() error {
			if i%8 == 0 {
				reply, err := web.Post(p.Address.ClientURL()+"/v3/kv/range", "application/json", strings.NewReader(`{"key":"aw==","range_end":"bA=="}`))
				if err != nil {
					return err
				}
				defer reply.Body.Close()
				_, err = io.CopyN(io.Discard, reply.Body, int64(values)<<20)
				return err
			}
			_, err := client.Do(ctx, []clientv3.Op{list, clientv3.OpTxn(nil, []clientv3.Op{list}, nil), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("a", "b"), list}, nil)}[i%3])
			return err
		})
	}
	done := make(chan error, 1)
	go func() { done <- all.Wait() }()
	var peak int64
	for ; len(done) == 0; time.Sleep(5 * time.Millisecond) {
		peak = max(peak, limits.Host.Own(p.cmd.Process.Pid))
	}
	require.NoError(t, <-done)
	t.Logf("the member's peak was %d MiB", peak>>20)
	if !testing.Short() { // the race detector multiplies both the memory and the time
		require.Less(t, peak, int64(values*listings<<20)*3/4)
	}
}

// pausingConn stops reading in the middle of a large reply.
type pausingConn struct {
	net.Conn
	until context.Context
	read  *atomic.Int64
}

func (c pausingConn) Read(p []byte) (int, error) {
	if c.read.Load() > freeReply/2 {
		<-c.until.Done()
	}
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestAClientThatStopsReadingHoldsUpOnlyListingsAndNotForLong(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const values = replyBudget>>20 + 1
	p := holding(t, values)
	var read atomic.Int64
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(p.c.tenant.Client(pki.Member))),
		grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			raw, err := net.Dial("tcp", address)
			return pausingConn{raw, t.Context(), &read}, err
		}))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		_, _ = pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}, grpc.MaxCallRecvMsgSize(jsonapi.MaxReplyBytes))
	}()
	require.Eventually(t, func() bool { return read.Load() > freeReply/2 }, soon, time.Millisecond)

	client, listed := p.client(), make(chan error, 1)
	go func() {
		_, err := client.Get(p.c.context(), "k", clientv3.WithPrefix())
		listed <- err
	}()
	require.Len(t, p.c.get(client, "k1"), 1<<20)
	require.Empty(t, listed)
	require.NoError(t, <-listed)
}

func TestAClientIsNotCutOffWhileTheMemberEncodesItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, clients := newReplies(), &clientListener{leaving: t.Context()}
		conn := &clientConn{of: clients}
		conn.Conn, _ = net.Pipe()
		conn.leaving, conn.leave = context.WithCancel(t.Context())
		clients.conns.Store(conn.RemoteAddr().String(), conn)
		share, err := r.take(t.Context(), replyBudget)
		require.NoError(t, err)
		go func() { _, _ = r.take(t.Context(), replyBudget) }()
		r.named(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			fields := metadata.Pairs(jsonapi.FromField, conn.RemoteAddr().String(), exchangeField, req.Header.Get("Grpc-Metadata-"+exchangeField))
			call := peer.NewContext(metadata.NewIncomingContext(t.Context(), fields), &peer.Peer{Addr: conn.RemoteAddr()})
			r.untilSent(call, clients, new(pb.RangeResponse), replyBudget, share)
			time.Sleep(10 * takeWithin)
			require.NoError(t, conn.leaving.Err())
			_, _ = w.Write([]byte("{"))
			time.Sleep(2 * takeWithin)
			require.Error(t, conn.leaving.Err())
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v3/kv/range", nil))
	})
}

func TestASlowReaderHoldsUpNoListingForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, clients := newReplies(), &clientListener{leaving: t.Context()}
		conn := &clientConn{of: clients}
		conn.Conn, _ = net.Pipe()
		conn.leaving, conn.leave = context.WithCancel(t.Context())
		clients.conns.Store(conn.RemoteAddr().String(), conn)
		share, err := r.take(t.Context(), replyBudget)
		require.NoError(t, err)
		call := peer.NewContext(t.Context(), &peer.Peer{Addr: conn.RemoteAddr()})
		r.untilSent(call, clients, new(pb.RangeResponse), replyBudget, share).(leavingReply).encoded()
		go func() {
			for pace.Sleep(conn.leaving, takeWithin/2) {
				conn.written.Add(leastTaken)
			}
		}()
		listing, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, result := r.take(listing, smallReply+1)
		known.Bug{Name: "a-slow-reader-holds-up-large-listings", Symptom: context.DeadlineExceeded.Error()}.Always(t, result)
	})
}

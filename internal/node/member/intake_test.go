package member

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/intake"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
)

// putter makes one try of a put.
type putter func(ctx context.Context, key string, value []byte) error

// putters has each way in which a put can reach a member.
var putters = map[string]func(*process) putter{
	"gRPC": func(p *process) putter { return grpcPutter(p, nil) },
	// A client that offers HTTP/1.1 too is served by net/http.
	"gRPC through net/http": func(p *process) putter { return grpcPutter(p, []string{"h2", "http/1.1"}) },
	"JSON by HTTP/1":        func(p *process) putter { return jsonPutter(p, false) },
	"JSON by HTTP/2":        func(p *process) putter { return jsonPutter(p, true) },
}

func grpcPutter(p *process, protocols []string) putter {
	config := p.c.tenant.Client(pki.Member)
	config.NextProtos = protocols
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(p.c.t, err)
	p.c.t.Cleanup(func() { _ = conn.Close() })
	return func(ctx context.Context, key string, value []byte) error {
		return errOf(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(key), Value: value}))
	}
}

// jsonPutter gives a request's length only with HTTP/1.
func jsonPutter(p *process, http2 bool) putter {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: p.c.tenant.Client(pki.Member), ForceAttemptHTTP2: http2}}
	p.c.t.Cleanup(client.CloseIdleConnections)
	return func(ctx context.Context, key string, value []byte) error {
		text, _ := json.Marshal(map[string][]byte{"key": []byte(key), "value": value}) // bytes always can be
		var body io.Reader = bytes.NewReader(text)
		if http2 {
			body = io.MultiReader(body)
		}
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, p.Address.ClientURL()+"/v3/kv/put", body) // the URL is sound
		reply, err := client.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if text, err = io.ReadAll(reply.Body); err == nil && reply.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", reply.Status, text)
		}
		return err
	}
}

func awaitMeter(t *testing.T, meter func() float64, want func(float64) bool) {
	t.Helper()
	require.Eventually(t, func() bool { return want(meter()) }, soon, 5*time.Millisecond)
}

// It runs by itself. A member that other tests have starved is overloaded by this burst, and is then right to refuse some of it.
func TestABurstOfLargePutsWaitsUnreadAndNoneIsRefused(t *testing.T) {
	slow.Test(t)
	puts := 300
	if testing.Short() {
		puts = 80
	}
	for name, dial := range putters {
		t.Run(name, func(t *testing.T) { // one at a time, for the sake of the test's own memory
			p := holding(t, 0)
			put, value, held := dial(p), bytes.Repeat([]byte("v"), 1<<20), p.meter("etcd_server_proposals_pending")
			var all errgroup.Group
			for range puts {
				all.Go(func() error {
					return pace.Poll(p.c.bulkContext(), func() (bool, error) {
						err := put(t.Context(), "k", value)
						if err != nil && strings.Contains(err.Error(), "too many requests") {
							return false, err
						}
						return err == nil, nil // a starved member may time a write out
					})
				})
			}
			done := make(chan error, 1)
			go func() { done <- all.Wait() }()
			for ; len(done) == 0; time.Sleep(5 * time.Millisecond) {
				require.LessOrEqual(t, held(), float64((intake.MostBytes+intake.MostReserved)>>20+4))
			}
			require.NoError(t, <-done)
			awaitMeter(t, p.meter("requorum_member_request_bytes"), func(bytes float64) bool { return bytes == 0 })
		})
	}
}

func TestAWriteWhoseCallerLeavesTheQueueIsNeverMade(t *testing.T) {
	t.Parallel()
	const puts = 400
	for name, dial := range putters {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := c.form(2)
			serve(time.Hour, members...)
			p := members[0]
			put, waiting, dropped := dial(p), p.meter("requorum_member_waiting"), p.meter("requorum_member_dropped_total")
			for try := 0; dropped() == 0; try++ { // a starved member may send its queue back before the callers leave
				require.Less(t, try, 10)
				members[1].signal(syscall.SIGSTOP)
				ctx, leave := context.WithCancel(t.Context())
				var all sync.WaitGroup
				for i := range puts {
					all.Go(func() { _ = put(ctx, fmt.Sprint(try, "/", i), nil) }) // none can succeed
				}
				underWay := p.meter("requorum_member_under_way")
				_ = pace.Poll(c.contextFor(intake.StuckAfter), func() (bool, error) { return underWay()+waiting() == puts, nil }) // see above
				leave()
				all.Wait()
				awaitMeter(t, waiting, func(calls float64) bool { return calls == 0 })
				members[1].signal(syscall.SIGCONT)
				client := p.client()
				c.put(client, "after", "")
				stored, err := client.Get(c.context(), fmt.Sprint(try, "/"), clientv3.WithPrefix(), clientv3.WithCountOnly())
				require.NoError(t, err)
				require.LessOrEqual(t, float64(stored.Count), puts-dropped())
			}
		})
	}
}

func TestARefusedWriteIsNeverMadeAndAnAnsweredOneIs(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	p := holding(t, 0)
	kv, client := pb.NewKVClient(p.dial(p.c.tenant)), p.client()
	for batch := range 20 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("c", batch, "/", i), ""))
		}
		eventually(t, func() error { return errOf(client.Txn(p.c.context()).Then(puts...).Commit()) })
	}
	// Each write also counts those keys, once more for every 100 ms that the test has run. So however quick the machine is,
	// the member soon answers fewer in a second than there are writers.
	began := time.Now()
	count := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("c"), RangeEnd: []byte("d"), CountOnly: true}}}
	write := func(key string) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}
		counts := slices.Repeat([]*pb.RequestOp{count}, min(int(time.Since(began)/(100*time.Millisecond)), 127))
		return errOf(kv.Txn(ctx, &pb.TxnRequest{Success: append(counts, put)}))
	}
	var ends sync.Map
	var refused, made atomic.Int64
	var all sync.WaitGroup
	for range 2000 {
		all.Go(func() {
			for refused.Load() < 100 && time.Since(began) < 2*soon {
				time.Sleep(rand.N(time.Second))
				key := fmt.Sprint("k", made.Add(1))
				err := write(key)
				if ends.Store(key, err); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
					refused.Add(1)
				}
			}
		})
	}
	all.Wait()
	require.NotZero(t, refused.Load())
	p.c.put(client, "after", "")
	reply, err := client.Get(p.c.context(), "k", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	require.NoError(t, err)
	stored := map[any]bool{}
	for _, kv := range reply.Kvs {
		stored[string(kv.Key)] = true
	}
	for key, end := range ends.Range {
		if err, _ := end.(error); err == nil || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			require.Equal(t, err == nil, stored[key], "%s got %v", key, err)
		}
	}
}

func TestLocksWatchesAndSilentConnectionsThatWaitHoldNoPlace(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const each = 300
	p := holding(t, 0)
	ctx, conn, client := p.c.bulkContext(), p.dial(p.c.tenant), p.client()
	for i := range each {
		silent, err := net.Dial("tcp", p.Address.Client)
		require.NoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
		go tls.Client(deaf{silent}, &tls.Config{ServerName: "member"}).Handshake() //nolint:errcheck // it stops after its hello
		watch, err := pb.NewWatchClient(conn).Watch(ctx)
		require.NoError(t, err)
		if i%2 == 0 { // the others never ask for anything
			require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("w")}}}))
		}
		require.NoError(t, errOf(client.Grant(ctx, 600)))
	}
	leases, err := client.Leases(ctx)
	require.NoError(t, err)
	for _, lease := range leases.Leases {
		go func() { // all but one wait for good, and a starved member may time one out before it has joined the queue
			_ = pace.Poll(ctx, func() (bool, error) { // it ends with the test
				return errOf(v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease.ID)})) == nil, nil
			})
		}()
	}
	fresh := p.client()
	eventually(t, func() error {
		if reply, err := fresh.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly()); err != nil || reply.Count != each {
			return fmt.Errorf("%v, %w", reply, err)
		}
		return nil
	})
	awaitMeter(t, p.meter("requorum_member_under_way"), func(calls float64) bool { return calls == 0 })
}

// deaf is a connection whose reads fail.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestLateRenewalsOfManyStreamsShareAConnectionToTheLeader(t *testing.T) {
	t.Parallel()
	const streams = 100
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	connections := behindSlowLink(members[0], members[1], 20*time.Millisecond)
	ctx, client := c.context(), pb.NewLeaseClient(members[1].dial(c.tenant))
	// No poll renews a lease that does not exist, so each of these is a call to the leader.
	renew := func(id int64) error {
		return pace.Poll(ctx, func() (bool, error) {
			stream, err := client.LeaseKeepAlive(ctx)
			return err == nil && stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) == nil && errOf(stream.Recv()) == nil, nil
		})
	}
	require.NoError(t, renew(1))
	before := connections.Load()
	var all errgroup.Group
	for id := range int64(streams) {
		all.Go(func() error { return renew(id + 1) })
	}
	require.NoError(t, all.Wait())
	require.Less(t, connections.Load()-before, int64(streams/5))
}

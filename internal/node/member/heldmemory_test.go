package member

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestStreamsThatNobodyReadsStayWithinTheLimitOnReplies(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// A range's first reply has all the values, and a watch's has one, so it takes more watches to pass the limit.
	const values, window = 10, 64 << 10
	streamsOf := map[string]int{"ranges": 16, "watches": 200}
	for kind, open := range map[string]func(context.Context, *grpc.ClientConn) error{
		"watches": func(ctx context.Context, conn *grpc.ClientConn) error {
			watch, err := pb.NewWatchClient(conn).Watch(ctx)
			if err != nil {
				return err
			}
			return watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
				CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), StartRevision: 1},
			}})
		},
		"ranges": func(ctx context.Context, conn *grpc.ClientConn) error {
			return errOf(pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			// A member may hold both of its budgets, and one more reply.
			p, streams := holding(t, values), streamsOf[kind]
			allowed := float64(2*replyBudget + (values+1)<<20 + 3*streams*window)
			// The client takes only one window of each stream, so the rest of what has been encoded is in the member.
			conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(p.c.tenant.Client(pki.Member))),
				grpc.WithStaticStreamWindowSize(window), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			encoded := p.meter("etcd_network_client_grpc_sent_bytes_total")
			var result error
			for round := 0; round < 3 && result == nil; round++ { // a starved gate may refuse some streams
				for range streams {
					require.NoError(t, open(t.Context(), conn))
				}
				if pace.Poll(p.c.contextFor(soon/2), func() (bool, error) { return encoded() > allowed, nil }) == nil {
					result = fmt.Errorf("the member holds %.0f MiB of replies", encoded()/(1<<20))
				}
			}
			known.Bug{Name: "streams-pass-the-limit-on-replies", Symptom: "MiB of replies"}.Always(t, result)
		})
	}
}

// sendSlowCopies has the member send its database to a joiner that is slow to read it, again and again until the test ends.
// It returns once the first has begun.
func (p *process) sendSlowCopies() {
	t, mux, began, ended := p.c.t, http.NewServeMux(), make(chan struct{}), make(chan struct{}, 1)
	begin := sync.OnceFunc(func() { close(began) })
	takeCopy.HandleUpload(mux, func(ctx context.Context, body io.Reader) (none rpc.None, err error) {
		for begin(); err == nil && pace.Sleep(ctx, 100*time.Millisecond); {
			_, err = io.CopyN(io.Discard, body, 16<<10)
		}
		select {
		case ended <- struct{}{}:
		default:
		}
		return none, err
	})
	joiner := p.c.place(1)
	creds, err := pki.Load(joiner.Credentials)
	require.NoError(t, err)
	l, err := net.Listen("tcp", joiner.Address.Peer)
	require.NoError(t, err)
	go rpc.Serve(t.Context(), l, creds, mux) //nolint:errcheck // it ends with the test
	client, order := joiner.peerClient(), copyRequest{Ref: peering.RefOf(joiner.Identity, p.Identity.Member), To: joiner.Identity.Member, Address: joiner.Address.Peer}
	go func() {
		for ok := true; ok; ok = pace.Sleep(t.Context(), pace.ChoreEvery) {
			if errOf(sendCopy.Call(t.Context(), client, p.Address.Peer, order)) == nil {
				select {
				case <-ended:
				case <-t.Context().Done():
				}
			}
		}
	}()
	select {
	case <-began:
	case <-p.c.context().Done():
		require.FailNow(t, "no copy began")
	}
}

func TestWritesLeaveTheMemoryOfAMemberThatSendsACopy(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	p := holding(t, 20) // more than the buffers on a copy's way take
	p.sendSlowCopies()
	const writes, valueBytes = 128, 512 << 10
	client, put := p.client(), clientv3.OpPut("k", strings.Repeat("v", valueBytes))
	heap := p.meter("go_memstats_heap_alloc_bytes") // each reading makes garbage, so a collection comes
	var result error
	for round := 0; round < 3 && result == nil; round++ { // starved writes can outlast a copy, whose end frees them
		for range writes {
			// The condition is false, so that only the log has the value.
			eventually(t, func() error {
				return errOf(client.Txn(p.c.context()).If(clientv3.Compare(clientv3.Version("k"), "<", 0)).Then(put).Commit())
			})
		}
		if pace.Poll(p.c.contextFor(8*time.Second), func() (bool, error) { return heap() < writes*valueBytes, nil }) != nil {
			result = fmt.Errorf("its heap stays larger than the %d MiB that were written", writes*valueBytes>>20)
		}
	}
	require.NoError(t, result)
}

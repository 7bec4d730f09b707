package member

import (
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/jsonapi"
	"requorum/internal/node/limits"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
)

// etcd makes every reply in memory, however many are asked for at once. Here a large one waits for its turn, and
// holds its bytes until they have left the process (journal/sharing-memory.md).

const (
	// A reply of up to freeReply is not counted: a stream's own buffers are as large. Those of up to smallReply
	// have a budget of their own, so that no listing holds up the reading of a key.
	freeReply, smallReply = 64 << 10, 8 << 20
	replyBudget           = 64 << 20
	// jsonCopies is how many times as much memory a reply takes as JSON.
	jsonCopies = 3
	// keyBytes is assumed of a key that is listed without its value.
	keyBytes = 1 << 10
	// A client loses its connection if it takes less than leastTaken in takeWithin, while other replies wait.
	leastTaken, takeWithin = 64 << 10, 15 * time.Second
)

// replies are those that the member is making or sending.
type replies struct {
	small, large *limits.Budget
	// asJSON has each HTTP request under way, by its exchangeField.
	asJSON sync.Map
}

func newReplies() *replies {
	return &replies{small: limits.NewBudget(replyBudget), large: limits.NewBudget(replyBudget)}
}

// boundReplies must be the outermost interceptor, since only replyCodec can send what it returns.
func (m *member) boundReplies(clients *clientListener, next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
		var share *limits.Share
		inTurn := func(then grpc.UnaryHandler) grpc.UnaryHandler {
			return func(ctx context.Context, req any) (_ any, err error) {
				if share == nil {
					share, err = m.replies.take(ctx, m.mostBytes(ctx, req, livegate.Changes(req)))
				}
				if err != nil {
					return nil, status.FromContextError(err).Err()
				}
				return then(ctx, req)
			}
		}
		if livegate.Changes(req) { // the gate takes a write for a round, which must not wait
			reply, err = inTurn(func(ctx context.Context, req any) (any, error) { return next(ctx, req, info, handler) })(ctx, req)
		} else { // reads share their rounds, and then take turns
			reply, err = next(ctx, req, info, inTurn(handler))
		}
		if share == nil {
			return reply, err
		}
		message, _ := reply.(proto.Message)
		size := int64(proto.Size(message))
		if err != nil || size <= freeReply {
			share.Release()
			return reply, err
		}
		return m.replies.untilSent(ctx, clients, message, size, share), nil
	}
}

// take returns nil for a reply that is not counted.
func (r *replies) take(ctx context.Context, most int64) (*limits.Share, error) {
	switch {
	case most <= freeReply:
		return nil, nil
	case most <= smallReply:
		return r.small.Take(ctx, most)
	}
	return r.large.Take(ctx, most)
}

// mostBytes bounds the rows that a request loads, as if each were as large as the largest in the database.
// Writes are applied one at a time, so only the rows that they return count.
func (m *member) mostBytes(ctx context.Context, req any, write bool) (most int64) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		if r == nil || r.CountOnly {
			return 0
		}
		each := m.node.sums.Backend().LargestRow()
		if r.KeysOnly && r.SortTarget != pb.RangeRequest_VALUE {
			each = min(each, keyBytes)
		}
		stopsEarly := write || txn.IsDefaultOrdering(r.SortTarget, r.SortOrder) && !txn.HasRevisionFilters(r)
		if stopsEarly && len(r.RangeEnd) > 0 && r.Limit > 0 && r.Limit < math.MaxInt16 {
			return each * r.Limit
		}
		return each * m.countKeys(ctx, r.Key, r.RangeEnd, r.Revision)
	case *pb.DeleteRangeRequest:
		if r.GetPrevKv() {
			return m.mostBytes(ctx, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd}, write)
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			most += m.mostBytes(ctx, op.GetRequestRange(), write) + m.mostBytes(ctx, op.GetRequestDeleteRange(), write) + m.mostBytes(ctx, op.GetRequestTxn(), write)
		}
	}
	return most
}

// countKeys reads only the index.
func (m *member) countKeys(ctx context.Context, key, end []byte, revision int64) int64 {
	if len(end) == 0 {
		return 1
	}
	n, _ := txn.Count(ctx, m.node.Logger(), m.node.KV(), key, end, revision) // the request then fails in the same way
	return n
}

// untilSent keeps a reply's share until it has left, or its client has.
func (r *replies) untilSent(ctx context.Context, clients *clientListener, reply proto.Message, size int64, share *limits.Share) any {
	from, _ := peer.FromContext(ctx)
	address, exchange := from.Addr.String(), r.exchangeOf(ctx)
	if exchange != nil {
		address, size = jsonapi.RelayedFrom(ctx), jsonCopies*size
	}
	share.Resize(size)
	sending, sent := context.WithCancel(clients.leavingOf(address))
	context.AfterFunc(sending, share.Release)
	// Until a reply is encoded, any delay is the member's own.
	encoded := func() { go clients.from(address).dropIfStalled(sending, share.Wanted) }
	if clients.from(address) == nil { // it has been closed
		sent()
	}
	if exchange != nil {
		context.AfterFunc(exchange.encoding, encoded)
		context.AfterFunc(exchange.request, sent)
		return reply
	}
	return leavingReply{reply, encoded, sent}
}

// dropIfStalled returns when sending has ended. A client that is paused would otherwise hold up its cluster's listings for good.
func (c *clientConn) dropIfStalled(sending context.Context, othersWait func() bool) {
	if c == nil { // it has been closed
		return
	}
	for before := c.written.Load(); pace.Sleep(sending, takeWithin); before = c.written.Load() {
		if c.written.Load()-before < leastTaken && othersWait() {
			_ = c.Close() // which ends sending
		}
	}
}

func (c *clientConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.written.Add(int64(n))
	return n, err
}

// exchangeField names the HTTP request that a call inside the process is made for.
const exchangeField = "requorum-exchange"

// exchange is an HTTP request. Its encoding ends when the first of its reply is written.
type exchange struct {
	http.ResponseWriter
	request, encoding context.Context
	encoded           context.CancelFunc
}

func (e *exchange) Write(p []byte) (int, error) {
	e.encoded()
	return e.ResponseWriter.Write(p)
}

func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

// named lets the reply to an HTTP request be counted until the JSON has been written.
func (r *replies) named(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if !slices.Contains([]string{"/v3/kv/range", "/v3/kv/txn", "/v3/kv/deleterange"}, req.URL.Path) || req.Header.Get("Upgrade") != "" {
			next.ServeHTTP(w, req)
			return
		}
		name, e := rand.Text(), &exchange{ResponseWriter: w, request: req.Context()}
		e.encoding, e.encoded = context.WithCancel(e.request)
		r.asJSON.Store(name, e)
		defer r.asJSON.Delete(name)
		req.Header.Set("Grpc-Metadata-"+exchangeField, name)
		next.ServeHTTP(e, req)
	})
}

// exchangeOf returns nil for a call that did not come as JSON.
func (r *replies) exchangeOf(ctx context.Context) *exchange {
	for _, name := range metadata.ValueFromIncomingContext(ctx, exchangeField) {
		if e, found := r.asJSON.Load(name); found {
			return e.(*exchange)
		}
	}
	return nil
}

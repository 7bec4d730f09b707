package member

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/jsonapi"
	"requorum/internal/node/limits"
	"requorum/internal/node/livegate"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/pace"
	"requorum/internal/node/threads"
)

// etcd makes every reply in memory, however many are asked for at once. Here a large one waits for its turn, and
// holds its bytes until they have left the process (journal/decisions/sharing-memory.md).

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

// boundReplies must stand before every step that reads a reply, since only replyCodec can send what it returns.
func (m *member) boundReplies(clients *clientListener, next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
		var share *limits.Share
		inTurn := func(then grpc.UnaryHandler) grpc.UnaryHandler {
			return func(ctx context.Context, req any) (_ any, err error) {
				if share == nil {
					share, err = m.replies.take(ctx, m.replyBytes(ctx, req))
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

// budgetFor returns nil for a reply that is not counted.
func (r *replies) budgetFor(most int64) *limits.Budget {
	switch {
	case most <= freeReply:
		return nil
	case most <= smallReply:
		return r.small
	}
	return r.large
}

// take returns nil for a reply that is not counted.
func (r *replies) take(ctx context.Context, most int64) (*limits.Share, error) {
	if budget := r.budgetFor(most); budget != nil {
		if budget.Spent() {
			liveintake.StepAside(ctx)
		}
		return budget.Take(ctx, most)
	}
	return nil, nil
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
	return leavingReply{ctx, reply, encoded, sent}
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
	threads.NoteMessage()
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

package retry

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/ticket"
	"requorum/internal/wire/proxied"
)

// A kind says what may be done with a call that a member has left unanswered.
type kind int

const (
	// once is never sent again if it may have had an effect. Lock and Campaign are such calls: a member that sees one
	// end deletes its key, and might do so after another had granted the lock.
	once kind = iota
	// ticketed makes one entry in the log.
	ticketed
	read
	// readInParts is sent again only until its first part has been passed on.
	readInParts
)

var kinds = map[string]kind{
	pb.KV_Put_FullMethodName: ticketed, pb.KV_DeleteRange_FullMethodName: ticketed, pb.KV_Txn_FullMethodName: ticketed,
	pb.Lease_LeaseGrant_FullMethodName: ticketed, pb.Lease_LeaseRevoke_FullMethodName: ticketed, v3lockpb.Lock_Unlock_FullMethodName: ticketed,
	v3electionpb.Election_Proclaim_FullMethodName: ticketed, v3electionpb.Election_Resign_FullMethodName: ticketed,

	pb.KV_Range_FullMethodName: read, pb.Lease_LeaseTimeToLive_FullMethodName: read, pb.Lease_LeaseLeases_FullMethodName: read,
	pb.Cluster_MemberList_FullMethodName: read, v3electionpb.Election_Leader_FullMethodName: read,
	pb.Maintenance_Status_FullMethodName: read, pb.Maintenance_Hash_FullMethodName: read, pb.Maintenance_HashKV_FullMethodName: read,
	pb.Auth_Authenticate_FullMethodName: read, pb.Auth_AuthStatus_FullMethodName: read,
	pb.Auth_UserGet_FullMethodName: read, pb.Auth_UserList_FullMethodName: read, pb.Auth_RoleGet_FullMethodName: read, pb.Auth_RoleList_FullMethodName: read,

	pb.KV_RangeStream_FullMethodName: readInParts, pb.Maintenance_Snapshot_FullMethodName: readInParts,
	v3electionpb.Election_Observe_FullMethodName: readInParts, "/grpc.health.v1.Health/Watch": readInParts,
}

// maxSends ends a call that members keep failing over, as they would if it killed them.
const maxSends = 5

const (
	noMember   = "requorum: no member of this cluster is ready"
	memberLost = "requorum: the member that had this call was lost"
)

// call is an exchange with one request.
type call struct {
	*exchange
	kind   kind
	asked  message
	ticket *ticket.Ticket
	// doubted is set once a copy of a write may have been proposed. Only a success says what became of it then.
	doubted bool
	// since is the first term in which one can have been.
	since uint64
}

func (x *exchange) call() {
	asked, err := x.read(x.r.Body)
	if err != nil && !errors.Is(err, io.EOF) {
		panic(http.ErrAbortHandler)
	}
	defer asked.release()
	c := &call{exchange: x, kind: kinds[x.r.URL.Path], asked: asked, since: math.MaxUint64}
	c.finish(c.outcome())
}

// outcome sends the call as often as it should, and passes on the messages of its reply.
func (c *call) outcome() ending {
	expired := 0
	for sends := 1; ; sends++ {
		u := c.upstream(c.r.Context())
		if u == nil && c.changes() {
			return c.inDoubt(unavailable(proxied.NotSent))
		} else if u == nil {
			return unavailable(noMember)
		}
		// If even a fresh ticket has expired, the cluster is too busy for tickets, and the write goes without.
		if c.ticket == nil && c.kind == ticketed && c.asked.whole() && expired < 2 {
			c.ticket = c.newTicket()
		}
		reached := u.term.Load() // first, since the member may propose at once
		end := c.send(u)
		c.learn(u, end)
		deserted := u.deserted(end)
		u.calls.Done()
		if end == nil {
			end = unavailable(memberLost)
		}
		switch {
		case end.is(codes.OK) || c.begun:
			return end
		case end.says(proxied.Expired) && !c.doubted:
			c.ticket, expired = nil, expired+1
			continue
		case !deserted:
			return c.inDoubt(end)
		}
		if !end.says(proxied.NotSent) && c.changes() {
			c.doubted, c.since = true, min(c.since, reached)
		}
		if c.doubted && c.ticket == nil || !c.asked.whole() || sends >= maxSends || c.r.Context().Err() != nil {
			return c.inDoubt(end)
		}
	}
}

// inDoubt withholds a failure that an earlier copy could contradict.
func (c *call) inDoubt(failure ending) ending {
	switch why := failure.message(); {
	case !c.doubted || strings.HasPrefix(why, proxied.Unknown):
		return failure
	case why == proxied.NotSent || why == memberLost:
		return unavailable(proxied.Unknown + ": its member was lost")
	default:
		return unavailable(proxied.Unknown + ": its member was lost, and the last answer was: " + why)
	}
}

// changes reports whether the call may have an effect.
func (c *call) changes() bool {
	if data, plain := c.asked.plain(); plain && c.r.URL.Path == pb.KV_Txn_FullMethodName {
		var r pb.TxnRequest
		return proto.Unmarshal(data, &r) != nil || !txn.IsTxnReadonly(&r)
	}
	return c.kind == once || c.kind == ticketed
}

// learn takes what a member says for the sake of later writes.
func (c *Cluster) learn(from *upstream, end ending) {
	if newer, given := proxied.ParseTicket(http.Header(end).Get(proxied.StampField)); given {
		c.stamp.Store(&newer.Stamp)
	}
	if term, _ := strconv.ParseUint(http.Header(end).Get(proxied.TermField), 10, 64); term != 0 { // most replies have none
		from.term.Store(term)
	}
}

// newTicket returns nil while the cluster takes none.
func (c *Cluster) newTicket() *ticket.Ticket {
	stamp := c.stamp.Load()
	if stamp == nil {
		return nil
	}
	t := &ticket.Ticket{Stamp: *stamp}
	_, _ = rand.Read(t.ID[:]) // it never fails
	return t
}

// send gives one member the call. A single reply is passed on only once it has ended, since until then it can be asked for again.
func (c *call) send(u *upstream) ending {
	var body io.Reader = bytes.NewReader(c.asked.data)
	if !c.asked.whole() {
		body = io.MultiReader(body, c.asked.rest)
	}
	request := c.request(c.r.Context(), io.NopCloser(body))
	if c.asked.whole() {
		request.ContentLength = int64(len(c.asked.data)) // so that the stream ends with its last byte
	}
	if c.ticket != nil {
		request.Header.Set(proxied.TicketField, proxied.FormatTicket(*c.ticket))
	}
	if c.doubted {
		request.Header.Set(proxied.DoubtField, strconv.FormatInt(time.Since(c.began).Milliseconds(), 10))
		request.Header.Set(proxied.TermField, strconv.FormatUint(c.since, 10))
	}
	reply, err := u.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	var held *message
	for {
		m, err := c.read(reply.Body)
		if err != nil {
			return c.ended(reply, held, err)
		}
		if held == nil && !c.begun && m.whole() && c.kind != readInParts {
			held = &m
			continue
		}
		if held != nil {
			_, held = c.pass(reply, *held, false), nil // the next fails too
		}
		if c.pass(reply, m, true) != nil {
			return nil
		}
	}
}

func (c *call) ended(reply *http.Response, held *message, why error) (end ending) {
	if errors.Is(why, io.EOF) {
		end = endingOf(reply)
	}
	if held != nil && end.is(codes.OK) {
		_ = c.pass(reply, *held, false) // the client may have left
	} else if held != nil {
		held.release()
	}
	return end
}

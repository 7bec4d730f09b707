package oldetcd

import (
	"cmp"
	"context"
	"errors"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
	"requorum/internal/node/pace"
)

const (
	// drainWait bounds the wait for the calls in flight, since a Lock may wait for ever.
	drainWait  = 150 * time.Millisecond
	againAfter = 100 * time.Millisecond
	// closeAfter leaves the streams time for their last words.
	closeAfter = 5 * time.Second
)

// ErrOpened says that a call was not passed on, and that the member's own cluster now answers it.
var ErrOpened = errors.New("the cluster has been cut over")

var (
	errCutOver = status.Error(codes.Unavailable, "requorum: the cluster was cut over while this was under way")
	errNoUser  = status.Error(codes.PermissionDenied, "requorum: until the cutover, this user needs a certificate of the old cluster's: give one to `requorum adopt start --logins`")
	unbounded  = []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.MaxCallSendMsgSize(math.MaxInt32)}
)

// Relay passes a member's calls to the old cluster until its own has opened, so that clients can move first.
type Relay struct {
	shut    context.Context
	open    context.CancelFunc
	changed *notify.Notifier

	trueProgress atomic.Bool
	peers        atomic.Pointer[Peers]
	logins       logins
	overtaken    overtaken

	mu     sync.Mutex
	to     *target
	held   time.Time
	used   time.Time
	active map[kind]int
	// passing ends when the calls that have entered must.
	passing context.Context
	part    context.CancelFunc
}

type kind bool

const single, stream kind = false, true

// NewRelay returns one that keeps calls waiting until it is pointed somewhere.
func NewRelay() *Relay {
	r := &Relay{changed: notify.NewNotifier(), active: map[kind]int{}}
	r.logins.keys, r.logins.from, r.logins.awaited = map[string]adoption.Keys{}, map[string]adoption.LoginsSum{}, map[string]bool{}
	r.shut, r.open = context.WithCancel(context.Background())
	r.passing, r.part = context.WithCancel(r.shut)
	return r
}

// Open ends the relay's streams and connections, and hands back the calls that wait.
func (r *Relay) Open() { r.open() }

// Source says where the old cluster is and its ID, if the relay has been told.
func (r *Relay) Source() (_ adoption.Source, id uint64, pointed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.to == nil {
		return adoption.Source{}, 0, false
	}
	return r.to.Source, r.to.id, true
}

// Expect says which peers the old cluster has. It holds for each connection that is made from then on.
func (r *Relay) Expect(peers Peers) { r.peers.Store(&peers) }

func (r *Relay) expected() Peers { return *cmp.Or(r.peers.Load(), new(Peers)) }

// Point says where the old cluster is, its ID, and whether its reports of progress can be trusted. It reports whether any client relies on the relay.
func (r *Relay) Point(s adoption.Source, id uint64, trueProgress bool) (inUse bool) {
	r.trueProgress.Store(trueProgress)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.to == nil || r.to.id != id || !reflect.DeepEqual(r.to.Source, s) {
		r.to = &target{Source: s, id: id, peers: r.expected, life: r.shut, logins: &r.logins, last: lastUsers{asking: semaphore.NewWeighted(1)}}
		r.changed.Notify()
	}
	return r.active[single]+r.active[stream] > 0 || time.Since(r.used) < adoption.UsedFor
}

// Hold keeps new calls waiting for so long, and gives those in flight a moment to end. None is then caught behind the fence.
func (r *Relay) Hold(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hold(d)
	for end := time.Now().Add(min(d, drainWait)); r.active[single] > 0 && time.Now().Before(end); {
		r.mu.Unlock()
		time.Sleep(time.Millisecond)
		r.mu.Lock()
	}
}

// hold needs mu.
func (r *Relay) hold(d time.Duration) {
	r.held = time.Now().Add(d)
	time.AfterFunc(d, r.changed.Notify)
}

// Part keeps new calls waiting for so long, and returns when it has ended all others.
func (r *Relay) Part(ctx context.Context, d time.Duration) {
	r.mu.Lock()
	r.hold(d)
	r.part()
	r.passing, r.part = context.WithCancel(r.shut)
	r.mu.Unlock()
	_ = pace.Poll(ctx, func() (bool, error) { // the caller knows when it has stopped waiting
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.active[single]+r.active[stream] == 0, nil
	})
}

// enter returns once a call may be passed on. It counts as in flight until leave is called.
func (r *Relay) enter(ctx context.Context, k kind, user string) (_ *target, passing context.Context, _ error) {
	for {
		changed := r.changed.Receive()
		if r.shut.Err() != nil {
			return nil, nil, ErrOpened
		}
		r.mu.Lock()
		to, free := r.to, r.to != nil && !time.Now().Before(r.held) && r.logins.settled(user)
		if free {
			r.active[k]++
			passing = r.passing
		}
		r.mu.Unlock()
		if free {
			return to, passing, nil
		}
		select {
		case <-changed:
		case <-r.shut.Done():
		case <-ctx.Done():
			return nil, nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

func (r *Relay) leave(k kind) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.active[k]--
	r.used = time.Now()
}

// pass runs a call on the old cluster, as the user that the client would be here. The cutover ends it, after lastWords.
func (r *Relay) pass(ctx context.Context, k kind, lastWords func(), call func(context.Context, *target, *grpc.ClientConn) error) error {
	fields, user := metadata.MD{}, certifiedUser(ctx)
	for _, name := range tokenFields {
		if token := metadata.ValueFromIncomingContext(ctx, name); len(token) > 0 {
			fields[name], user = token, nobody
		}
	}
	// With that, an old member ends a stream when it loses its leader, and would otherwise fall silent.
	fields.Set(rpctypes.MetadataRequireLeaderKey, metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)...)
	to, passing, err := r.enter(ctx, k, user)
	if err != nil {
		return err
	}
	defer r.leave(k)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(passing, func() {
		lastWords()
		cancel()
	})()

	as := user
	if _, found := r.logins.of(user); !found && user != root {
		as = nobody
		fields.Set(ignoreCertificate, "*/*")
	}
	client, err := to.client(as)
	if err == nil {
		err = call(metadata.NewOutgoingContext(ctx, fields), to, client.ActiveConnection())
	}
	switch {
	case err != nil && passing.Err() != nil:
		return errCutOver
	case user != as && errors.Is(rpctypes.Error(err), rpctypes.ErrUserEmpty):
		return errNoUser
	}
	if _, isOldClusters := status.FromError(err); !isOldClusters { // the relay's own login has failed
		return status.Errorf(codes.Unavailable, "requorum: the old cluster does not answer: %v", err)
	}
	return err
}

// anyReply has only the header that begins each of etcd's replies, and keeps the fields that it does not know.
type anyReply = pb.CompactionResponse

// Unary passes a single call on. A read that the cutover interrupts waits for ErrOpened, and so is answered after all.
func (r *Relay) Unary(ctx context.Context, method string, req any, changes bool) (any, error) {
	makeLinearizable(req)
	var reply any = new(anyReply)
	if txn, ok := req.(*pb.TxnRequest); ok && len(txn.Success)+len(txn.Failure) == 0 {
		result := new(pb.TxnResponse)
		req, reply = throughTheLog(txn.Compare), result // etcd takes one with no operation for serializable
		defer func() { result.Responses = nil }()
	}
	call := func(ctx context.Context, _ *target, conn *grpc.ClientConn) (err error) {
		if current := fromMemory(req); current != nil {
			reply = current
			return callCurrent(ctx, conn, method, req, current)
		}
		switch req := req.(type) {
		case *v3lockpb.LockRequest:
			reply, err = lock(ctx, conn, req)
			return err
		case *v3electionpb.CampaignRequest:
			reply, err = campaign(ctx, conn, req)
			return err
		}
		for {
			// etcd's client ends its watches for good if a login fails as it resumes them.
			err := invoke(ctx, conn, method, req, reply)
			if method != pb.Auth_Authenticate_FullMethodName || status.Code(err) != codes.Unavailable || !pace.Sleep(ctx, againAfter) {
				return err
			}
		}
	}
	for {
		if err := r.pass(ctx, single, func() {}, call); changes || !errors.Is(err, errCutOver) {
			return reply, err
		}
	}
}

// makeLinearizable keeps a fenced member from answering a read.
func makeLinearizable(req any) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		if r != nil {
			r.Serializable = false
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.Success, r.Failure) {
			makeLinearizable(op.GetRequestRange())
		}
	}
}

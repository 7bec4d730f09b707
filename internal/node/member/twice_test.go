package member

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/node/member/proposing"
)

func TestASecondProposalIsAnsweredOnlyIfTheFirstCanWriteNothingElse(t *testing.T) {
	type ops = []*pb.RequestOp
	put, get := ops{{Request: &pb.RequestOp_RequestPut{RequestPut: new(pb.PutRequest)}}}, ops{{Request: &pb.RequestOp_RequestRange{RequestRange: new(pb.RangeRequest)}}}
	swap := &pb.TxnRequest{Success: put, Failure: get}
	nested := &pb.TxnRequest{Success: ops{{Request: &pb.RequestOp_RequestTxn{RequestTxn: swap}}}}
	took := func(success bool, inner *pb.TxnResponse) *pb.TxnResponse {
		return &pb.TxnResponse{Succeeded: success, Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: inner}}}}
	}
	for name, c := range map[string]struct {
		req, reply any
		err        error
		withheld   bool
	}{
		"a put":                     {req: new(pb.PutRequest), reply: new(pb.PutResponse)},
		"a put that is refused":     {req: new(pb.PutRequest), err: rpctypes.ErrGRPCLeaseNotFound, withheld: true},
		"a swap":                    {req: swap, reply: took(true, nil)},
		"a swap that fails":         {req: swap, reply: took(false, nil), withheld: true},
		"a write in each branch":    {req: &pb.TxnRequest{Success: put, Failure: put}, reply: took(true, nil), withheld: true},
		"a nested swap":             {req: nested, reply: took(true, took(true, nil))},
		"a nested swap that fails":  {req: nested, reply: took(true, took(false, nil)), withheld: true},
		"a nested swap passed over": {req: nested, reply: took(false, nil), withheld: true},

		"a put that names what it replaced": {req: &pb.PutRequest{PrevKv: true}, reply: new(pb.PutResponse)},
		"a read beside a put":               {req: &pb.TxnRequest{Success: ops{get[0], put[0]}}, reply: &pb.TxnResponse{Succeeded: true, Responses: make([]*pb.ResponseOp, 2)}},
		"a deletion of a key":               {req: new(pb.DeleteRangeRequest), reply: &pb.DeleteRangeResponse{Deleted: 1}},
		"a deletion of nothing":             {req: new(pb.DeleteRangeRequest), reply: new(pb.DeleteRangeResponse)},
		"a deletion of a range":             {req: &pb.DeleteRangeRequest{RangeEnd: key}, reply: &pb.DeleteRangeResponse{Deleted: 1}},
		"a read that is refused":            {req: new(pb.AuthUserGetRequest), err: rpctypes.ErrGRPCUserNotFound},
	} {
		for _, handed := range []bool{false, true} {
			n := new(node)
			leadAlone(&n.port, swallower{})
			call, end := context.WithCancel(t.Context())
			_, err := n.sureOfOutcome(func(ctx context.Context, _ any) (any, error) {
				defer end() // no leader will vouch
				n.repeat(proposal{ctx: ctx, data: []byte("write"), handed: handed})
				return c.reply, c.err
			})(call, c.req)
			if c.withheld && handed {
				require.Equal(t, codes.Unavailable, status.Code(err), name)
			} else {
				require.Equal(t, c.err, err, name)
			}
		}
	}
}

func TestALostProposalThatFailsItsLastCheckIsNotRefusedForCertain(t *testing.T) {
	either := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: new(pb.PutRequest)}}}}
	for name, c := range map[string]struct {
		reply any
		err   error
	}{
		"it is refused":                        {err: rpctypes.ErrGRPCInvalidAuthToken},
		"it is run again, by the other branch": {reply: new(pb.TxnResponse)},
	} {
		for _, handed := range []bool{false, true} {
			n, proposers := &node{EtcdServer: new(etcdserver.EtcdServer)}, wait.New()
			slot := reflect.ValueOf(n.EtcdServer).Elem().FieldByName("w")
			*(*wait.Wait)(slot.Addr().UnsafePointer()) = proposers
			call, end := context.WithCancel(t.Context())
			_, err := n.sureOfOutcome(func(ctx context.Context, _ any) (any, error) {
				defer end() // no leader will vouch
				failed := proposers.Register(0)
				n.repeat(proposal{ctx: proposing.WithLastCheck(ctx, func() error { return auth.ErrInvalidAuthToken }), handed: handed})
				require.Len(t, failed, 1)
				return c.reply, c.err
			})(call, either)
			require.Equal(t, handed, isWithheld(err), name)
		}
	}
}

func TestALeaderVouchesOnlyForATermThatLostNoEntry(t *testing.T) {
	require.True(t, raft.IsLocalMsg(wholeTerm), "Raft must not act on it")
	const led, kept = 5, 10
	termAt := func(index uint64) (uint64, error) { return led + min(1, index-min(index, kept)), nil }
	for _, c := range []struct{ sent, saved uint64 }{{kept, kept}, {kept + 1, kept}, {kept, kept + 1}} {
		var w wholeTerms
		w.noteSent([]*raftpb.Message{{Type: raftpb.MsgApp.Enum(), Term: new(uint64(led)), Index: new(c.sent - 1), Entries: make([]*raftpb.Entry, 1)}})
		w.noteSaved([]*raftpb.Entry{{Term: new(uint64(led)), Index: &c.saved}, {Term: new(uint64(led + 1)), Index: new(c.saved + 1)}})
		require.Zero(t, w.endedWhole(led, termAt), "it still leads")
		whole := w.endedWhole(led+1, termAt) == led
		require.Equal(t, max(c.sent, c.saved) == kept, whole)
		require.Equal(t, whole, w.cover([]gate.Sent{gate.SentIn(led)}))
		require.False(t, w.cover([]gate.Sent{gate.SentIn(led), gate.SentIn(led + 1)}))
	}
}

func TestASecondProposalIsAnsweredIfItsFirstTermLostNoEntry(t *testing.T) {
	n := new(node)
	leadAlone(&n.port, swallower{})
	require.NoError(t, n.port.Step(t.Context(), &raftpb.Message{Type: wholeTerm.Enum(), Term: new(uint64(steadyTerm)), LogTerm: new(uint64(steadyTerm - 1))}))
	_, err := n.sureOfOutcome(func(ctx context.Context, _ any) (any, error) {
		n.repeat(proposal{ctx: ctx, data: []byte("write"), handed: true, sent: gate.SentIn(steadyTerm - 1)})
		return nil, rpctypes.ErrGRPCLeaseNotFound
	})(t.Context(), new(pb.PutRequest))
	require.Equal(t, rpctypes.ErrGRPCLeaseNotFound, err)
}

// Each call would be refused, and goes to a leader that is paused. One that comes only after the election is tried again.
func TestNoKindOfWriteIsRefusedWhileALostLeaderMayHaveLoggedIt(t *testing.T) {
	t.Parallel()
	const absent = 7
	calls := map[string]proto.Message{
		v3lockpb.Lock_Lock_FullMethodName:             &v3lockpb.LockRequest{Name: key, Lease: absent},
		v3electionpb.Election_Campaign_FullMethodName: &v3electionpb.CampaignRequest{Name: key, Lease: absent},
		v3electionpb.Election_Proclaim_FullMethodName: &v3electionpb.ProclaimRequest{Leader: &v3electionpb.LeaderKey{Name: key, Key: key, Rev: 1, Lease: absent}},
		pb.Lease_LeaseRevoke_FullMethodName:           &pb.LeaseRevokeRequest{ID: absent},
	}
	c, members := whole(t)
	for end := time.Now().Add(2 * soon); len(calls) > 0; {
		require.True(t, time.Now().Before(end), "these are refused all the same: %v", slices.Collect(maps.Keys(calls)))
		led := members[0].await(func(s message.MemberState) bool { return s.Leader != 0 })
		leader := slices.IndexFunc(members, func(p *process) bool { return p.Identity.Member == led.Leader })
		conn := members[(leader+1)%len(members)].dialThrough(c.tenant, nil)
		eventually(t, func() error { return errOf(pb.NewKVClient(conn).Put(c.context(), &pb.PutRequest{Key: key})) })
		members[leader].signal(syscall.SIGSTOP)
		var callers sync.WaitGroup
		withheld := make(chan string, len(calls))
		for method, req := range calls {
			callers.Go(func() {
				if err := conn.Invoke(c.context(), method, req, new(emptypb.Empty)); isWithheld(err) {
					withheld <- method
				}
			})
		}
		callers.Wait()
		members[leader].signal(syscall.SIGCONT)
		for range len(withheld) {
			delete(calls, <-withheld)
		}
	}
}

func TestAWriteThatIsRefusedAfterItsLeaderWasLostIsToldWhy(t *testing.T) {
	n := new(node)
	leadAlone(&n.port, swallower{})
	_, result := n.sureOfOutcome(func(ctx context.Context, _ any) (any, error) {
		n.repeat(proposal{ctx: ctx, data: []byte("write"), handed: true, sent: gate.SentIn(steadyTerm - 1)})
		return nil, rpctypes.ErrGRPCLeaseNotFound
	})(t.Context(), new(pb.PutRequest))
	require.Error(t, result)
	if errors.Is(result, rpctypes.ErrGRPCLeaseNotFound) {
		result = nil
	}
	known.Bug{Name: "a-second-proposal-said-too-much", Symptom: errFirstProposal.Error()}.Always(t, result)
}

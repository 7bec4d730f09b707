package member

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/gate"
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
	} {
		for _, handed := range []bool{false, true} {
			n := new(node)
			leadAlone(&n.port, swallower{})
			_, err := n.sureOfOutcome(func(ctx context.Context, _ any) (any, error) {
				n.repeat(proposal{ctx: ctx, data: []byte("write"), handed: handed})
				return c.reply, c.err
			})(t.Context(), c.req)
			if c.withheld && handed {
				require.Equal(t, codes.Unavailable, status.Code(err), name)
			} else {
				require.Equal(t, c.err, err, name)
			}
		}
	}
}

func TestALeaderVouchesOnlyForATermThatLostNoEntry(t *testing.T) {
	require.True(t, raft.IsLocalMsg(wholeTerm), "an earlier release drops it")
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

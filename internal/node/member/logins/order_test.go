package logins

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

var steadyTerm = fleet.Generation(1).FirstTerm() + 1

func TestALeaderLogsAChangeWithALoginOnlyInTheTermThatItNames(t *testing.T) {
	t.Parallel()
	for _, leadsIn := range []fleet.Term{0, steadyTerm, steadyTerm + 2} {
		order := Order{
			Log: Log{LeadsIn: func() fleet.Term { return leadsIn }, Elected: func(term fleet.Term) bool { return term == leadsIn },
				Forward: func(*raftpb.Message) bool { return !assert.Fail(t, "it was passed on") }},
			ended: func(string) bool { return false }, turn: make(chan struct{}, 1),
		}
		m, logged := &raftpb.Message{Term: new(uint64(steadyTerm))}, false
		AttachToken(m, "token")
		require.NoError(t, order.InTurn(t.Context(), m, func(context.Context, *raftpb.Message) error {
			logged = true
			return nil
		}))
		require.Equal(t, leadsIn == steadyTerm, logged)
	}
}

func TestEveryEntryThatBeginsOrEndsALoginIsKnown(t *testing.T) {
	for r, changes := range map[*pb.InternalRaftRequest]bool{
		{AuthEnable: &pb.AuthEnableRequest{}}: true, {AuthDisable: &pb.AuthDisableRequest{}}: true,
		{AuthUserAdd: &pb.AuthUserAddRequest{}}: true, {AuthUserDelete: &pb.AuthUserDeleteRequest{}}: true,
		{AuthUserChangePassword: &pb.AuthUserChangePasswordRequest{}}: true, {Put: &pb.PutRequest{}}: false,
	} {
		r.Header = &pb.RequestHeader{ID: 1}
		entry, err := proto.Marshal(r)
		require.NoError(t, err)
		require.Equal(t, changes, changesLogins(entry), "%v", r)
	}
}

package member

import (
	"context"
	"encoding/base64"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// Each member is sent a change of root's password, with one token. The first in the log ends that token.
func TestNoCallOnItsWayToTheLogOutlivesItsLogin(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	first := members[0].client()
	c.enableAuth(first)
	var auths []pb.AuthClient
	for _, p := range members {
		auths = append(auths, pb.NewAuthClient(p.dial(c.tenant)))
	}
	refused := 0
	for range 30 {
		var login context.Context
		eventually(t, func() error {
			reply, err := first.Authenticate(c.context(), "root", "secret")
			if err == nil {
				login = metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, reply.Token)
			}
			return err
		})
		results := make([]error, len(members))
		var calls sync.WaitGroup
		var changes []*pb.AuthUserChangePasswordRequest
		for range auths { // hashed here, so that all reach the log at once
			hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
			require.NoError(t, err)
			changes = append(changes, &pb.AuthUserChangePasswordRequest{Name: "root", HashedPassword: base64.StdEncoding.EncodeToString(hash)})
		}
		for i, auth := range auths {
			calls.Go(func() { results[i] = errOf(auth.UserChangePassword(login, changes[i])) })
		}
		calls.Wait()
		made := 0
		for _, err := range results {
			require.NotErrorIs(t, err, rpctypes.ErrGRPCUserEmpty)
			if err == nil {
				made++
			} else if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
				refused++
			}
		}
		require.LessOrEqual(t, made, 1, "the results were %v", results)
	}
	require.Positive(t, refused)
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

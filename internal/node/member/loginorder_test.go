package member

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/metadata"

	"requorum/internal/lab/slow"
)

func (c *cluster) logInAsRoot(client *clientv3.Client) (login context.Context) {
	eventually(c.t, func() error {
		reply, err := client.Authenticate(c.context(), "root", "secret")
		if err == nil {
			login = metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, reply.Token)
		}
		return err
	})
	return login
}

// samePassword gives root a new hash, and so ends its tokens.
func samePassword(t *testing.T) *pb.AuthUserChangePasswordRequest {
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	return &pb.AuthUserChangePasswordRequest{Name: "root", HashedPassword: base64.StdEncoding.EncodeToString(hash)}
}

// Each member is sent a change of root's password, with one token. The first in the log ends that token.
func TestNoCallOnItsWayToTheLogOutlivesItsLogin(t *testing.T) {
	slow.Test(t)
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
		login := c.logInAsRoot(first)
		results := make([]error, len(members))
		var calls sync.WaitGroup
		var changes []*pb.AuthUserChangePasswordRequest
		for range auths { // hashed here, so that all reach the log at once
			changes = append(changes, samePassword(t))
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

// Campaigns go on at every member while their token's password is changed.
func TestNoCampaignFollowsTheEndOfItsLogin(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	first := members[0].client()
	c.enableAuth(first)
	var elections []v3electionpb.ElectionClient
	for _, p := range members {
		elections = append(elections, v3electionpb.NewElectionClient(p.dial(c.tenant)))
	}
	users := pb.NewAuthClient(members[0].dial(c.tenant))
	judged := 0
	for round := range 10 {
		login, giveUp := context.WithCancel(c.logInAsRoot(first))
		won := make([]int64, len(elections))
		var calls, begun sync.WaitGroup
		for i, election := range elections {
			begun.Add(1)
			calls.Go(func() {
				begin := sync.OnceFunc(begun.Done)
				defer begin()
				for n := 0; ; n++ {
					reply, err := election.Campaign(login, &v3electionpb.CampaignRequest{Name: fmt.Appendf(nil, "%d-%d-%d", round, i, n)})
					if err != nil {
						assert.NotErrorIs(t, err, rpctypes.ErrGRPCUserEmpty)
						return
					}
					won[i] = reply.Leader.Rev
					begin()
				}
			})
		}
		begun.Wait()
		changed, err := users.UserChangePassword(login, samePassword(t))
		if err != nil { // as at a change of leader
			giveUp()
		}
		calls.Wait()
		giveUp()
		if err == nil && slices.Max(won) > 0 {
			require.LessOrEqual(t, slices.Max(won), changed.Header.Revision)
			judged++
		}
	}
	require.Positive(t, judged)
}

func TestAUserWithNoNameIsNotBlamedOnTheToken(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	first := members[0].client()
	c.enableAuth(first)
	login, users := c.logInAsRoot(first), pb.NewAuthClient(members[0].dial(c.tenant))
	eventually(t, func() error {
		_, err := users.UserAdd(login, &pb.AuthUserAddRequest{Options: &authpb.UserAddOptions{NoPassword: true}})
		if !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
			return fmt.Errorf("it was answered with: %w", err)
		}
		return nil
	})
}

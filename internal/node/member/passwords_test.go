package member

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"requorum/internal/lab/slow"
	"requorum/internal/node/threads"
)

// A login that needs no entry of its own can't meet etcd's errors for a change of leader.
func TestLoginsShareTheirRounds(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	client := members[0].client()
	c.enableAuth(client)
	before := members[0].state().Commit
	var all sync.WaitGroup
	for range 200 {
		all.Go(func() { assert.NoError(t, errOf(client.Authenticate(c.context(), "root", "secret"))) })
	}
	all.Wait()
	require.Less(t, members[0].state().Commit, before+150)
	require.ErrorIs(t, errOf(client.Authenticate(c.context(), "root", "wrong")), rpctypes.ErrAuthFailed)
	require.ErrorIs(t, errOf(client.Authenticate(c.context(), "nobody", "")), rpctypes.ErrAuthFailed)
}

func TestATokenEndsWithItsPasswordOnAMemberThatIsBehindAndOnItsStreams(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client := members[0].client()
	c.enableAuth(client)
	root, behind := pb.NewAuthClient(members[0].dial(c.user("root"))), members[1].dial(c.tenant)
	for range 3 {
		var login string
		eventually(t, func() error {
			reply, err := client.Authenticate(c.context(), "root", "secret")
			if err == nil {
				login = reply.Token
			}
			return err
		})
		ctx := metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, login)
		var watch pb.Watch_WatchClient
		eventually(t, func() (err error) {
			if watch, err = pb.NewWatchClient(behind).Watch(ctx); err != nil {
				return err
			}
			return ask(watch, watchKey)
		})
		members[1].signal(syscall.SIGSTOP)
		eventually(t, func() error { // the same password gets a new hash
			return errOf(root.UserChangePassword(c.context(), &pb.AuthUserChangePasswordRequest{Name: "root", Password: "secret"}))
		})
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() { assert.Error(t, errOf(pb.NewKVClient(behind).Range(ctx, &pb.RangeRequest{Key: key}))) })
			calls.Go(func() { assert.Error(t, errOf(pb.NewKVClient(behind).Put(ctx, &pb.PutRequest{Key: key}))) })
			calls.Go(func() {
				assert.Error(t, errOf(pb.NewLeaseClient(behind).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})))
			})
		}
		time.Sleep(100 * time.Millisecond)
		members[1].signal(syscall.SIGCONT)
		calls.Wait()
		require.Error(t, ask(watch, watchKey))
	}
}

func TestACallThatWaitsForItsHashEndsWithItsLogin(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	old, queue := members[0].login(), pb.NewAuthClient(members[0].dial(c.tenant))
	const calls = 60
	var sent sync.WaitGroup
	first := make(chan struct{}, calls)
	for i := range calls {
		sent.Go(func() {
			_, _ = queue.UserAdd(old, &pb.AuthUserAddRequest{Name: fmt.Sprint("user", i), Password: "x"}) // the list shows which were added
			first <- struct{}{}
		})
	}
	<-first
	root := pb.NewAuthClient(members[1].dial(c.user("root")))
	users := func() int {
		var reply *pb.AuthUserListResponse
		eventually(t, func() (err error) {
			reply, err = root.UserList(c.context(), &pb.AuthUserListRequest{})
			return err
		})
		return len(reply.Users)
	}
	eventually(t, func() error {
		return errOf(root.UserChangePassword(c.context(), &pb.AuthUserChangePasswordRequest{Name: "root", Password: "new"}))
	})
	before := users()
	sent.Wait()
	require.LessOrEqual(t, users(), before+threads.MemberCores/2, "only those on their way to the log may follow")
}

package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

func TestATokenFromEntriesThatWereLostIsRefusedAndNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	client, conn := members[0].client(), members[1].dial(c.tenant)
	c.put(client, "k", "v")
	require.NoError(t, errors.Join(errOf(client.UserAdd(c.context(), "root", "secret")), errOf(client.UserGrantRole(c.context(), "root", "root")), errOf(client.AuthEnable(c.context()))))
	with := func(token string) context.Context {
		return metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, token)
	}
	const lost = "abcdefghijklmnop.1000000000"
	kv := pb.NewKVClient(conn)
	require.ErrorIs(t, errOf(kv.Range(with(lost), &pb.RangeRequest{Key: []byte("k")})), rpctypes.ErrGRPCInvalidAuthToken)
	require.ErrorIs(t, errOf(kv.Put(with(lost), &pb.PutRequest{Key: []byte("k")})), rpctypes.ErrGRPCInvalidAuthToken)
	watch, err := pb.NewWatchClient(conn).Watch(with(lost))
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
	created, err := watch.Recv()
	require.NoError(t, err)
	require.Contains(t, created.CancelReason, "invalid auth token")

	fresh, err := client.Authenticate(with(lost), "root", "secret")
	require.NoError(t, err)
	require.NoError(t, errOf(kv.Put(with(fresh.Token), &pb.PutRequest{Key: []byte("k")})), "another member's new token is good at once")
}

// forgetful is set in the environment of a member whose tokens end after so many seconds.
const forgetful = "TEST_FORGETFUL"

func TestANewMemberRevivesNoTokenThatAnotherKnowsToHaveEnded(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	elder, young := members[0], members[1]
	elder.kill()
	elder.runWith(forgetful)
	serve(time.Hour, members...)
	c.enableAuth(elder.client())
	// Several, since an answer that is late on a busy machine counts as none.
	var tokens []string
	for range 20 {
		login, err := elder.client().Authenticate(c.context(), "root", "secret")
		require.NoError(t, err)
		tokens = append(tokens, login.Token)
	}
	young.kill()
	time.Sleep(2 * time.Second)
	serve(time.Hour, young.runWith(forgetful))
	kv := pb.NewKVClient(young.dial(c.tenant))
	require.True(t, slices.ContainsFunc(tokens, func(token string) bool {
		err := errOf(kv.Range(metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, token), &pb.RangeRequest{Key: key}))
		return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
	}))
}

func TestATokenOutlivesTheMemberWhereItWasUsed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const idle = 10 * time.Second
	c := newCluster(t)
	members := c.form(3)
	launch := func(p *process) {
		p.kill()
		cmd := p.command()
		cmd.Env = append(cmd.Env, fmt.Sprint(forgetful, "=", idle.Seconds()))
		p.launch(cmd).state()
	}
	for _, p := range members {
		launch(p)
	}
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	read := func(p *process, login context.Context) error {
		return errOf(pb.NewKVClient(p.dial(c.tenant)).Range(login, &pb.RangeRequest{Key: key}))
	}
	var err error
	for range 10 { // on a busy machine, a token can rightly end between two uses
		login := members[0].login()
		issued := time.Now()
		time.Sleep(idle / 2)
		err = read(members[0], login)
		time.Sleep(idle / 4)
		members[0].kill()
		time.Sleep(time.Until(issued.Add(idle * 5 / 4)))
		if err = errors.Join(err, read(members[1], login)); err == nil {
			break
		}
		launch(members[0])
		serve(time.Hour, members...)
	}
	require.NoError(t, err)
}

func TestAnEventOnAQuietWatchRevivesNoToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	cmd := p.command()
	cmd.Env = append(cmd.Env, forgetful+"=1")
	p.launch(cmd).state()
	serve(time.Hour, p)
	c.enableAuth(p.client())
	var login context.Context
	var watch pb.Watch_WatchClient
	eventually(t, func() (err error) { // on a busy machine, a token can end before it is used
		login = p.login()
		if watch, err = pb.NewWatchClient(p.dial(c.tenant)).Watch(login); err != nil {
			return err
		}
		_ = watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}}) // Recv has its error
		created, err := watch.Recv()
		if err == nil && created.Canceled {
			return errors.New(created.CancelReason)
		}
		return err
	})
	kv := pb.NewKVClient(p.dial(c.tenant))
	time.Sleep(2 * time.Second)
	require.ErrorIs(t, errOf(kv.Range(login, &pb.RangeRequest{Key: key})), rpctypes.ErrGRPCInvalidAuthToken)
	require.NoError(t, errOf(pb.NewKVClient(p.dial(c.user("root"))).Put(c.context(), &pb.PutRequest{Key: key})))
	event, err := watch.Recv()
	require.NoError(t, err)
	require.Len(t, event.Events, 1, "the watch goes on, as in stock etcd")
	require.ErrorIs(t, errOf(kv.Range(login, &pb.RangeRequest{Key: key})), rpctypes.ErrGRPCInvalidAuthToken)
}

// login returns a context with a new token of root's.
func (p *process) login() context.Context {
	reply, err := p.client().Authenticate(p.c.context(), "root", "secret")
	require.NoError(p.c.t, err)
	return metadata.AppendToOutgoingContext(p.c.t.Context(), rpctypes.TokenFieldNameGRPC, reply.Token)
}

func TestATokenEndsWhenAuthIsDisabled(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	old, admin := members[0].login(), pb.NewAuthClient(members[0].dial(c.user("root")))
	require.Error(t, errOf(pb.NewAuthClient(members[0].dial(c.user("other"))).AuthDisable(c.context(), &pb.AuthDisableRequest{})))
	require.NoError(t, errOf(admin.AuthEnable(c.context(), &pb.AuthEnableRequest{})))
	require.NoError(t, errOf(admin.AuthStatus(old, &pb.AuthStatusRequest{})), "calls that change nothing end no token")

	require.NoError(t, errOf(admin.AuthDisable(c.context(), &pb.AuthDisableRequest{})))
	require.NoError(t, errOf(admin.AuthEnable(c.context(), &pb.AuthEnableRequest{})))
	fresh := members[0].login()
	for _, p := range members {
		kv := pb.NewKVClient(p.dial(c.tenant))
		require.ErrorIs(t, errOf(kv.Range(old, &pb.RangeRequest{Key: key})), rpctypes.ErrGRPCInvalidAuthToken)
		require.ErrorIs(t, errOf(kv.Put(old, &pb.PutRequest{Key: key})), rpctypes.ErrGRPCInvalidAuthToken)
		require.NoError(t, errOf(kv.Put(fresh, &pb.PutRequest{Key: key})))
	}
}

// endLogins disables auth, and enables it again.
func (p *process) endLogins() {
	admin := pb.NewAuthClient(p.dial(p.c.user("root")))
	require.NoError(p.c.t, errOf(admin.AuthDisable(p.c.context(), &pb.AuthDisableRequest{})))
	require.NoError(p.c.t, errOf(admin.AuthEnable(p.c.context(), &pb.AuthEnableRequest{})))
}

func (p *process) requireTakesOnly(fresh, old context.Context) {
	kv := pb.NewKVClient(p.dial(p.c.tenant))
	eventually(p.c.t, func() error { return errOf(kv.Range(fresh, &pb.RangeRequest{Key: key})) })
	var err error
	eventually(p.c.t, func() error {
		if err = errOf(kv.Range(old, &pb.RangeRequest{Key: key})); status.Code(err) == codes.Unavailable {
			return err
		}
		return nil
	})
	require.ErrorIs(p.c.t, err, rpctypes.ErrGRPCInvalidAuthToken)
}

func TestATokenThatEndedWithAuthStaysEndedWhenEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.enableAuth(p.client())
	old := p.login()
	p.endLogins()
	fresh := p.login()
	p.kill()
	serve(time.Hour, p.run())
	p.requireTakesOnly(fresh, old)
}

func TestATokenThatEndedWithAuthStaysEndedAtAMemberThatCaughtUpBySnapshot(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	c.enableAuth(members[0].client())
	old, behind := members[0].login(), members[2]
	eventually(t, func() error {
		return errOf(pb.NewKVClient(behind.dial(c.tenant)).Range(old, &pb.RangeRequest{Key: key}))
	})
	behind.signal(syscall.SIGSTOP)
	root, ctx := pb.NewKVClient(members[0].dial(c.user("root"))), c.bulkContext()
	var load errgroup.Group
	load.SetLimit(200)
	for range minKeptEntries + 1500 {
		load.Go(func() error {
			return pace.Poll(ctx, func() (bool, error) { return errOf(root.Put(ctx, &pb.PutRequest{Key: key})) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())
	members[0].endLogins()
	fresh := members[0].login()
	behind.signal(syscall.SIGCONT)
	behind.requireTakesOnly(fresh, old)
}

func TestALockIsNotGivenToALoginThatEndedWhileItWaited(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	holder, waiter := c.tenantLease(p.client(), 3600), c.tenantLease(p.client(), 3600)
	c.enableAuth(p.client())
	login, root := p.login(), p.dial(c.user("root"))
	held, err := v3lockpb.NewLockClient(root).Lock(c.context(), &v3lockpb.LockRequest{Name: key, Lease: int64(holder)})
	require.NoError(t, err)
	awaitQueue := func(length int64) {
		require.Eventually(t, func() bool {
			reply, err := pb.NewKVClient(root).Range(c.context(), &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")})
			return err == nil && reply.Count == length
		}, soon, 10*time.Millisecond)
	}
	locks, locked := v3lockpb.NewLockClient(p.dial(c.tenant)), make(chan error, 1)
	go func() { locked <- errOf(locks.Lock(login, &v3lockpb.LockRequest{Name: key, Lease: int64(waiter)})) }()
	awaitQueue(2)
	require.NoError(t, errOf(pb.NewAuthClient(root).UserChangePassword(c.context(), &pb.AuthUserChangePasswordRequest{Name: "root", Password: "new"})))
	require.NoError(t, errOf(v3lockpb.NewLockClient(root).Unlock(c.context(), &v3lockpb.UnlockRequest{Key: held.Key})))
	require.ErrorIs(t, <-locked, rpctypes.ErrGRPCInvalidAuthToken)
	awaitQueue(0)
}

func TestNoTokenOutlivesAnOverride(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.enableAuth(p.client())
	old := p.login()
	p = c.restore(p)
	serve(time.Hour, p)
	eventually(t, func() error { return errOf(p.client().Authenticate(c.context(), "root", "secret")) })
	p.requireTakesOnly(p.login(), old)
}

func TestAMemberThatIsBehindAnAnsweredChangeOfRolesRefusesNoWriteForIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	c.enableAuth(members[0].client())
	behind, admin := members[2], pb.NewAuthClient(members[0].dial(c.user("root")))
	byToken, byCertificate := pb.NewKVClient(behind.dial(c.tenant)), pb.NewKVClient(behind.dial(c.user("root")))
	for i := range 10 {
		ctx, kv := c.context(), byCertificate
		if i%2 == 0 {
			ctx, kv = behind.login(), byToken
		}
		behind.halt()
		eventually(t, func() error {
			if _, err := admin.RoleAdd(c.context(), &pb.AuthRoleAddRequest{Name: strconv.Itoa(i)}); !errors.Is(err, rpctypes.ErrGRPCRoleAlreadyExist) {
				return err
			}
			return nil
		})
		put := make(chan error, 1)
		go func() { put <- errOf(kv.Put(ctx, &pb.PutRequest{Key: key})) }()
		time.Sleep(20 * time.Millisecond)
		behind.signal(syscall.SIGCONT)
		require.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(<-put))
	}
}

func TestALiveTokenIsTakenAfterEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	c.enableAuth(members[0].client())
	live := members[0].login()
	for _, p := range members {
		p.kill()
	}
	serve(time.Hour, members[0].run(), members[1].run())
	var err error
	kv := pb.NewKVClient(members[1].dial(c.tenant))
	require.Eventually(t, func() bool {
		_, err = kv.Range(live, &pb.RangeRequest{Key: key})
		return status.Code(err) != codes.Unavailable
	}, soon, askAgain)
	require.NoError(t, err)
}

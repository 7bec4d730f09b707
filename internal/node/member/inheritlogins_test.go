package member

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/lab/slow"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestARollRevivesNoToken(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const idle = 15 * time.Second
	c := newCluster(t)
	members := c.form(2)
	restart := func(p *process) {
		p.kill()
		cmd := p.command()
		cmd.Env = append(cmd.Env, fmt.Sprint(forgetful, "=", idle.Seconds()))
		p.launch(cmd).state()
		serve(time.Hour, members...)
	}
	creds, err := pki.Load(members[0].Credentials)
	require.NoError(t, err)
	peer, ctx := rpc.NewClient(creds, pki.Member), c.bulkContext()
	knows := func(ctx context.Context, p *process, enough func(logins.Bequest) bool) bool {
		return pace.Poll(ctx, func() (bool, error) {
			known, err := logins.AskLogins.Call(ctx, peer, p.Address.Peer, peering.RefOf(p.Identity, p.Identity.Member))
			return err == nil && enough(known), nil
		}) == nil
	}
	for _, p := range members {
		restart(p)
	}
	c.enableAuth(members[0].client())
	login := members[0].login()
	time.Sleep(idle * 5 / 4)
	for _, p := range members { // one may have heard of the login late
		require.True(t, knows(ctx, p, func(b logins.Bequest) bool {
			return !slices.ContainsFunc(slices.Collect(maps.Values(b.Used)), func(age time.Duration) bool { return age < idle*5/4 })
		}))
	}
	for _, p := range members {
		// On a busy machine its peer can be too slow.
		for tries, inherited := 1, false; !inherited; tries++ {
			require.LessOrEqual(t, tries, 5, "it knows of nothing from before its start")
			began := time.Now()
			restart(p)
			inherited = knows(c.contextFor(2*changeTimeout), p, func(b logins.Bequest) bool { return b.Covers > time.Since(began) })
		}
	}
	kv := pb.NewKVClient(members[0].dial(c.tenant))
	require.NoError(t, pace.Poll(ctx, func() (bool, error) { // the restarts may be followed by an election
		err = errOf(kv.Range(login, &pb.RangeRequest{Key: key}))
		return status.Code(err) != codes.Unavailable, nil
	}))
	require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
}

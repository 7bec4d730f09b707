package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestARollRevivesNoToken(t *testing.T) {
	t.Parallel()
	const idle = 15 * time.Second
	c := newCluster(t)
	members := c.form(2)
	roll := func() {
		for _, p := range members {
			p.kill()
			cmd := p.command()
			cmd.Env = append(cmd.Env, fmt.Sprint(forgetful, "=", idle.Seconds()))
			p.launch(cmd).state()
			serve(time.Hour, members...)
			time.Sleep(time.Second)
		}
	}
	roll()
	c.enableAuth(members[0].client())
	// Several, since on a busy machine a member can be killed before it has answered the other.
	var logins []context.Context
	for range 5 {
		logins = append(logins, members[0].login())
	}
	time.Sleep(idle * 5 / 4)
	require.True(t, slices.ContainsFunc(logins, func(login context.Context) bool {
		roll()
		err := errOf(pb.NewKVClient(members[0].dial(c.tenant)).Range(login, &pb.RangeRequest{Key: key}))
		return errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken)
	}))
}

func TestInheritedLoginsEndNoTokenEarly(t *testing.T) {
	began := time.Now()
	after := func(idles float64) time.Time { return began.Add(time.Duration(idles * float64(tokenIdle))) }
	elder := logins{began: began}
	elder.note("old", false, began)
	elder.note("recent", false, after(2)) // the heir's last process may have used it until 2.2, and told nobody
	heir := logins{began: after(2.5)}
	heir.note("own", true, after(2.5))
	heir.inherit(elder.bequest(after(2.5)), after(2.5))

	require.True(t, heir.state("old", after(2.5)).Ended)
	require.True(t, heir.state("unknown", after(2.5)).Ended)
	require.True(t, heir.state("recent", after(3.19)).Live)
	require.True(t, heir.state("recent", after(3.21)).Ended)
	require.True(t, heir.state("own", after(3.49)).Live)

	young, next := logins{began: after(2)}, logins{began: after(2.5)}
	next.inherit(young.bequest(after(2.5)), after(2.5))
	require.Zero(t, next.state("unknown", after(2.9)), "nobody knows yet")
}

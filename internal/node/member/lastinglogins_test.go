package member

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
)

func TestAnEndedTokenStaysEndedWhenEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	const idle = 5 * time.Second
	c := newCluster(t)
	members := c.form(2)
	restart := func(idle time.Duration) {
		for _, p := range members {
			p.kill()
		}
		for _, p := range members {
			cmd := p.command()
			cmd.Env = append(cmd.Env, fmt.Sprint(forgetful, "=", idle.Seconds()))
			p.launch(cmd).state()
		}
		serve(time.Hour, members...)
	}
	read := func(p *process, login context.Context) (err error) {
		kv := pb.NewKVClient(p.dial(c.tenant))
		require.Eventually(t, func() bool {
			_, err = kv.Range(login, &pb.RangeRequest{Key: key})
			return status.Code(err) != codes.Unavailable
		}, soon, askAgain)
		return err
	}
	restart(idle)
	c.enableAuth(members[0].client())
	ended := members[0].login()
	// A try that comes too soon is a use.
	require.Eventually(t, func() bool { return read(members[0], ended) != nil }, 2*soon, idle*3/2)
	require.ErrorIs(t, read(members[0], ended), rpctypes.ErrGRPCInvalidAuthToken)

	restart(time.Hour)
	live := members[0].login()
	restart(time.Hour)
	require.ErrorIs(t, read(members[0], ended), rpctypes.ErrGRPCInvalidAuthToken)
	require.NoError(t, read(members[1], live))
}

func TestAMemberThatMissedALoginIsToldLater(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var unheard, never atomic.Bool
	members := c.form(2)
	first, deaf := members[0], members[0].join(c.createBehindRelay(fleet.AsEmpty, &unheard, &never).run())
	serve(time.Hour, append(members, deaf)...)
	c.enableAuth(first.client())
	unheard.Store(true)
	fields, _ := metadata.FromOutgoingContext(first.login())
	time.Sleep(2 * askWait) // in which the first telling fails
	unheard.Store(false)
	ask := loginsRequest{peerOf(first.Identity, deaf.Identity.Member), []string{parseToken(fields.Get(rpctypes.TokenFieldNameGRPC)[0]).serial}}
	peer := first.peerClient()
	require.Eventually(t, func() bool {
		state, _ := askLogin.Call(c.context(), peer, deaf.Address.Peer, ask)
		return state.Live
	}, soon, askAgain)
}

func TestANoteOfEndedTokensHasNoneThatMayBeLive(t *testing.T) {
	began := time.Now()
	after := func(idles float64) time.Time { return began.Add(time.Duration(idles * float64(tokenIdle))) }
	l := logins{began: began}
	idle, barely, used := newSerial(1, began), newSerial(1, began), newSerial(1, began)
	l.note(idle, true, began)
	_, due := l.nextEnded("", after(0.9))
	require.False(t, due, "it can't know yet")
	l.note(barely, false, after(0.9))
	l.note(used, true, after(1.9))
	l.ended, due = l.nextEnded("", after(2))
	require.True(t, due)

	restarted := logins{began: after(2), ended: l.ended}
	require.True(t, restarted.state(idle, after(2)).Ended)
	for _, serial := range []string{barely, used, newSerial(1, after(1.5)), newSerial(1, after(3)), "1-UNDATED"} {
		require.False(t, restarted.state(serial, after(2)).Ended, serial)
	}
	l.ended, due = l.nextEnded(barely, after(2))
	require.True(t, due)
	l.ended, _ = l.nextEnded("", after(2.05))
	require.True(t, l.ended.has(barely), "once refused, it stays ended")
	l.ended, _ = l.nextEnded("", after(4))
	require.True(t, l.ended.has(used))
	_, due = l.nextEnded("", after(5))
	require.False(t, due, "with no logins nothing is written")
}

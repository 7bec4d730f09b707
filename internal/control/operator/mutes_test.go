package operator

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

func TestAMemberWhoseHandshakeTimesOutStaysMute(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	client := &http.Client{Transport: &http.Transport{TLSHandshakeTimeout: time.Millisecond}}
	_, err = api.LookMember.Call(t.Context(), client, l.Addr().String(), api.LookRequest{})
	require.ErrorContains(t, err, "handshake")

	ms := newMutes()
	for _, c := range []struct {
		outcome error
		mute    bool
	}{{err, true}, {syscall.ECONNREFUSED, false}, {context.DeadlineExceeded, true}, {nil, false}} {
		ms.note("m", c.outcome)
		mute, _ := ms.judge("m", false, 0)
		require.Equal(t, c.mute, mute, c.outcome)
	}
}

func TestAMuteMemberIsAskedOnceAtATimeAndNotTooOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ms := newMutes()
		again := func() bool { _, again := ms.judge("m", true, time.Second); return again }
		require.True(t, again())
		time.Sleep(time.Minute)
		require.False(t, again(), "the request has not ended")
		ms.note("m", context.DeadlineExceeded)
		require.False(t, again())
		time.Sleep(time.Second)
		require.True(t, again())

		ms.note("m", nil)
		mute, _ := ms.judge("m", true, time.Second)
		require.False(t, mute, "it lives without its agent")
	})
}

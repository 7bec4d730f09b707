package bubble

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/kernel"
)

func TestTheNetworkAnswersAsTCPDoes(t *testing.T) {
	t.Run("real", answersAsTCP)
	t.Run("simulated", func(t *testing.T) { Run(t, answersAsTCP) })
}

func answersAsTCP(t *testing.T) {
	l, err := kernel.Listen("127.199.0.1:0")
	require.NoError(t, err)
	address := l.Addr().String()
	_, err = kernel.Listen(address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	dialled, err := kernel.Dial(t.Context(), address)
	require.NoError(t, err)
	_, err = dialled.Write([]byte("before it was accepted"))
	require.NoError(t, err)
	accepted, err := l.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, dialled.LocalAddr().String(), accepted.RemoteAddr().String())

	require.NoError(t, dialled.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err = dialled.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, dialled.Close())
	_, err = dialled.Write([]byte("late"))
	require.ErrorIs(t, err, net.ErrClosed)
	got, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.Equal(t, "before it was accepted", string(got))

	require.NoError(t, l.Close())
	_, err = l.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = kernel.Dial(t.Context(), address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestEachBubbleHasItsOwnPorts(t *testing.T) {
	listening, done := make(chan struct{}), make(chan struct{})
	go t.Run("first", func(t *testing.T) {
		defer close(done)
		Run(t, func(t *testing.T) {
			_, err := kernel.Listen("127.0.0.1:2379")
			listening <- struct{}{}
			<-listening
			require.NoError(t, err)
		})
	})
	<-listening
	defer func() { close(listening); <-done }()
	Run(t, func(t *testing.T) {
		_, err := kernel.Listen("127.0.0.1:2379")
		require.NoError(t, err)
	})
}

func TestEveryClockFollowsTheBubble(t *testing.T) {
	require.False(t, Inside())
	began := time.Now()
	Run(t, func(t *testing.T) {
		require.True(t, Inside())
		require.False(t, time.Now().Before(began))
		require.True(t, beat.Next(t.Context(), time.Hour))
		before := api.Now()
		require.True(t, beat.Next(t.Context(), time.Hour))
		require.EqualValues(t, time.Hour, api.Now()-before)
	})
}

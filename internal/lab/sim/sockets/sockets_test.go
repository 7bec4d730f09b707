package sockets_test

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim/sockets"
)

// connect returns both ends of a connection from a host to a real listener.
func connect(t *testing.T) (host *sockets.Host, ours, theirs net.Conn) {
	near, far := net.Pipe()
	t.Cleanup(func() { _ = near.Close() })
	go func() { _ = sockets.Hold(t.Context(), far, far) }()
	host = &sockets.Host{Pool: sockets.NewPool(near, near)}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	_, err = host.Listen(t.Context(), l.Addr().String())
	require.ErrorContains(t, err, "in use")
	ours, err = host.Dial(t.Context(), "tcp", l.Addr().String())
	require.NoError(t, err)
	theirs, err = l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = theirs.Close() })
	return host, ours, theirs
}

func TestBytesPassBothWaysInOrder(t *testing.T) {
	_, ours, theirs := connect(t)
	text := strings.Repeat("0123456789", 3000)
	go func() {
		_, _ = io.CopyN(theirs, theirs, int64(len(text)))
		_ = theirs.Close()
	}()
	_, err := io.WriteString(ours, text)
	require.NoError(t, err)
	echo, err := io.ReadAll(ours)
	require.NoError(t, err)
	require.Equal(t, text, string(echo))
}

func TestASilentHostSendsNothingAndResetsNothing(t *testing.T) {
	host, ours, theirs := connect(t)
	host.Silent.Store(true)
	_, err := io.WriteString(ours, "lost")
	require.NoError(t, err)
	require.NoError(t, ours.Close())
	require.NoError(t, theirs.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	_, err = theirs.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestADeadlineEndsAReadAndNotTheConnection(t *testing.T) {
	_, ours, theirs := connect(t)
	require.NoError(t, ours.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := ours.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, ours.SetReadDeadline(time.Time{}))
	_, err = io.WriteString(theirs, "x")
	require.NoError(t, err)
	_, err = ours.Read(make([]byte, 1))
	require.NoError(t, err)
}

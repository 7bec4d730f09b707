package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestARaftConnectionGivesUpOnUnacknowledgedBytes(t *testing.T) {
	l, err := ListenForRaft(t.Context(), "127.0.0.1:0", 0)
	require.NoError(t, err)
	defer l.Close()
	dialled, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := l.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket, err := accepted.(raftConn).Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		limit, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.EqualValues(t, RaftTimeout.Milliseconds(), limit)
	}))
}

func TestADialledRaftConnectionFindsASilentPeerByItself(t *testing.T) {
	l, err := ListenForRaft(t.Context(), "127.0.0.1:0", 0)
	require.NoError(t, err)
	defer l.Close()
	dialled, err := DialForRaft(t.Context(), "tcp", l.Addr().String())
	require.NoError(t, err)
	defer dialled.Close()
	socket, err := dialled.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		for option, want := range map[[2]int]int{
			{unix.SOL_SOCKET, unix.SO_KEEPALIVE}: 1, {unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}: 2, {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}: 1,
			{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT}: 5000,
		} {
			got, err := unix.GetsockoptInt(int(fd), option[0], option[1])
			require.NoError(t, err)
			require.Equal(t, want, got, option)
		}
	}))
}

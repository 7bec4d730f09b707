package rpc

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/slow"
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
	socket, err := accepted.(*raftConn).Conn.(*net.TCPConn).SyscallConn()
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

// snapshotLink returns both ends of a connection for a snapshot.
func snapshotLink(t *testing.T) (sender net.Conn, receiver *net.TCPConn) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	l, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	sender, err = DialForSnapshot(t.Context(), "tcp", l.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = sender.Close() })
	accepted, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return sender, accepted.(*net.TCPConn)
}

// moreThanBuffers is more than the kernel holds for a connection.
const moreThanBuffers = 64 << 20

func TestASnapshotsSenderGivesUpOnAPeerThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"while it sends": moreThanBuffers, "while it waits for the reply": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender, receiver := snapshotLink(t)
			socket, err := receiver.SyscallConn()
			require.NoError(t, err)
			require.NoError(t, socket.Control(func(fd uintptr) { // no packet has such a TTL, so all are dropped in silence
				require.NoError(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255))
			}))
			require.NoError(t, sender.SetDeadline(time.Now().Add(time.Minute)))
			if _, err = sender.Write(make([]byte, size)); err == nil {
				_, err = sender.Read(make([]byte, 1))
			}
			// On a busy machine, the kernel's keep-alive may come first.
			require.True(t, errors.Is(err, net.ErrClosed) || errors.Is(err, unix.ETIMEDOUT), err)
		})
	}
}

func TestASnapshotsSenderWaitsForAPeerThatIsSlowToRead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	sender, receiver := snapshotLink(t)
	go func() {
		time.Sleep(3 * RaftTimeout) // by when the kernel's probes are further apart than the limit
		_, _ = io.Copy(io.Discard, receiver)
	}()
	_, err := sender.Write(make([]byte, moreThanBuffers))
	require.NoError(t, err)
}

func TestOneLostProbeIsNoSilence(t *testing.T) {
	require.False(t, owesAnswer(&unix.TCPInfo{Probes: 1, Last_data_sent: 19_000, Last_ack_recv: 12_000}))
	require.True(t, owesAnswer(&unix.TCPInfo{Probes: 2, Last_data_sent: 33_000, Last_ack_recv: 26_000}))
	require.True(t, owesAnswer(&unix.TCPInfo{Unacked: 1, Last_data_sent: 1000, Last_ack_recv: 6000}))
}

package member

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"
)

// peerTimeout is stock etcd's limit on each read and write at the peer port.
const peerTimeout = rafthttp.DefaultConnReadTimeout

// listenForPeers is etcd's peer listener, but it also gives up on bytes that stay unacknowledged.
// Raft's streams leave by this port, and their readers have no time-out. Without that limit, a
// partition lasts until TCP's back-off next sends, which can be as long again.
func listenForPeers(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (failed error) {
		err := socket.Control(func(fd uintptr) {
			failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(peerTimeout.Milliseconds()))
		})
		return errors.Join(err, failed)
	}}
	config.SetMultipathTCP(false) // older kernels refuse the option on such a socket
	l, err := config.Listen(ctx, "tcp", address)
	return peerListener{l}, err
}

type peerListener struct{ net.Listener }

func (l peerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return peerConn{conn}, nil
}

type peerConn struct{ net.Conn }

func (c peerConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(peerTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c peerConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(peerTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

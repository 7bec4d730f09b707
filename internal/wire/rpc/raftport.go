package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/wire/kernel"
)

// RaftTimeout is stock etcd's limit on each read and write at a peer port.
const RaftTimeout = 5 * time.Second

const (
	// raftDial is etcd's own limit. It allows one repeat of the first packet.
	raftDial = 2 * time.Second
	// raftIdle leaves room for three keep-alives within RaftTimeout.
	raftIdle = 2 * time.Second
)

// ListenForRaft is etcd's peer listener, but it also gives up on bytes that stay unacknowledged.
// Raft's streams leave by this port, and their readers have no time-out. Without that limit, a
// partition lasts until TCP's back-off next sends, which can be as long again. A readTimeout
// of zero lets connections stay silent.
func ListenForRaft(ctx context.Context, address string, readTimeout time.Duration) (net.Listener, error) {
	config := net.ListenConfig{Control: giveUpOnSilence}
	config.SetMultipathTCP(false) // older kernels refuse the option on such a socket
	l, err := kernel.ListenWith(ctx, &config, address)
	return raftListener{l, readTimeout}, err
}

// DialForRaft is the other end's part. A stream's reader sends nothing, so only its keep-alives show
// it that the writer has given up, and it must dial again.
func DialForRaft(ctx context.Context, _, address string) (net.Conn, error) {
	return dialPeer(ctx, address, giveUpOnSilence)
}

// DialForSnapshot gives up on a peer whose machine is silent, but not on one that is slow to read.
// The kernel's limit would end both, and a snapshot's receiver may wait long for its disk.
func DialForSnapshot(ctx context.Context, _, address string) (net.Conn, error) {
	conn, err := dialPeer(ctx, address, nil)
	if tcp, ok := conn.(*net.TCPConn); ok {
		go closeOnSilence(tcp)
	}
	return conn, err
}

// closeOnSilence closes a connection once its peer has owed an answer for RaftTimeout. It ends with the connection.
func closeOnSilence(conn *net.TCPConn) {
	const looks = 10
	for owed := 0; ; time.Sleep(RaftTimeout / looks) {
		info, err := tcpInfo(conn)
		if err != nil {
			return
		}
		owed++
		if !owesAnswer(info) {
			owed = 0
		}
		if owed >= looks && int64(info.Last_ack_recv) >= RaftTimeout.Milliseconds() {
			_ = conn.SetLinger(0) // or the kernel would go on sending
			_ = conn.Close()
			return
		}
	}
}

// owesAnswer passes over one probe. A peer with no room still answers them, but one that is lost is not repeated for long.
// The two times are ages, in milliseconds.
func owesAnswer(info *unix.TCPInfo) bool {
	return info.Probes > 1 || info.Unacked > 0 && info.Last_data_sent < info.Last_ack_recv
}

func tcpInfo(conn *net.TCPConn) (info *unix.TCPInfo, failed error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = socket.Control(func(fd uintptr) { info, failed = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	return info, errors.Join(err, failed)
}

func dialPeer(ctx context.Context, address string, control func(_, _ string, socket syscall.RawConn) error) (net.Conn, error) {
	dialer := net.Dialer{
		Timeout: raftDial, Control: control,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: raftIdle, Interval: time.Second, Count: -1},
	}
	dialer.SetMultipathTCP(false)
	return kernel.DialWith(ctx, &dialer, address)
}

func giveUpOnSilence(_, _ string, socket syscall.RawConn) (failed error) {
	err := socket.Control(func(fd uintptr) {
		failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(RaftTimeout.Milliseconds()))
	})
	return errors.Join(err, failed)
}

type raftListener struct {
	net.Listener
	readTimeout time.Duration
}

func (l raftListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &raftConn{Conn: conn, readTimeout: l.readTimeout}, nil
}

// raftConn limits each read, unless its user has set a deadline.
type raftConn struct {
	net.Conn
	readTimeout time.Duration

	mu       sync.Mutex
	deadline time.Time
}

func (c *raftConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *raftConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return c.limitRead()
}

// limitRead needs the lock.
func (c *raftConn) limitRead() error {
	if c.deadline.IsZero() && c.readTimeout > 0 {
		return c.Conn.SetReadDeadline(time.Now().Add(c.readTimeout))
	}
	return c.Conn.SetReadDeadline(c.deadline)
}

func (c *raftConn) Read(p []byte) (int, error) {
	c.mu.Lock()
	err := c.limitRead()
	c.mu.Unlock()
	if err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c *raftConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(RaftTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

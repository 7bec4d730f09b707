package bubble

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
)

const (
	// firstFreePort is where Linux, too, begins to look for a free port.
	firstFreePort = 32768
	// backlog is how many connections a port takes before any is accepted.
	backlog = 4096
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// network is one bubble's TCP. Every IP address is local to it, and it resolves no names.
type network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	conns     map[*conn]struct{}
	portsUsed int
	closed    bool
}

func newNetwork() *network {
	return &network{listeners: map[netip.AddrPort]*listener{}, conns: map[*conn]struct{}{}}
}

// freePort needs the lock.
func (n *network) freePort(host netip.Addr) netip.AddrPort {
	for {
		n.portsUsed++
		if at := netip.AddrPortFrom(host, uint16(firstFreePort+n.portsUsed%firstFreePort)); n.listeners[at] == nil {
			return at
		}
	}
}

func (n *network) listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = n.freePort(at.Addr())
	}
	if n.listeners[at] != nil {
		return nil, failure("listen", at, os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	n.listeners[at] = &listener{network: n, at: at, waiting: make(chan *conn, backlog)}
	return n.listeners[at], nil
}

func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if err := ctx.Err(); err != nil {
		return nil, failure("dial", to, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to]
	if l == nil || n.closed || len(l.waiting) == backlog {
		return nil, failure("dial", to, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	from, there, back := n.freePort(loopback), newPipe(), newPipe()
	dialled := &conn{network: n, local: from, remote: to, in: back, out: there}
	accepted := &conn{network: n, local: to, remote: from, in: there, out: back}
	n.conns[dialled], n.conns[accepted] = struct{}{}, struct{}{}
	l.waiting <- accepted
	return dialled, nil
}

// close ends every port and connection, as the end of a process would.
func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	for _, l := range n.listeners {
		l.shut()
	}
	for c := range n.conns {
		c.shut()
	}
}

func failure(op string, at netip.AddrPort, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: net.TCPAddrFromAddrPort(at), Err: err}
}

type listener struct {
	network *network
	at      netip.AddrPort
	waiting chan *conn
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	if c, ok := <-l.waiting; ok {
		return c, nil
	}
	return nil, failure("accept", l.at, net.ErrClosed)
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.at] != l {
		return failure("close", l.at, net.ErrClosed)
	}
	l.shut()
	return nil
}

// shut needs the network's lock.
func (l *listener) shut() {
	delete(l.network.listeners, l.at)
	close(l.waiting)
	for c := range l.waiting {
		c.shut()
	}
}

package sockets

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/wire/tcp"
)

const (
	readBytes   = 4 << 10
	dialTimeout = 3 * time.Second
	// writeTimeout is how long one peer that has stopped reading may hold up the rest.
	writeTimeout = time.Second
)

type holder struct {
	out   *outbox
	conns sync.Map
	last  atomic.Uint32
}

// Hold opens sockets for the Pool at the other end of the pipes, until that closes them.
func Hold(ctx context.Context, in io.Reader, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &holder{out: newOutbox(out)}
	defer h.out.end()
	err := receive(in, func(k kind, socket id, body []byte) {
		switch k {
		case listen:
			h.listen(ctx, socket, string(body))
		case dial:
			go h.dial(ctx, socket, string(body))
		default:
			if conn, open := h.conns.Load(socket); open {
				pass(conn.(net.Conn), k, body)
			}
		}
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func pass(conn net.Conn, k kind, body []byte) {
	if k == data && conn.SetWriteDeadline(time.Now().Add(writeTimeout)) == nil {
		if _, err := conn.Write(body); err == nil {
			return
		}
	}
	_ = conn.Close() // its reader tells the program
}

func (h *holder) listen(ctx context.Context, socket id, address string) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		h.out.send(ready, socket, []byte(err.Error()))
		return
	}
	h.out.send(ready, socket, nil)
	go tcp.Serve(ctx, l, func(conn net.Conn) {
		h.carry(ctx, id(2*h.last.Add(1)+1), conn, accepted, binary.BigEndian.AppendUint32(nil, uint32(socket)))
	})
}

func (h *holder) dial(ctx context.Context, socket id, address string) {
	// From one address, thousands of machines that dial one dead operator again and again would use up
	// its ports, and the kernel's search for a free one would take every processor.
	dialer := net.Dialer{Timeout: dialTimeout, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 250, byte(socket>>9), byte(socket>>1))}, Control: portOnConnect}
	if conn, err := dialer.DialContext(ctx, "tcp", address); err != nil {
		h.out.send(ready, socket, []byte(err.Error()))
	} else {
		h.carry(ctx, socket, conn, ready, nil)
	}
}

// portOnConnect keeps a bound address from taking a port away from every other socket.
func portOnConnect(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
	return errors.Join(closed, err)
}

// carry announces a connection, and passes on what it reads until it ends.
func (h *holder) carry(ctx context.Context, socket id, conn net.Conn, news kind, body []byte) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	h.conns.Store(socket, conn)
	defer h.conns.Delete(socket)
	h.out.send(news, socket, body)
	for buffer := make([]byte, readBytes); ; {
		n, err := conn.Read(buffer)
		if err != nil {
			h.out.send(closed, socket, nil)
			return
		}
		h.out.send(data, socket, buffer[:n])
	}
}

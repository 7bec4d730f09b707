package jsonapi

import (
	"context"
	"net"
)

// Handoff is a listener for connections that the process already has.
type Handoff struct {
	addr   net.Addr
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func NewHandoff(addr net.Addr) *Handoff {
	h := &Handoff{addr: addr, conns: make(chan net.Conn)}
	h.closed, h.close = context.WithCancel(context.Background())
	return h
}

func (h *Handoff) Addr() net.Addr { return h.addr }

func (h *Handoff) Close() error {
	h.close()
	return nil
}

func (h *Handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}

func (h *Handoff) Give(conn net.Conn) error {
	select {
	case h.conns <- conn:
		return nil
	case <-h.closed.Done():
		return net.ErrClosed
	}
}

// Dial's connection never leaves the process, so it needs no TLS. It names no user, as in stock etcd.
func (h *Handoff) Dial(context.Context, string) (net.Conn, error) {
	client, server := eagerPipe()
	return client, h.Give(server)
}

package jsonapi

import (
	"net"
	"sync"
)

// eagerPipe is net.Pipe with writes that never wait. gRPC stops reading while it has much to write, so two
// ends that did wait would in time wait for each other, for good. HTTP/2's flow control bounds the queues.
func eagerPipe() (net.Conn, net.Conn) {
	a, b := net.Pipe()
	return &eagerConn{Conn: a}, &eagerConn{Conn: b}
}

type eagerConn struct {
	net.Conn
	mu       sync.Mutex
	queue    []byte
	draining bool
	failed   error
}

func (c *eagerConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failed != nil {
		return 0, c.failed
	}
	c.queue = append(c.queue, p...)
	if !c.draining {
		c.draining = true
		go c.drain()
	}
	return len(p), nil
}

func (c *eagerConn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 && c.failed == nil {
		next := c.queue
		c.queue = nil
		c.mu.Unlock()
		_, err := c.Conn.Write(next)
		c.mu.Lock()
		c.failed = err
	}
	c.draining = false
}

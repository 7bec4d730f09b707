package gateway

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tlsHandshake is the first byte of a TLS hello, which is shorter than longestHello.
	tlsHandshake, longestHello = 22, 16 << 10
	// A greeting's fate is decided once.
	undecided, answered, withdrawn = 0, 1, 2
)

// A greeting is a client's connection that can be given to another member until the first has answered its TLS hello.
// A client that is cut off in its handshake waits a second before it dials again, where any other dials at once.
type greeting struct {
	net.Conn
	fate atomic.Int32
	// reading is held through each read, and guards said.
	reading sync.Mutex
	said    []byte
}

func (g *greeting) Read(p []byte) (int, error) {
	g.reading.Lock()
	defer g.reading.Unlock()
	if g.fate.Load() == withdrawn {
		return 0, net.ErrClosed
	}
	n, err := g.Conn.Read(p)
	if g.fate.Load() == answered {
		g.said = nil
	} else if len(g.said) < longestHello {
		g.said = append(g.said, p[:n]...)
	}
	return n, err
}

func (g *greeting) Write(p []byte) (int, error) {
	g.fate.CompareAndSwap(undecided, answered)
	if g.fate.Load() == withdrawn {
		return 0, net.ErrClosed
	}
	return g.Conn.Write(p)
}

// Close only ends the reading of one that has had no answer.
func (g *greeting) Close() error {
	g.fate.CompareAndSwap(undecided, withdrawn)
	if g.fate.Load() == withdrawn {
		return g.SetReadDeadline(time.Now())
	}
	return g.Conn.Close()
}

// unanswered comes after Close. It returns the hello to send to another member, or nil.
func (g *greeting) unanswered() []byte {
	g.reading.Lock()
	defer g.reading.Unlock()
	if g.fate.Load() != withdrawn || len(g.said) == 0 || len(g.said) >= longestHello || g.said[0] != tlsHandshake {
		return nil
	}
	_ = g.SetReadDeadline(time.Time{}) // if it is closed, the next read fails too
	return g.said
}

package liveintake

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Go runs goroutines in the order in which they became ready. So after a thousand clients have dialled at once, each of
// Raft's messages would wait for a thousand handshakes. Here a handshake needs a turn to compute. It holds none while it
// waits for its client, so a client that is silent or far away delays nobody.

const (
	turnsPerCore = 4
	// A client's hello waits for up to helloPatience. gRPC gives an attempt 20 s, and backs off after one that fails.
	helloPatience = 15 * time.Second
	// A crowd is gathering while fewJoins clients have dialled within the last joinsWithin.
	fewJoins, joinsWithin = 16, 2 * time.Second
)

var errNoTurn = errors.New("the member is too busy for another client")

type handshakes struct {
	// A turn that others wait for is passed on by a byte in a pipe. Go looks at the pipe and the sockets together, and only
	// once it has run all that was ready. So the next handshake comes after whatever has arrived meanwhile.
	passed  *os.File
	refused atomic.Int64

	mu    sync.Mutex
	taken int
	// begun and fresh wait for a turn. Those that have had one go first, since their work would otherwise be wasted.
	begun, fresh []chan struct{}
	// joins has when the last few clients dialled, and joined counts them all.
	joins  [fewJoins]time.Duration
	joined int
}

func newHandshakes() (*handshakes, error) {
	from, to, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	h := &handshakes{passed: to}
	go func() {
		turns := make([]byte, 64)
		for n, err := from.Read(turns); err == nil; n, err = from.Read(turns) {
			h.passOn(n)
		}
	}()
	return h, nil
}

// take returns how long it has waited for its turn.
func (h *handshakes) take(begun bool) time.Duration {
	h.mu.Lock()
	if h.taken < turnsPerCore*runtime.GOMAXPROCS(0) && len(h.begun)+len(h.fresh) == 0 {
		h.taken++
		h.mu.Unlock()
		runtime.Gosched() // so that the other handshakes that are ready find the turn taken
		return 0
	}
	turn, since := make(chan struct{}), time.Now()
	if begun {
		h.begun = append(h.begun, turn)
	} else {
		h.fresh = append(h.fresh, turn)
	}
	h.mu.Unlock()
	<-turn
	return time.Since(since)
}

func (h *handshakes) give() {
	h.mu.Lock()
	wanted := len(h.begun)+len(h.fresh) > 0
	if !wanted {
		h.taken--
	}
	h.mu.Unlock()
	if wanted {
		_, _ = h.passed.Write([]byte{0}) // the pipe is never closed, and has room for every turn
	}
}

// passOn takes back so many turns, and gives out all that are free.
func (h *handshakes) passOn(turns int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken -= turns
	for _, line := range []*[]chan struct{}{&h.begun, &h.fresh} {
		for ; len(*line) > 0 && h.taken < turnsPerCore*runtime.GOMAXPROCS(0); *line = (*line)[1:] {
			h.taken++
			close((*line)[0])
		}
	}
}

func (h *handshakes) waiting() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.begun) + len(h.fresh)
}

func (h *handshakes) noteJoin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.joins[h.joined%fewJoins], h.joined = now(), h.joined+1
}

// Gathering reports whether a crowd of clients is connecting.
func (p *Port) Gathering() bool {
	h := p.handshakes
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.joined >= fewJoins && now()-h.joins[h.joined%fewJoins] < joinsWithin
}

// handshake is the state of one connection's.
type handshake struct {
	deadline       time.Time
	begun, hasTurn bool
}

// Handshake runs a TLS handshake on the connection, which computes only in its turn. The client has so long for its own part.
// It is refused if the member has all the connections that it may.
func (c *Conn) Handshake(timeout time.Duration, run func() error) error {
	if l := c.port.limiter; l.connections.held.Load() >= l.Limits().MostConnections() {
		l.connections.refused.Add(1)
		return errTooManyConnections
	}
	c.port.handshakes.noteJoin()
	c.handshake = &handshake{deadline: time.Now().Add(timeout)}
	defer func() {
		c.giveTurn()
		c.handshake = nil
	}()
	if err := c.SetDeadline(c.handshake.deadline); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return c.count()
}

func (c *Conn) giveTurn() {
	if c.handshake.hasTurn {
		c.handshake.hasTurn = false
		c.port.handshakes.give()
	}
}

func (c *Conn) readInTurn(p []byte) (int, error) {
	c.giveTurn()
	n, err := c.Conn.Read(p)
	if err != nil {
		return n, err
	}
	h := c.handshake
	waited, first := c.port.handshakes.take(h.begun), !h.begun
	h.begun, h.hasTurn = true, true
	switch {
	case waited == 0:
		return n, nil
	case first && waited > helloPatience:
		c.port.handshakes.refused.Add(1)
		return 0, errNoTurn
	case first && hasHungUp(c.Conn):
		return 0, net.ErrClosed
	}
	h.deadline = h.deadline.Add(waited)
	return n, c.SetDeadline(h.deadline)
}

// hasHungUp reports whether the other side has closed a connection, without reading from it.
func hasHungUp(conn net.Conn) (gone bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it is closed here, its next write fails
			events, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // an interrupted look finds nothing
			gone = events > 0
		})
	}
	return gone
}

package gateway

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/wire/tcp"
)

const (
	// arriveWait is how long a gateway that stops gives the connections that it has just accepted to reach a member.
	arriveWait = 250 * time.Millisecond
	// complainEvery is how often a lasting trouble is logged.
	complainEvery = 10 * time.Second
)

// A handler serves a connection, and calls arrived once that has reached a member.
type handler func(conn net.Conn, arrived func())

// ports are the addresses that a gateway listens on.
type ports struct {
	accepting context.Context
	stop      context.CancelFunc
	loops     sync.WaitGroup
	// arriving counts the connections that have been accepted, and have yet to reach a member.
	arriving atomic.Int64

	mu sync.Mutex
	// inherited are the last gateway's, until the first routes show which are still wanted.
	listening, inherited map[string]*net.TCPListener
	wanted               map[string]handler
	// version rises whenever the ports that are open may have changed.
	version    int
	retry      *time.Timer
	complaints rate.Sometimes
}

func newPorts(life context.Context) *ports {
	p := &ports{listening: map[string]*net.TCPListener{}, wanted: map[string]handler{}, complaints: rate.Sometimes{Interval: complainEvery}}
	p.accepting, p.stop = context.WithCancel(life)
	return p
}

// inherit adds ports that the last gateway left.
func (p *ports) inherit(left map[string]*net.TCPListener) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, listener := range p.inherited {
		if left[address] != nil {
			_ = listener.Close() // it is another copy of the same socket
		} else {
			left[address] = listener
		}
	}
	p.inherited, p.version = left, p.version+1
}

// since returns the present version, and every port that is open unless the caller has that version.
func (p *ports) since(version int) (open map[string]*net.TCPListener, _ int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if version != p.version {
		open = maps.Clone(p.listening)
		maps.Copy(open, p.inherited)
	}
	return open, p.version
}

// want notes an address for the next call of open.
func (p *ports) want(address string, handle handler) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listening[address] == nil {
		p.wanted[address] = handle
	}
}

// open listens on what is wanted, and goes on trying the ports that another program has.
func (p *ports) open() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.accepting.Err() != nil {
		return
	}
	for address, listener := range p.inherited {
		if p.wanted[address] != nil {
			p.accept(address, listener)
		} else {
			_ = listener.Close()
		}
	}
	p.inherited, p.version = nil, p.version+1
	for address := range p.wanted {
		if listener, err := net.Listen("tcp", address); err == nil {
			p.accept(address, listener.(*net.TCPListener))
		} else {
			p.complaints.Do(func() { slog.Warn("a cluster's port can't be opened", "error", err) })
		}
	}
	if p.retry != nil {
		p.retry.Stop()
	}
	if len(p.wanted) > 0 {
		p.retry = time.AfterFunc(retryAfter, p.open)
	}
}

// accept needs mu.
func (p *ports) accept(address string, listener *net.TCPListener) {
	handle := p.wanted[address]
	delete(p.wanted, address)
	p.listening[address] = listener
	p.loops.Go(func() {
		tcp.Serve(p.accepting, counted{listener, &p.arriving}, func(conn net.Conn) {
			arrived := sync.OnceFunc(func() { p.arriving.Add(-1) })
			defer arrived()
			defer conn.Close()
			handle(conn, arrived)
		})
	})
}

// close takes no more connections, and returns when those that it has taken have reached their members.
// give, if set, passes the ports on first.
func (p *ports) close(give func(map[string]*net.TCPListener) error) {
	p.mu.Lock()
	if give != nil {
		maps.Copy(p.listening, p.inherited)
		if err := give(p.listening); err != nil {
			slog.Warn("the ports will be closed until the next gateway starts", "error", err)
		}
	}
	p.stop()
	p.mu.Unlock()
	p.loops.Wait()
	for until := time.Now().Add(arriveWait); p.arriving.Load() > 0 && time.Now().Before(until); {
		time.Sleep(time.Millisecond)
	}
}

// counted counts a connection before its goroutine starts, so that close can't miss it.
type counted struct {
	net.Listener
	count *atomic.Int64
}

func (l counted) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.count.Add(1)
	}
	return conn, err
}

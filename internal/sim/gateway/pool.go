package gateway

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/sim/tcp"
)

const (
	probeEvery, probeTimeout = 500 * time.Millisecond, time.Second
	// A member that is not ready holds the probe for up to longPoll, and answers as soon as it is.
	longPoll = 2 * time.Second
	// One that does not listen yet is tried again after reprobeAfter.
	reprobeAfter = 100 * time.Millisecond
	// A member gets no new connection after a failed probe, and loses those it has closeAfter later.
	closeAfter = time.Second
	// A new connection waits up to holdFor for a member to be ready.
	holdFor = 5 * time.Second
)

// A pool is one cluster's members.
type pool struct {
	cluster fleet.ClusterName
	prober  *http.Client

	mu       sync.Mutex
	backends map[fleet.Address]*backend
	woken    chan struct{} // closed when a member becomes ready
}

type backend struct {
	address fleet.Address
	remove  context.CancelFunc
	// serving is set while it is ready. Its connections last as long as that context.
	serving context.Context
}

func newPool(cluster fleet.ClusterName, prober *http.Client) *pool {
	return &pool{cluster: cluster, prober: prober, backends: map[fleet.Address]*backend{}, woken: make(chan struct{})}
}

func (p *pool) place(ctx context.Context, members []fleet.Address) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, b := range p.backends {
		if !slices.Contains(members, address) {
			b.remove()
			delete(p.backends, address)
		}
	}
	for _, address := range members {
		if p.backends[address] == nil {
			placed, remove := context.WithCancel(ctx)
			p.backends[address] = &backend{address: address, remove: remove}
			go p.watch(placed, p.backends[address])
		}
	}
}

func (p *pool) watch(ctx context.Context, b *backend) {
	for sleepFor := time.Duration(0); sleep(ctx, sleepFor); sleepFor = reprobeAfter {
		if p.probe(ctx, b, longPoll, longPoll+probeTimeout) {
			p.keep(ctx, b)
		}
	}
}

// keep sends connections to a member until it has failed its probes for closeAfter.
func (p *pool) keep(ctx context.Context, b *backend) {
	serving, closeAll := context.WithCancel(ctx)
	defer closeAll()
	for ready := true; ready && ctx.Err() == nil; {
		p.mark(b, serving)
		for ready {
			ready = sleep(ctx, probeEvery) && p.probe(ctx, b, 0, probeTimeout)
		}
		p.mark(b, nil)
		grace, cancel := context.WithTimeout(ctx, closeAfter)
		for !ready && sleep(grace, reprobeAfter) {
			ready = p.probe(grace, b, closeAfter, closeAfter)
		}
		cancel()
	}
}

func (p *pool) probe(ctx context.Context, b *backend, wait, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ready, err := api.Ready.Call(ctx, p.prober, b.address.Control, api.ReadyRequest{Cluster: p.cluster, Wait: wait})
	return err == nil && ready
}

func (p *pool) mark(b *backend, serving context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.serving = serving; serving != nil {
		close(p.woken)
		p.woken = make(chan struct{})
	}
}

// pick returns a ready member at random, or else a channel to wait on.
func (p *pool) pick() (backend, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var ready []backend
	for _, b := range p.backends {
		if b.serving != nil {
			ready = append(ready, *b)
		}
	}
	if len(ready) == 0 {
		return backend{}, p.woken
	}
	return ready[rand.IntN(len(ready))], nil
}

func (p *pool) serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	held, cancel := context.WithTimeout(ctx, holdFor)
	defer cancel()
	for held.Err() == nil {
		if b, woken := p.pick(); woken != nil {
			select {
			case <-woken:
			case <-held.Done():
			}
		} else if member, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(held, "tcp", b.address.Client); err == nil {
			tcp.Join(b.serving, conn, member)
			return
		} else {
			sleep(held, reprobeAfter)
		}
	}
}

package gateway

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// A member that does not listen yet is tried again after redialAfter.
	redialAfter, dialTimeout = 100 * time.Millisecond, time.Second
	// holdFor is how long a new connection waits for a member to be ready. gRPC gives an attempt 20 s, and
	// after each one that fails it backs off further.
	holdFor = 19 * time.Second
	// followFor is how long members are followed after the last client has left. One that dials for each
	// call then finds them known.
	followFor = time.Minute
	// spreadWait is how long a crowd of first clients waits for the other members, once one is ready.
	spreadWait = 10 * time.Millisecond
)

// A pool is the members of one cluster that is in use.
type pool struct {
	life    context.Context
	cluster fleet.ClusterName
	client  *http.Client
	passive bool

	mu       sync.Mutex
	now      time.Duration
	backends map[fleet.Address]*backend
	woken    chan struct{} // closed when a member becomes ready
	damping  damping
	// clients counts those that wait too. used is when one last came or left.
	clients int
	used    time.Duration
	// begun is set once a client has been given a member, and settled spreadWait later.
	begun, settled bool
}

type backend struct {
	word
	unfollow context.CancelFunc
	// connections lasts as long as its clients' do. It is nil while it has had none since they were cut.
	connections context.Context
	cut         context.CancelCauseFunc
	// from has the addresses that they come from, as the member sees them.
	from map[string]bool
	// answering is set when it sends a client anything, until the next tick.
	answering atomic.Bool
}

// membersClient keeps a connection only for as long as it takes to ask a member again.
func membersClient(creds *pki.Credentials) *http.Client {
	return rpc.NewBoundedClient(creds, pki.Member, math.MaxInt, dialTimeout)
}

func newPool(life context.Context, cluster fleet.ClusterName, client *http.Client, passive bool) *pool {
	return &pool{life: life, cluster: cluster, client: client, passive: passive, backends: map[fleet.Address]*backend{}, woken: make(chan struct{})}
}

func (p *pool) count(clients int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clients, p.used = p.clients+clients, p.now
}

func (p *pool) unused() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.clients == 0 && p.now-p.used >= followFor
}

func (p *pool) place(members []fleet.Address) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, b := range p.backends {
		if !slices.Contains(members, address) {
			b.unfollow()
			p.disconnect(b)
			delete(p.backends, address)
		}
	}
	for _, address := range members {
		if p.backends[address] == nil {
			placed, unfollow := context.WithCancel(p.life)
			p.backends[address] = &backend{word: word{heard: p.now}, unfollow: unfollow, from: map[string]bool{}}
			go p.follow(placed, address, p.backends[address])
		}
	}
}

// follow hears a member for as long as it is placed. Any failure shows as its silence.
func (p *pool) follow(ctx context.Context, address fleet.Address, b *backend) {
	for pause := time.Duration(0); sleep(ctx, pause); pause = redialAfter {
		stream, err := api.FollowReadiness.Open(ctx, p.client, address.Control, api.ReadyRequest{Cluster: p.cluster})
		if err != nil {
			continue
		}
		for said := make([]byte, 1); err == nil; {
			if _, err = io.ReadFull(stream, said); err == nil {
				p.hear(b, api.Readiness(said[0]))
			}
		}
		_ = stream.Close()
	}
}

func (p *pool) hear(b *backend, readiness api.Readiness) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasReady, wasSlow := b.ready(p.now), b.slow(p.now)
	b.word = b.then(readiness, p.now)
	if b.ready(p.now) && !wasReady || b.slow(p.now) && !wasSlow {
		p.judge()
		p.wake()
	}
}

// wake needs mu.
func (p *pool) wake() {
	close(p.woken)
	p.woken = make(chan struct{})
}

func (p *pool) settle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settled = true
	p.wake()
}

func (p *pool) advance() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.backends {
		if b.answering.Swap(false) {
			b.answered = p.now
		}
	}
	p.now += tick
	p.judge()
}

// judge needs mu.
func (p *pool) judge() {
	for address, b := range p.backends {
		if b.connections == nil || b.ready(p.now) {
			continue
		}
		p.damping = p.damping.see(b.word, p.now)
		if p.damping.holds(b.word, p.now) {
			continue
		}
		for _, other := range p.backends {
			if b.yields(other.word, p.now) {
				p.moveClients(address, b)
				break
			}
		}
	}
}

// moveClients needs mu. A member that is only slow still answers, so the calls that it has get their time.
func (p *pool) moveClients(address fleet.Address, b *backend) {
	if len(b.from) > 0 && !p.passive {
		slog.Info("moving clients to a better member", "cluster", p.cluster, "from", address.Client, "said", string(rune(b.readiness)), "ago", p.now-b.heard)
	}
	if !b.strained(p.now) || p.passive || len(b.from) == 0 {
		p.disconnect(b)
		return
	}
	p.damping = p.damping.move(b.word, p.now)
	cut, req := b.cut, api.RedialRequest{From: slices.Collect(maps.Keys(b.from))}
	b.connections = nil
	time.AfterFunc(finishWait, func() { cut(errAskedToLeave) })
	go func() {
		ctx, cancel := context.WithTimeout(p.life, finishWait)
		defer cancel()
		_, _ = api.AskToRedial.Call(ctx, p.client, address.Control, req) // those that stay are cut
	}()
}

// disconnect needs mu.
func (p *pool) disconnect(b *backend) {
	if b.connections != nil && !p.passive {
		b.cut(nil)
		b.connections = nil
	}
}

// pick returns a ready member at random, or failing that one that is slow or just back, and the life of its connections, or else a channel to wait on.
func (p *pool) pick() (address string, _ *backend, _ context.Context, woken <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var ready, slow []fleet.Address
	unheard := false
	for address, b := range p.backends {
		unheard = unheard || b.readiness == 0
		if b.trusted(p.now) {
			ready = append(ready, address)
		} else if b.ready(p.now) || b.slow(p.now) {
			slow = append(slow, address)
		}
	}
	if len(ready) == 0 {
		ready = slow
	}
	// The first client takes the first member to answer. A crowd that did would stay on that one for good.
	if len(ready) == 0 || p.begun && unheard && !p.settled {
		return "", nil, nil, p.woken
	}
	if !p.begun {
		p.begun = true
		time.AfterFunc(spreadWait, p.settle)
	}
	chosen := ready[rand.IntN(len(ready))]
	b := p.backends[chosen]
	if b.connections == nil {
		b.connections, b.cut = context.WithCancelCause(p.life)
	}
	return chosen.Client, b, b.connections, nil
}

// note keeps a connection among its member's, until forget is called.
func (p *pool) note(b *backend, from string) (forget func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b.from[from] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(b.from, from)
	}
}

func (p *pool) serve(conn net.Conn, arrived func()) {
	held, cancel := context.WithTimeout(p.life, holdFor)
	defer cancel()
	for held.Err() == nil {
		if address, b, life, woken := p.pick(); woken != nil {
			select {
			case <-woken:
			case <-held.Done():
			}
		} else if member, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(life, "tcp", address); err == nil {
			defer p.note(b, member.LocalAddr().String())()
			arrived()
			(&link{Conn: member, to: b, opened: time.Now()}).carry(life, conn)
			return
		} else {
			sleep(held, redialAfter)
		}
	}
}

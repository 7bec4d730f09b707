package gateway

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/detect"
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
	// choiceWait is how long the first clients wait to hear from the other members, once one is ready.
	choiceWait = 20 * time.Millisecond
)

// A pool is the members of one cluster that is in use.
type pool struct {
	life     context.Context
	cluster  fleet.ClusterName
	client   *http.Client
	passive  bool
	retrying retrying

	mu       sync.Mutex
	now      time.Duration
	backends map[fleet.Address]*backend
	woken    chan struct{} // closed when a member becomes ready
	damping  damping
	// stalls has the silences that its members have come back from.
	stalls detect.Habit
	// clients counts those that wait too. used is when one last came or left.
	clients int
	used    time.Duration
	// ticked is when now last moved. Until waryUntil no verdict on its own zone is heeded.
	ticked    time.Time
	waryUntil time.Duration
	// begun is set once a client could have been given a member, and settled choiceWait later.
	begun, settled bool
	// spreadAfter is when heavy connections may next be invited to other members.
	spreadAfter time.Duration
}

type backend struct {
	word
	weights
	rank        rank
	leads, heir bool
	// down has the peers that it takes for dead, by their peer addresses. condemned is set while another says that of it.
	down      []string
	condemned bool
	// retries is as in api.News.
	retries bool
	// missed is set if it could not be reached since its last word.
	missed   bool
	unfollow context.CancelFunc
	// connections lasts as long as its clients' do. It is nil while it has had none since they were cut.
	connections context.Context
	cut         context.CancelCauseFunc
	// from has the addresses that they come from, as the member sees them.
	from map[string]bool
	// lastGiven is when it last got a client. uninvited is set if some have yet to be invited to a better member.
	lastGiven time.Duration
	uninvited bool
	// answering is set when it sends a client anything, until the next tick.
	answering atomic.Bool
	// doubtedSince is the beginning of the last wait that was followed up.
	unanswered   unanswered
	doubtedSince *time.Time
}

func (b *backend) clients() api.RedialRequest {
	return api.RedialRequest{From: slices.Collect(maps.Keys(b.from))}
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

func (p *pool) place(members map[fleet.Address]rank) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, b := range p.backends {
		if _, placed := members[address]; !placed {
			b.unfollow()
			p.disconnect(b)
			delete(p.backends, address)
		}
	}
	for address, rank := range members {
		if p.backends[address] == nil {
			placed, unfollow := context.WithCancel(p.life)
			p.backends[address] = &backend{word: word{heard: p.now}, unfollow: unfollow, from: map[string]bool{}}
			go p.follow(placed, address, p.backends[address])
		}
		p.backends[address].rank = rank
	}
}

// follow hears a member for as long as it is placed.
func (p *pool) follow(ctx context.Context, address fleet.Address, b *backend) {
	for pause := time.Duration(0); sleep(ctx, pause); pause = redialAfter {
		_ = api.FollowNews(ctx, p.client, address.Control, api.ReadyRequest{Cluster: p.cluster}, func(news api.News) { p.hearNews(b, news) })
		p.miss(b)
	}
}

// miss gives a member no new client until its next word. It keeps those that it has.
func (p *pool) miss(b *backend) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !b.missed && !p.settled {
		p.wake()
	}
	b.missed = true
}

// hear needs mu.
func (p *pool) hear(b *backend, readiness api.Readiness) {
	if b.condemned {
		return
	}
	unheard := b.readiness == 0 || b.missed
	wasReady, wasSlow := b.ready(p.now), b.slow(p.now)
	b.word, b.missed = b.then(readiness, p.now), false
	if b.ready(p.now) && !wasReady || b.slow(p.now) && !wasSlow || unheard {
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
	p.heedVerdicts()
	p.ticked = time.Now()
	p.judge()
	p.bringBack()
	p.spreadHeavy()
}

// judge needs mu.
func (p *pool) judge() {
	for address, b := range p.backends {
		if b.connections == nil || b.ready(p.now) {
			continue
		}
		p.damping = p.damping.see(b.word, p.now)
		if p.damping.holds(b.word, p.now) || b.keepsCrowd(p.now) || p.cannotDoWithout(b) {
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
	cut := b.cut
	b.connections = nil
	time.AfterFunc(finishWait, func() { cut(errAskedToLeave) })
	go p.ask(api.AskToRedial, address, b.clients()) // those that stay are cut
}

// disconnect needs mu.
func (p *pool) disconnect(b *backend) {
	if b.connections != nil && !p.passive {
		b.cut(nil)
		b.connections = nil
	}
}

// pick returns one of the best members, and the life of its connections, or else a channel to wait on.
func (p *pool) pick() (address string, _ *backend, _ context.Context, woken <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	best, unheard := p.best()
	if len(best) > 0 && !p.begun {
		p.begun = true
		time.AfterFunc(choiceWait, p.settle)
	}
	if len(best) == 0 || unheard && !p.settled {
		return "", nil, nil, p.woken
	}
	chosen := p.choose(best)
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
	b.from[from], b.lastGiven, b.uninvited = true, p.now, true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(b.from, from)
	}
}

func (p *pool) serve(c client) {
	held, cancel := context.WithTimeout(p.life, holdFor)
	defer cancel()
	for arrived, heard := sync.OnceFunc(c.arrived), false; held.Err() == nil; {
		if address, b, life, woken := p.pick(); woken != nil {
			select {
			case <-woken:
			case <-held.Done():
			}
		} else if !heard && p.retries(b) {
			if heard = true; p.serveRetrying(&c) {
				return
			}
		} else if member, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(life, "tcp", address); err == nil {
			forget, greeting := p.note(b, member.LocalAddr().String()), &greeting{Conn: c.Conn, said: c.read}
			arrived()
			if len(c.read) > 0 {
				_, _ = member.Write(c.read) // the next write fails too
			}
			l := &link{Conn: member, to: b, opened: time.Now(), onAnswer: c.answered}
			unweigh := p.weigh(l)
			l.carry(life, greeting)
			unweigh()
			forget()
			c.read = greeting.unanswered()
			if c.read == nil || life.Err() == nil {
				return
			}
		} else if life.Err() == nil {
			p.miss(b)
		}
	}
}

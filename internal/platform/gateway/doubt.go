package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// If a cluster's clients are all at one member, and that falls silent, only the gateway knows that anybody is waiting. So it
// asks that member for a sign of life, and then has the others doubt it. They elect another leader if it led, and have the
// operators check its machine. The gateway moves the clients when it hears that the machine is lost (verdicts.go).
//
// A process that has stopped on a living machine gets longer. Moving its clients fails the writes that they have sent, and it
// may only be paused. It loses them after hungAfter if the others have replaced it as their leader, and otherwise after silentAfter.
// If any member of the cluster has lately stalled and come back, as under load, it gets twice as long as that took.

const (
	// A client sends no more than smallestCall in TLS to acknowledge a ping and some data, which needs no answer.
	smallestCall = 52
	// The member has answerFirst to give its sign of life before the others are asked. That allows for a handshake.
	answerFirst = 30 * time.Millisecond
	hungAfter   = detect.Slow + 80*time.Millisecond
	// A gateway begins doubtsAtOnce, which is more than one machine has members, and then doubtsEachSecond. So neither
	// the death of a zone nor an overload brings a storm of handshakes.
	doubtsAtOnce, doubtsEachSecond = 64, 16
)

func newDoubtBudget() *rate.Limiter { return rate.NewLimiter(doubtsEachSecond, doubtsAtOnce) }

// unanswered is when a client first sent its member a call since the member was last heard, or nil.
type unanswered struct{ since atomic.Pointer[time.Time] }

func (u *unanswered) sent(bytes int) {
	if bytes > smallestCall && u.since.Load() == nil {
		u.since.CompareAndSwap(nil, new(time.Now()))
	}
}

func (u *unanswered) heard() {
	if u.since.Load() != nil {
		u.since.Store(nil)
	}
}

// noteLateWord comes before a member's word is taken. It needs mu.
func (p *pool) noteLateWord(b *backend) {
	if late := p.now - b.heard - api.ReadinessEvery; late > tick && b.readiness == api.IsReady && !b.missed {
		p.stalls = p.stalls.With(late+api.ReadinessEvery/2, time.Now()) // it stopped some time between two words
	}
}

// raiseDoubts is due at each tick. It follows up each wait that has lasted for half of one.
func (p *pool) raiseDoubts(budget *rate.Limiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, b := range p.backends {
		since := b.unanswered.since.Load()
		if since == nil || since == b.doubtedSince || time.Since(*since) < tick/2 || p.passive || !b.alive(p.now) {
			continue
		}
		b.doubtedSince = since
		go p.doubt(address, b, since, budget)
	}
}

// doubt ends as soon as anything is heard from the member.
func (p *pool) doubt(address fleet.Address, b *backend, since *time.Time, budget *rate.Limiter) {
	ctx, cancel := context.WithTimeout(p.life, silentAfter)
	defer cancel()
	silentFor := func(d time.Duration) bool { return sleep(ctx, d) && b.unanswered.since.Load() == since }
	if !silentFor(detect.Unusual-time.Since(*since)) || !budget.Allow() {
		return
	}
	p.mu.Lock()
	// A crowd is spread over the members, so its cluster still answers. And its handshakes would cost more than the wait.
	mayCut, patience, began := b.leads && p.clients <= crowd, p.stalls.Patience(hungAfter, time.Now()), p.now
	p.mu.Unlock()
	go func() {
		if p.askToDoubt(address, "") {
			b.unanswered.since.CompareAndSwap(since, nil)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.stalls = p.stalls.With(time.Since(*since), time.Now())
		}
	}()
	if !silentFor(answerFirst) {
		return
	}
	unreached := p.askOthersToDoubt(address)
	// If another member has stopped too, a common stall is likelier than two hangs, even if that one wakes first.
	if !mayCut || !silentFor(detect.AnswerWait) || unreached.Load() > 0 || !silentFor(patience-time.Since(*since)) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, other := range p.backends { // this gateway must have run meanwhile, too
		if other != b && other.leads && other.ready(p.now) && p.now-began >= hungAfter/2 && time.Since(p.ticked) < 2*tick {
			b.takeForSilent(p.now)
			p.judge()
			return
		}
	}
}

// askOthersToDoubt returns the count of the living members that have yet to answer.
func (p *pool) askOthersToDoubt(silent fleet.Address) (unreached *atomic.Int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unreached = new(atomic.Int32)
	for address, other := range p.backends {
		if address == silent || !other.alive(p.now) {
			continue
		}
		unreached.Add(1)
		go func() {
			if p.askToDoubt(address, silent.Peer) {
				unreached.Add(-1)
			}
		}()
	}
	return unreached
}

func (p *pool) askToDoubt(member fleet.Address, peer string) (answered bool) {
	ctx, cancel := context.WithTimeout(p.life, silentAfter)
	defer cancel()
	_, err := api.Doubt.Call(ctx, p.client, member.Control, api.DoubtRequest{Cluster: p.cluster, Peer: peer})
	return err == nil
}

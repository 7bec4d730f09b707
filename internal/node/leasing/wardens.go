package leasing

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/warden"
	"requorum/internal/wire/api"
)

// A round that fails is made again this many times in a lease, and a silent lender costs this share of that time.
const roundsPerLease, hedgesPerRound = 12, 10

// Lease is a machine's lease, and its part as a warden (rule 11). Package warden decides.
type Lease struct {
	self fleet.MachineID
	// renewed wakes Run.
	renewed chan struct{}

	mu     sync.Mutex
	holder *warden.Holder
}

// NewLease returns one with no time on it. known are the wardens that the machine last heard of.
func NewLease(self fleet.MachineID, known fleet.WardenSet) *Lease {
	return &Lease{self: self, renewed: make(chan struct{}, 1), holder: warden.NewHolder(self, known)}
}

// with reads the clock under the lock, so that the holder never sees it go back.
func with[T any](l *Lease, f func(h *warden.Holder, now api.Uptime) T) T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return f(l.holder, api.Now())
}

// List is the newest that the machine has seen.
func (l *Lease) List() *warden.List {
	return with(l, func(h *warden.Holder, _ api.Uptime) *warden.List { return h.List() })
}

// For returns a member's share. Its Until is zero if the member is fenced, or the machine has had no lease.
func (l *Lease) For(id fleet.Identity) api.Lease {
	return with(l, func(h *warden.Holder, now api.Uptime) api.Lease {
		return api.Lease{Identity: id, Until: min(h.For(id), now.Add(h.Length())), Duration: h.Length()}
	})
}

func (l *Lease) read(asked api.Uptime, list *warden.List, length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holder.Read(asked, list, length, api.Now())
	select {
	case l.renewed <- struct{}{}:
	default:
	}
}

// Mount answers other agents, and the operators.
func (l *Lease) Mount(mux *http.ServeMux) {
	api.AskWarden.Handle(mux, func(_ context.Context, has warden.Stamp) (warden.Answer, error) {
		return with(l, func(h *warden.Holder, now api.Uptime) warden.Answer { return h.Answer(has, now) }), nil
	})
	api.HandList.Handle(mux, func(_ context.Context, list *warden.List) (api.HeldList, error) {
		return with(l, func(h *warden.Holder, now api.Uptime) api.HeldList {
			h.See(list, now)
			return api.HeldList{Machine: l.self, Stamp: h.List().Stamp}
		}), nil
	})
}

// dueIn is how long the operators have left to renew it.
func (l *Lease) dueIn() time.Duration {
	return with(l, func(h *warden.Holder, now api.Uptime) time.Duration { return h.Due().Sub(now) })
}

// Run asks the wardens whenever the operators have failed to renew the lease, and then calls spread.
func (l *Lease) Run(ctx context.Context, agents *http.Client, spread func()) {
	for said := ""; ctx.Err() == nil; {
		wait := l.dueIn()
		if wait <= 0 {
			length := with(l, func(h *warden.Holder, _ api.Uptime) time.Duration { return h.Length() })
			wait = length / roundsPerLease
			if length == 0 {
				wait = firstRetry
			}
			began, news := time.Now(), "no operator renews the lease, and neither do the wardens"
			if l.canvass(ctx, agents, max(wait, api.ReportEvery), wait/hedgesPerRound) {
				news = "no operator has renewed the lease, so the wardens do"
			}
			spread()
			if news != said && length > 0 && ctx.Err() == nil {
				slog.Warn(news)
			}
			said, wait = news, wait-time.Since(began)
		}
		select {
		case <-time.After(wait):
		case <-l.renewed:
			said = ""
		case <-ctx.Done():
		}
	}
}

// canvass makes one round, and reports whether it renewed the lease. A warden asks all the others at once.
// A borrower needs only one, and begins anywhere so that they share the work.
func (l *Lease) canvass(ctx context.Context, agents *http.Client, limit, hedge time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	round := with(l, (*warden.Holder).Ask)
	if round.Mints {
		hedge = 0
	}
	left, ended := rand.Perm(len(round.Wardens)), make(chan struct{}, len(round.Wardens))
	for waiting := 0; l.dueIn() <= 0; {
		var next <-chan time.Time
		if len(left) > 0 {
			go func(w fleet.Warden) {
				l.hear(ctx, agents, round, w)
				ended <- struct{}{}
			}(round.Wardens[left[0]])
			left, waiting, next = left[1:], waiting+1, time.After(hedge)
		} else if waiting == 0 {
			return false
		}
		select {
		case <-next:
		case <-ended:
			waiting--
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// hear lets its call outlive the round, so that a slow handshake is not begun again each time.
func (l *Lease) hear(ctx context.Context, agents *http.Client, round warden.Round, w fleet.Warden) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	if answer, err := api.AskWarden.Call(ctx, agents, w.Agent, round.Has); err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.holder.Hear(round, answer, api.Now())
	}
}

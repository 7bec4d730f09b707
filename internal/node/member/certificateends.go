package member

import (
	"context"
	"sync"
	"time"

	"requorum/internal/core/message"
)

const (
	// endsSoon is how long before its end a tenant's certificate is reported. It could have been renewed for 16 days by then.
	endsSoon = 14 * 24 * time.Hour
	// A client with such a one is asked to connect again every showEvery, and is forgotten after twice that.
	showEvery = 13 * time.Hour
)

// endingCertificate is the first to end of those that the tenant's clients have lately shown.
type endingCertificate struct {
	mu          sync.Mutex
	ends, shown time.Time
}

// note takes a handshake's, and returns when its client should be asked for another. Only a new connection shows whether it has renewed.
func (e *endingCertificate) note(ends, now time.Time) (askAfter time.Duration) {
	if spare := ends.Sub(now) - endsSoon; spare > 0 {
		return max(spare, showEvery)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.inUse(now) || !ends.After(e.ends) {
		e.ends, e.shown = ends, now
	}
	return showEvery
}

func (e *endingCertificate) inUse(now time.Time) bool { return now.Sub(e.shown) < 2*showEvery }

// end is zero unless one ends soon.
func (e *endingCertificate) end(now time.Time) message.Stamp {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.inUse(now) {
		return 0
	}
	return message.StampOf(e.ends)
}

// watch takes a connection after its handshake.
func (e *endingCertificate) watch(c *clientConn) {
	ask := time.AfterFunc(e.note(c.certificate.Load().NotAfter, time.Now()), c.inviteToRedial)
	context.AfterFunc(c.leaving, func() { ask.Stop() })
}

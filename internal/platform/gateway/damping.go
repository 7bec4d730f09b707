package gateway

import (
	"time"

	"requorum/internal/wire/api"
)

const (
	// A member that slows down after it was given another's clients keeps them until it has been slow for
	// firstPatience without a break. That doubles with each such move, up to maxPatience.
	firstPatience, maxPatience = 5 * time.Second, 40 * time.Second
	// calmAfter is how long no member with clients has been slow when the earlier moves are forgotten.
	calmAfter = 30 * time.Second
	// loadShowsAfter is the least time in which new clients can make a member slow.
	loadShowsAfter = time.Second
)

// damping keeps clients from being chased around a cluster that they overload themselves. It holds back only
// moves from a member that still answers, so the clients of one that has died never wait for it.
type damping struct {
	// moved is when clients last left a slow member, and strained when one with clients was last slow.
	moved, strained time.Duration
	patience        time.Duration
}

// see takes the word of a member that has clients, and is not ready.
func (d damping) see(w word, now time.Duration) damping {
	if now-d.strained >= calmAfter {
		d.patience = 0
	}
	if w.strained(now) {
		d.strained = now
	}
	return d
}

// explains reports whether the last move could be why a member is no longer ready.
func (d damping) explains(w word) bool {
	return d.patience > 0 && w.unreadySince() >= d.moved+loadShowsAfter
}

// holds reports whether a member keeps its clients for now. One that is overloaded may miss its leader's
// heartbeats too, and say that it waits. It may as well be cut off, so it gets only the first patience.
func (d damping) holds(w word, now time.Duration) bool {
	lasted, waits := now-w.unreadySince(), w.readiness == api.IsWaiting && now-w.heard < silentAfter
	return d.explains(w) && (w.strained(now) && lasted < d.patience || waits && lasted < firstPatience)
}

// move notes that clients leave a member that is strained.
func (d damping) move(w word, now time.Duration) damping {
	if d.patience == 0 || d.explains(w) {
		d.moved, d.patience = now, min(max(2*d.patience, firstPatience), maxPatience)
	}
	return d
}

func (w word) unreadySince() time.Duration { return w.wasReady + api.ReadinessEvery }

package gateway

import "time"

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

// strain notes that a member with clients is slow.
func (d damping) strain(now time.Duration) damping {
	if now-d.strained >= calmAfter {
		d.patience = 0
	}
	d.strained = now
	return d
}

// explains reports whether the last move could be why a member has been slow since some time.
func (d damping) explains(since time.Duration) bool {
	return d.patience > 0 && since >= d.moved+loadShowsAfter
}

func (d damping) allows(since, now time.Duration) bool {
	return !d.explains(since) || now-since >= d.patience
}

// move notes that clients leave a member that has been slow since some time.
func (d damping) move(since, now time.Duration) damping {
	if d.patience == 0 || d.explains(since) {
		d.moved, d.patience = now, min(max(2*d.patience, firstPatience), maxPatience)
	}
	return d
}

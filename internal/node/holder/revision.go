package holder

import (
	"context"
	"sync"

	"requorum/internal/wire/api"
)

// Revision is that of a holder's floor, for the calls that wait for another operator's offer. The zero value is ready for use.
type Revision struct {
	mu  sync.Mutex
	now int64
	// changed is closed at the next change, if any call waits.
	changed chan struct{}
}

// Set takes the floor's revision, once that is on the disk.
func (r *Revision) Set(revision int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.now != revision && r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
	r.now = revision
}

// Await returns once the floor has reached a revision, or after api.AwaitOffer.
func (r *Revision) Await(ctx context.Context, revision int64) {
	changed := r.below(revision)
	if changed == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, api.AwaitOffer)
	defer cancel()
	for ; changed != nil; changed = r.below(revision) {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// below returns nil unless the floor is.
func (r *Revision) below(revision int64) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.now >= revision {
		return nil
	}
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return r.changed
}

package member

import (
	"sync"
	"time"

	"requorum/internal/core/strain"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// timedWaits times waits of one kind, which come one at a time.
type timedWaits struct {
	// doubt, if set, is signalled after each wait that is long.
	doubt chan<- struct{}
	long  time.Duration

	mu    sync.Mutex
	ended strain.Waits
	// began is when the one that is under way did, if there is one.
	began api.Uptime
}

func (w *timedWaits) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began = api.Now()
}

func (w *timedWaits) end() { w.endSince(w.began) }

// endSince counts a wait that ends now.
func (w *timedWaits) endSince(began api.Uptime) {
	now := api.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended.Add(min(began, now), now)
	w.began = 0
	if now.Sub(began) >= w.long {
		pace.Signal(w.doubt)
	}
}

// soFar returns the waits, with the one that is under way as if it ended now.
func (w *timedWaits) soFar(now api.Uptime) *strain.Waits {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := w.ended
	if w.began != 0 && w.began < now {
		all.Add(w.began, now)
	}
	return &all
}

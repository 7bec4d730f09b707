package member

import (
	"sync"

	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
)

// timedWaits times waits of one kind, which come one at a time.
type timedWaits struct {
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

// end does nothing unless a wait has begun.
func (w *timedWaits) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began != 0 {
		w.ended.Add(w.began, api.Now())
	}
	w.began = 0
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

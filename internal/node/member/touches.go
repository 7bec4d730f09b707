package member

import (
	"runtime"
	"sync"

	"requorum/internal/node/threads"
)

// maxTouches bounds the answers to polls that can wait for a disk that hangs.
const maxTouches = 64

// touches are the synced writes by which a voter shows that it holds its log. Questions that wait together share one.
type touches struct {
	touch func() error

	mu               sync.Mutex
	moved            sync.Cond
	waiting, running int
	// Writes are numbered as they begin. These are the latest that has begun, ended and succeeded.
	begun, ended, synced uint64
}

func newTouches(touch func() error) *touches {
	t := &touches{touch: touch}
	t.moved.L = &t.mu
	return t
}

// sync reports whether a write that began after this call has been synced.
func (t *touches) sync() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting == maxTouches {
		return false
	}
	t.waiting++
	need := t.begun + 1
	for t.ended < need {
		// A sync keeps its core, so half of them are left for other work.
		if t.begun < need && t.running < max(runtime.GOMAXPROCS(0)/2, 1) {
			t.write()
		} else {
			t.moved.Wait()
		}
	}
	t.waiting--
	return t.synced >= need
}

// write needs mu, and lets go of it meanwhile.
func (t *touches) write() {
	t.begun, t.running = t.begun+1, t.running+1
	number := t.begun
	t.mu.Unlock()
	err := threads.Block(t.touch)
	t.mu.Lock()
	t.ended, t.running = max(t.ended, number), t.running-1
	if err == nil {
		t.synced = max(t.synced, number)
	}
	t.moved.Broadcast()
}

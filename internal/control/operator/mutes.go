package operator

import (
	"os"
	"sync"
	"time"
)

// spokeLately is how long a member that answered without its agent is expected to do so again.
const spokeLately = 2 * routineEvery

// mutes has the members of one cluster that left their last request unanswered, by address. They are
// asked in the background, so that the dead slow only one look.
type mutes struct {
	mu   sync.Mutex
	mute map[string]mute
	// spoke is when each member last answered.
	spoke map[string]time.Time
}

type mute struct {
	asking bool
	asked  time.Time
}

func newMutes() *mutes { return &mutes{mute: map[string]mute{}, spoke: map[string]time.Time{}} }

// note takes the outcome of a request. Any time-out counts, even that of a handshake which an earlier one began.
func (ms *mutes) note(addr string, err error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.mute[addr] = (mute{asked: time.Now()})
	if !os.IsTimeout(err) {
		delete(ms.mute, addr)
	}
	if err == nil {
		ms.spoke[addr] = time.Now()
	}
}

// judge reports whether a member is mute and, if so, whether the caller is to ask it again. presume
// makes it so unless it spoke lately, and apart is the least time between two requests.
func (ms *mutes) judge(addr string, presume bool, apart time.Duration) (is, again bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m, is := ms.mute[addr]
	is = is || presume && time.Since(ms.spoke[addr]) > spokeLately
	again = is && !m.asking && time.Since(m.asked) >= apart
	if again {
		ms.mute[addr] = mute{asking: true}
	}
	return is, again
}

// forget is for a member that has just been started.
func (ms *mutes) forget(addr string) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	delete(ms.mute, addr)
}

// borrow returns a copy that never asks again.
func (ms *mutes) borrow() *mutes {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	borrowed := newMutes()
	for addr := range ms.mute {
		borrowed.mute[addr] = mute{asking: true}
	}
	return borrowed
}

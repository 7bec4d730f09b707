package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The load of a burst is measured over burstMessages, once they have taken at least shortestBurst. If they took
// more than longestBurst there is none, and Fit will do.
const (
	burstMessages               = 64
	shortestBurst, longestBurst = 10 * time.Millisecond, 100 * time.Millisecond
)

var bursts struct {
	messages atomic.Uint64
	// cores is nil unless Fit runs.
	cores atomic.Pointer[Cores]

	sync.Mutex
	at   time.Time
	used time.Duration
}

// NoteMessage is called for each that a client is sent, so that a burst need not wait half a second for its cores.
func NoteMessage() {
	if bursts.messages.Add(1)%burstMessages != 0 {
		return
	}
	if c := bursts.cores.Load(); c != nil {
		c.fitBurst(time.Now(), used)
	}
}

func (c Cores) fitBurst(now time.Time, used func() time.Duration) {
	alone := bursts.TryLock()
	if !alone {
		return
	}
	defer bursts.Unlock()
	took, before := now.Sub(bursts.at), bursts.used
	if took < shortestBurst {
		return
	}
	bursts.at, bursts.used = now, used()
	// So short a measure is rough, and must be twice as high as Fit's.
	load := (bursts.used - before).Seconds() / took.Seconds()
	if took < longestBurst && load > 2*c.Busy*float64(runtime.GOMAXPROCS(0)) {
		c.fit(load)
		go Sharpen()
	}
}

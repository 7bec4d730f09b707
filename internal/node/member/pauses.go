package member

import (
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/message"
	"requorum/internal/wire/beat"
)

// A process that runs shows it on each beat. One that is late for that shows it every closeSign for closeFor, so that
// a hiccup can be told from a pause.
const closeSign, closeFor = detect.Beat / 2, 5 * detect.Timeout

// pauses shows whether the process gets the CPU. A beat is shorter than any pause that counts, so none falls between two.
type pauses struct {
	mu         sync.Mutex
	last, late time.Time
	timer      *time.Timer
	lately     detect.Pauses
}

// running is a sign that the process is.
func (p *pauses) running() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.timer == nil {
		p.timer = time.AfterFunc(detect.Beat, p.running)
	} else if gap := now.Sub(p.last); gap >= detect.Slow {
		p.lately, p.late = p.lately.With(max(gap-p.signEvery()+closeSign, detect.Slow), now), now
	}
	p.last = now
	p.timer.Reset(beat.Until(p.signEvery()))
}

// signEvery needs the lock.
func (p *pauses) signEvery() time.Duration {
	if p.last.Sub(p.late) < closeFor {
		return closeSign
	}
	return detect.Beat
}

func (p *pauses) describe(s *message.MemberState) {
	p.running() // a pause may have just ended
	p.mu.Lock()
	defer p.mu.Unlock()
	s.Latency, s.Stutters = max(s.Latency, p.lately.Latency(p.last)), p.lately.Stutters(p.last)
}

package member

import (
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/message"
)

// A process that runs shows it at each of Raft's ticks or, while Raft waits for a disk or a mirror, after signEvery.
// Twice that without a sign is a pause.
const signEvery = detect.Slow / 2

// pauses shows whether the process gets the CPU. Sampling that on a slower beat would miss pauses that keep step with it.
type pauses struct {
	mu     sync.Mutex
	last   time.Time
	timer  *time.Timer
	lately detect.Pauses
}

// running is a sign that the process is.
func (p *pauses) running() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.timer == nil {
		p.timer = time.AfterFunc(signEvery, p.running)
	} else if gap := now.Sub(p.last); gap >= 2*signEvery {
		p.lately = p.lately.With(gap, now)
	}
	p.last = now
	p.timer.Reset(signEvery)
}

func (p *pauses) describe(s *message.MemberState) {
	p.running() // a pause may have just ended
	p.mu.Lock()
	defer p.mu.Unlock()
	s.Latency, s.Stutters = max(s.Latency, p.lately.Latency(p.last)), p.lately.Stutters(p.last)
}

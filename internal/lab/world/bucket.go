package world

import (
	"sync"
	"time"
)

// rounding forgives the error in a sum of fractions of a token.
const rounding = 1e-6

// Bucket is a token bucket with a first-in, first-out queue. The zero value has no limit.
type Bucket struct {
	mu                  sync.Mutex
	rate, burst, tokens float64
	filled              time.Time
	queue               []chan struct{}
	timer               *time.Timer
}

// Set changes the rate, for the calls in the queue too. A bucket that had no limit starts full.
func (b *Bucket) Set(rate float64, burst int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.release()
	if b.rate == 0 {
		b.tokens = float64(burst)
	}
	b.rate, b.burst = rate, float64(burst)
	b.release()
}

// Join returns a channel that is closed on the caller's turn, or false if the queue is full. There
// is no way to leave the queue: a call whose caller gives up still takes its token.
func (b *Bucket) Join() (<-chan struct{}, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.release()
	b.release()
	if float64(len(b.queue)) >= max(1, b.rate*QueueWorth.Seconds()) {
		b.tokens -= RefusalCost
		return nil, false
	}
	turn := make(chan struct{})
	b.queue = append(b.queue, turn)
	return turn, true
}

// release lets through the calls that have a token, and sets the timer for the next.
func (b *Bucket) release() {
	now := time.Now()
	b.tokens, b.filled = b.tokens+now.Sub(b.filled).Seconds()*b.rate, now
	if len(b.queue) == 0 {
		b.tokens = min(b.tokens, b.burst)
	}
	for len(b.queue) > 0 && (b.rate == 0 || b.tokens >= 1-rounding) {
		close(b.queue[0])
		b.queue, b.tokens = b.queue[1:], b.tokens-1
	}
	if b.timer != nil {
		b.timer.Stop()
	}
	if len(b.queue) > 0 {
		b.timer = time.AfterFunc(time.Duration((1-b.tokens)/b.rate*float64(time.Second))+1, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.release()
		})
	}
}

package liveintake

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/intake"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/tally"
)

// A member that is starved reads every request slowly, and each one's room then goes to the next.
func TestRequestsThatCameSlowlyDoNotAllGoOnAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const calls, size = 100, 1 << 20
		q := &queue{received: new(atomic.Int64), tally: new(tally.Counter)}
		var arrived, all sync.WaitGroup
		var working atomic.Int64
		arrived.Add(calls)
		for range calls {
			all.Go(func() {
				ticket := &ticket{Call: intake.Call{Client: new(intake.Client), Bytes: size}, queue: q}
				for ticket.wait(t.Context()) != nil { // it is sent back while nothing is answered
				}
				arrived.Done()
				arrived.Wait()
				if assert.NoError(t, ticket.readInTurn(t.Context(), size)) {
					assert.LessOrEqual(t, working.Add(size), int64(intake.MostBytes+intake.MostReserved+size))
					time.Sleep(10 * time.Millisecond)
					working.Add(-size)
					ticket.end(intake.Answered)
				}
			})
		}
		all.Wait()
	})
}

package liveintake

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/headroom"
	"requorum/internal/core/intake"
	"requorum/internal/node/livegate"
	"requorum/internal/node/tally"
)

// decideEvery is how often a queue is looked at while calls wait and nothing else happens.
const decideEvery = 20 * time.Millisecond

var started = time.Now()

func now() time.Duration { return time.Since(started) }

// queue runs an intake.Queue.
type queue struct {
	received *atomic.Int64
	tally    *tally.Counter
	// refused counts the calls by their verdicts. dropped counts those whose callers left before they had begun.
	refused [intake.Stuck + 1]atomic.Int64
	dropped atomic.Int64

	mu    sync.Mutex
	rules intake.Queue
	// timed is set while a timer will look at the queue.
	timed bool
}

// change makes a change to the queue, and gives the verdicts that follow from it.
func (q *queue) change(change func(now time.Duration)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := now()
	change(at)
	q.rules.Decide(at, q.received.Load())
	if !q.timed && q.rules.Load().Waiting > 0 {
		q.timed = true
		time.AfterFunc(decideEvery, func() { q.change(func(time.Duration) { q.timed = false }) })
	}
}

func (q *queue) load() intake.Load {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.rules.Load()
}

func (q *queue) level() headroom.Level {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.rules.Level(now())
}

// A ticket is one call's place in a queue.
type ticket struct {
	intake.Call
	queue *queue
	kind  kind
	// waited is set once its wait is over, and refusal then says whether it may go on.
	waited  bool
	refusal error
	// aside is set once it has stepped aside.
	aside atomic.Bool
}

// refuseEarly returns an error if the call should not even wait.
func (t *ticket) refuseEarly() error {
	t.queue.mu.Lock()
	verdict := t.queue.rules.Refuses(&t.Call, now())
	t.queue.mu.Unlock()
	if verdict == 0 {
		return nil
	}
	return t.refuse(verdict)
}

// refuse words a verdict. Each of these errors says that the call has had no effect.
func (t *ticket) refuse(why intake.Verdict) error {
	t.queue.refused[why].Add(1)
	t.queue.tally.AddCall(tally.Call{Failed: true})
	if why == intake.Stuck || t.kind.insists {
		return livegate.ErrNotSent
	}
	return rpctypes.ErrGRPCRequestTooManyRequests
}

// await returns nil once the call may begin. It must then be ended.
func (t *ticket) await(ctx context.Context) error {
	if !t.waited {
		t.waited, t.refusal = true, t.wait(ctx)
	}
	return t.refusal
}

func (t *ticket) wait(ctx context.Context) error {
	var decided chan intake.Verdict
	t.queue.change(func(now time.Duration) {
		if begun := t.queue.rules.Arrive(&t.Call, now); !begun {
			verdicts := make(chan intake.Verdict, 1)
			decided, t.Decided = verdicts, func(v intake.Verdict) { verdicts <- v }
		}
	})
	if decided == nil {
		return nil
	}
	select {
	case verdict := <-decided:
		if verdict != intake.Begin {
			return t.refuse(verdict)
		} else if ctx.Err() == nil {
			return nil
		}
	case <-ctx.Done():
	}
	t.queue.dropped.Add(1)
	t.queue.tally.AddCall(tally.Call{Failed: true})
	t.end(intake.Abandoned)
	return status.FromContextError(ctx.Err()).Err()
}

func (t *ticket) read(bytes int64) {
	t.queue.change(func(now time.Duration) { t.queue.rules.Read(&t.Call, bytes, now) })
}

// readInTurn is read for a call that can still be refused. It waits for another turn if its request came too slowly.
func (t *ticket) readInTurn(ctx context.Context, bytes int64) error {
	for {
		var lost bool
		t.queue.change(func(now time.Duration) {
			if lost = t.queue.rules.LostItsPlace(&t.Call, bytes); !lost {
				t.queue.rules.Read(&t.Call, bytes, now)
			}
		})
		if !lost {
			return nil
		} else if err := t.wait(ctx); err != nil {
			return err
		}
	}
}

func (t *ticket) end(outcome intake.Outcome) {
	t.queue.change(func(now time.Duration) { t.queue.rules.End(&t.Call, outcome, now) })
}

func outcomeOf(ctx context.Context, err error) intake.Outcome {
	switch {
	case ctx.Err() != nil:
		return intake.Abandoned
	case err != nil && status.Code(err) == codes.Unavailable:
		return intake.Untimed
	}
	return intake.Answered
}

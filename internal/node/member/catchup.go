package member

import (
	"context"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
	"requorum/internal/wire/beat"
)

const (
	// catchUpEvery is etcd's own period, which is kept for slowFor after a watch has had to wait for its client.
	catchUpEvery, slowFor = 100 * time.Millisecond, 3 * time.Second
	// A pass holds up writes. So a crowd of new watches waits for restParts times as long as the last took, and shares the next.
	restParts = 10
)

// catchUpWatches sends events to the watches that are behind. etcd would wake ten times a second to look for any.
func (m *member) catchUpWatches(ctx context.Context) {
	pass, behind := etcdhooks.CatchUpWatches(m.node.EtcdServer), etcdhooks.WatchesBehind(m.node.EtcdServer)
	var busy time.Time
	for before := 0; ctx.Err() == nil; {
		began := time.Now()
		left, slow := pass()
		took := time.Since(began)
		if left > 0 || slow {
			busy = began
		}
		rest, next := min(restParts*took, catchUpEvery), detect.Beat
		if time.Since(busy) < slowFor {
			next = catchUpEvery
		}
		gaining := left > 0 && left != before
		before = left
		if gaining {
			pace.Sleep(ctx, took)
			continue
		}
		select {
		case <-behind:
			pace.Sleep(ctx, time.Until(began.Add(took+rest)))
		case <-time.After(beat.Until(next)):
		case <-ctx.Done():
		}
	}
}

// Package pace has a member's waits, and the one beat that all its periodic work shares.
package pace

import (
	"context"
	"path/filepath"
	"time"

	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
)

const (
	// A wait for something that etcd does not announce looks again after firstPoll, and then less often.
	FirstPoll, lastPoll = time.Millisecond, 32 * time.Millisecond
	ChoreEvery          = api.FollowEvery
)

// BeatWithNeighbours gives all of a machine's members one beat, so that their agent wakes once to
// hear them all. The directory stands for the machine, since several may share a host.
func BeatWithNeighbours(volume string) { beat.Share(filepath.Dir(volume)) }

// UntilChore is the time to the next beat for chores.
func UntilChore() time.Duration { return beat.Until(ChoreEvery) }

// NextChore waits for the beat, and reports false if ctx ended first.
func NextChore(ctx context.Context) bool { return Sleep(ctx, UntilChore()) }

// Poll returns when done does, with true or an error, or when ctx ends.
func Poll(ctx context.Context, done func() (bool, error)) error {
	for pause := FirstPoll; ; pause = min(pause*3/2, lastPoll) {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// Sleep reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Signal wakes the reader of a channel that has room for one signal. It does not wait if one is there already.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

package member

import (
	"context"
	"hash/crc32"
	"path/filepath"
	"time"

	"requorum/internal/wire/api"
)

const (
	// A wait for something that etcd does not announce looks again after firstPoll, and then less often.
	firstPoll, lastPoll = time.Millisecond, 32 * time.Millisecond
	choreEvery          = api.FollowEvery
)

// phase is where the beat falls on the machine's clock.
var phase time.Duration

// beatWithNeighbours gives all of a machine's members one beat, so that their agent wakes once to
// hear them all. The directory stands for the machine, since several may share a host.
func beatWithNeighbours(volume string) {
	phase = time.Duration(crc32.ChecksumIEEE([]byte(filepath.Dir(volume))))
}

// untilChore is the time to the process's next beat. All periodic work shares that beat, because a
// wake-up costs a quiet member more than the work does.
func untilChore() time.Duration { return choreEvery - (time.Duration(api.Now())+phase)%choreEvery }

// nextChore waits for the beat, and reports false if ctx ended first.
func nextChore(ctx context.Context) bool { return sleep(ctx, untilChore()) }

// poll returns when done does, with true or an error, or when ctx ends.
func poll(ctx context.Context, done func() (bool, error)) error {
	for pause := firstPoll; ; pause = min(pause*3/2, lastPoll) {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

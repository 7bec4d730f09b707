package drill

import (
	"context"
	"errors"
	"syscall"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
)

// stutterRuns is how long a process runs between two stops, which is enough for a leader's heartbeat.
const stutterRuns = 100 * time.Millisecond

// stutter carries out a Stutter step, and returns when it is over.
func stutter(ctx context.Context, s Step, running []sim.Process, hit map[*cluster][]Member) (victims []fleet.VolumeID, err error) {
	stop, wake := s, s
	stop.Signal, wake.Signal = syscall.SIGSTOP, syscall.SIGCONT
	for end := time.Now().Add(s.For); err == nil && time.Now().Before(end); {
		victims, err = signal(stop, running, hit)
		slept := sleep(ctx, s.By)
		_, woken := signal(wake, running, hit)
		err = errors.Join(err, slept, woken, sleep(ctx, stutterRuns))
	}
	return victims, err
}

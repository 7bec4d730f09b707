package member

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// idleProcs is what most members need. Each further one costs wake-ups, times hundreds of members.
	idleProcs  = 1
	timerSlack = time.Millisecond
	maxProcs   = 16
	// A member doubles its cores when it keeps them busier than growAbove, and halves them below shrinkBelow.
	growAbove, shrinkBelow = 0.2, 0.04
)

// scaleProcs gives the member as many cores as its load needs.
func scaleProcs(ctx context.Context) {
	used := cpuTime()
	for nextChore(ctx) {
		before, procs := used, runtime.GOMAXPROCS(0)
		used = cpuTime()
		switch load := (used - before).Seconds() / choreEvery.Seconds() / float64(procs); {
		case load > growAbove:
			runtime.GOMAXPROCS(min(2*procs, maxProcs, runtime.NumCPU()))
		case load < shrinkBelow:
			runtime.GOMAXPROCS(max(procs/2, idleProcs))
		}
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

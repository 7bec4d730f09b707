package member

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/node/pace"
)

const (
	// idleProcs is what most members need. Each further one costs wake-ups, times hundreds of members.
	idleProcs = 1
	maxProcs  = 16
	// timerSlack is for a quiet member, and busySlack is Linux's default.
	timerSlack, busySlack = time.Millisecond, 50 * time.Microsecond
	// A member doubles its cores when it keeps them busier than growAbove, and halves them below shrinkBelow.
	growAbove, shrinkBelow = 0.2, 0.04
)

// scaleProcs gives the member as many cores as its load needs.
func scaleProcs(ctx context.Context) {
	used := cpuTime()
	for pace.NextChore(ctx) {
		before, procs := used, runtime.GOMAXPROCS(0)
		used = cpuTime()
		switch load := (used - before).Seconds() / pace.ChoreEvery.Seconds() / float64(procs); {
		case load > growAbove:
			runtime.GOMAXPROCS(min(2*procs, maxProcs, runtime.NumCPU()))
		case load < shrinkBelow:
			runtime.GOMAXPROCS(max(procs/2, idleProcs))
		}
		procs = runtime.GOMAXPROCS(0)
		if procs > idleProcs {
			sharpenTimers(2 * procs)
		}
	}
}

// sharpenTimers takes the slack off so many threads, those that ran last first. An idle core sleeps
// for 3 µs before it takes work from a busy one, and slack makes that a millisecond. A thread can
// change only its own, and new ones may inherit the monitor's, so this is done on every beat.
func sharpenTimers(threads int) {
	var held sync.WaitGroup
	held.Add(threads)
	for range threads {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(busySlack), 0, 0, 0) // any value is accepted
			held.Done()
			held.Wait()
		}()
	}
	held.Wait()
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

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
	bootProcs  = 4
	// A smaller database has too small an index to repay the memory that huge pages waste.
	hurryAbove, maxHugeHeap = 64 << 20, 3 << 30
	// A member doubles its cores when it keeps them busier than growAbove, and halves them below shrinkBelow.
	growAbove, shrinkBelow = 0.2, 0.04
)

// hurry prepares the runtime for etcd to rebuild a database's key index. That is one thread chasing
// pointers, so huge pages help it. The block is never touched, and costs nothing until the
// allocator, to which it returns, uses it.
func hurry(databaseBytes int64) {
	if databaseBytes < hurryAbove {
		return
	}
	runtime.GOMAXPROCS(min(bootProcs, runtime.NumCPU()))
	_ = unix.Madvise(make([]byte, min(databaseBytes/2, maxHugeHeap)), unix.MADV_HUGEPAGE) // a kernel without them only boots slower
	runtime.GC()
}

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

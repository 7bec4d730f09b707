package member

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// idleProcs is what most members need. Each further one costs wake-ups, times hundreds of members.
	idleProcs  = 1
	timerSlack = time.Millisecond
	maxProcs   = 16
	bootProcs  = 4
	// bootGCPercent relaxes the collector while etcd decodes every value to rebuild its index.
	bootGCPercent = 400
	// A smaller database has too small an index to repay the memory that huge pages waste.
	hugeAbove, maxHugeHeap = 128 << 20, 4 << 30
	// A member doubles its cores when it keeps them busier than growAbove, and halves them below shrinkBelow.
	growAbove, shrinkBelow = 0.5, 0.1
)

// hurry tunes the Go runtime for etcd's boot, and returns the way back.
func hurry(databaseBytes int64) (relax func()) {
	if databaseBytes >= hugeAbove {
		adviseHugeHeap(min(databaseBytes, maxHugeHeap))
	}
	procs := runtime.GOMAXPROCS(min(bootProcs, runtime.NumCPU()))
	percent := debug.SetGCPercent(bootGCPercent)
	return func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(procs)
	}
}

// adviseHugeHeap has the next bytes of heap backed by huge pages. Rebuilding the key index is one
// thread chasing pointers, and spends most of its time translating addresses. The block is never
// touched, so it costs nothing until the allocator, to which it returns, uses it.
func adviseHugeHeap(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a kernel without them only boots slower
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

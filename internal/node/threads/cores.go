package threads

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/wire/beat"
)

const (
	fitEvery = 500 * time.Millisecond
	// hurryFor outlasts the pauses between the steps of a recovery.
	hurryFor = 3 * time.Second
	// hurriedCores are enough for a zone's recoveries. With more, work waits on threads that have yet to be woken.
	hurriedCores = 8
	// By burstOver a member has committed what a burst wrote. Collecting more than a smallHeap of pointers would be a burst of its own.
	burstOver, smallHeap = 3 * time.Second, 32 << 20
)

// Cores gives a process as many as its load needs. Each spare one costs wake-ups, as its thread looks for work.
type Cores struct {
	Most int
	// Busy is the part of the time that its cores are in use when it at least doubles them. It halves them below a third of that.
	Busy float64
}

// fitted is zero unless Fit runs.
var fitted struct {
	sync.Mutex
	most    int
	hurried time.Time
	// toiling counts the cores that Toil has set aside.
	toiling int
}

// Fit runs until ctx ends.
func (c Cores) Fit(ctx context.Context) {
	fitted.Lock()
	fitted.most = min(c.Most, runtime.NumCPU())
	fitted.Unlock()
	bursts.cores.Store(&c)
	Sharpen()
	var busy time.Time
	for at, total := time.Now(), used(); beat.Next(ctx, fitEvery); {
		since, before := at, total
		at, total = time.Now(), used()
		c.fit(c.load(total-before, time.Duration(blocked.Swap(0)), max(at.Sub(since), fitEvery)))
		Sharpen()
		if runtime.GOMAXPROCS(0) > 1 {
			busy = at
		} else if !busy.IsZero() && at.Sub(busy) > burstOver {
			busy = time.Time{}
			giveBack()
		}
	}
}

// giveBack frees the garbage of a burst, which a quiet process would keep for minutes.
func giveBack() {
	// The part that has pointers counts garbage too, so it is only another bound. A large database's checksums have none.
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	if min(heap[0].Value.Uint64(), heap[1].Value.Uint64()) < smallHeap {
		debug.FreeOSMemory()
	}
}

// load counts the waits for a disk only as far as there is work to do beside them, or else as enough for a second core.
// A slow disk would otherwise give every member on it five, whose threads only look for work.
func (c Cores) load(computed, waited, in time.Duration) float64 {
	cpu := computed.Seconds() / in.Seconds()
	return cpu + min(waited.Seconds()/in.Seconds(), max(cpu, c.Busy))
}

func (c Cores) fit(load float64) {
	fitted.Lock()
	defer fitted.Unlock()
	switch cores := runtime.GOMAXPROCS(0); {
	case load > c.Busy*float64(cores):
		runtime.GOMAXPROCS(max(min(max(2*cores, int(load/c.Busy)), fitted.most), fewestCores()))
	case load < c.Busy/3*float64(cores) && time.Since(fitted.hurried) > hurryFor:
		runtime.GOMAXPROCS(max(cores/2, fewestCores()))
	}
}

// Hurry takes more cores now, for work that can't wait for its load to be measured.
func Hurry() {
	fitted.Lock()
	defer fitted.Unlock()
	fitted.hurried = time.Now()
	had := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), min(fitted.most, hurriedCores)))
	if had == 1 && fitted.most > 1 {
		go Sharpen() // or each core would take a millisecond to find its work
	}
}

// Toil sets cores aside for long work, until the result is called. Such work keeps its core for a whole time slice, and
// through each page fault, which shows as no load. So every step of a write that shared that core would wait for it.
func Toil(cores int) (done func()) {
	fitted.Lock()
	defer fitted.Unlock()
	fitted.toiling += cores
	if runtime.GOMAXPROCS(0) < fewestCores() {
		runtime.GOMAXPROCS(fewestCores())
		go Sharpen()
	}
	return func() {
		fitted.Lock()
		defer fitted.Unlock()
		fitted.toiling -= cores
	}
}

// fewestCores may be more than the machine has, since the kernel shares those more fairly. It needs the lock.
func fewestCores() int {
	if fitted.most == 0 {
		return 1
	}
	return 1 + min(fitted.toiling, hurriedCores)
}

// blocked is the time spent in Block since the last fit.
var blocked atomic.Int64

func used() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

// Block makes a sync, which keeps its core until the monitor wakes. So the goroutines that are ready
// run first, if that is the only core, and its time counts as load.
func Block(sync func() error) error {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
		runtime.Gosched() // the scheduler now and then resumes a goroutine at once, for fairness
	}
	defer func(began time.Time) { blocked.Add(int64(time.Since(began))) }(time.Now())
	return sync()
}

// MemberCores is the most cores that one member uses.
const MemberCores = 16

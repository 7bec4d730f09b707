// Package threads gives a Go process the cores and timers that its load needs, so that a quiet one wakes seldom.
//
// After each event Go's monitor thread sleeps in steps of 20 µs, which is a quarter of a quiet process's CPU. No setting
// of Go's changes that, but the kernel's timer slack does. Without privilege a thread can set only its own, and the monitor
// runs none of our code. So a process starts with a coarse slack, and then takes it off every thread but the monitor.
package threads

import (
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// These are slacks for the monitor. A system call that blocks, or a goroutine that never yields, keeps its core for up
// to twice as long. SeldomBlocks is twice the longest that the monitor sleeps by itself.
const SeldomBlocks, SometimesBlocks, OftenBlocks = 20 * time.Millisecond, 4 * time.Millisecond, 500 * time.Microsecond

const (
	// coarse lets timers that are due together share a wake-up. It suits one core only, since an idle core sleeps
	// for 3 µs before it takes work from a busy one. fine is Linux's default.
	coarse, fine = time.Millisecond, 50 * time.Microsecond
	// spare threads are kept idle, since one that the monitor starts inherits its slack.
	spare = 4
	// unseen threads are never idle: the monitor, the one that waits for signals, and one that starts threads.
	unseen = 3
)

func slack() time.Duration {
	n, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // a kernel without it has none
	return time.Duration(n)
}

// setSlack may fail in a sandbox, and the process then only wakes more often.
func setSlack(d time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(d), 0, 0, 0) }

// Start starts a process that seldom blocks. It must call Sharpen.
func Start(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer setSlack(slack())
	setSlack(SeldomBlocks)
	return cmd.Start()
}

// Restart runs the program again with that slack, unless it has so much or can't have it. It is called first of all.
func Restart(monitor time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	binary, err := os.Executable()
	if err != nil || slack() >= monitor {
		return
	}
	setSlack(monitor)
	if slack() >= monitor { // a real-time thread has none, whatever it asks for
		_ = unix.Exec(binary, os.Args, os.Environ()) // it then runs as it is
	}
}

// sharpened has how many cores and threads there were after the last round.
var sharpened struct {
	sync.Mutex
	cores, threads int
}

// Sharpen takes the monitor's slack off the other threads. It misses those that are in a system call, and later
// ones, so it is called on every beat. That costs one system call unless the threads or the cores have changed.
func Sharpen() {
	s, cores := &sharpened, runtime.GOMAXPROCS(0)
	slack := fine
	if cores == 1 {
		slack = coarse
	}
	s.Lock()
	defer s.Unlock()
	setSlack(slack)
	// A round of all threads starts a new one for each that is busy, and Go ends none. So only the process's own
	// need for more may cause one. Otherwise a few will do, since Go takes the thread that was used last.
	switch threads := count(); {
	case threads > s.threads:
		giveSlack(slack, max(threads-unseen, cores+spare))
	case cores != s.cores:
		giveSlack(slack, cores+spare)
	default:
		return
	}
	s.cores, s.threads = cores, count()
}

// giveSlack holds that many threads at once, and returns when all are free again.
func giveSlack(slack time.Duration, threads int) {
	var held, freed sync.WaitGroup
	held.Add(threads)
	for range threads {
		freed.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			setSlack(slack)
			held.Done()
			held.Wait()
		})
	}
	freed.Wait()
}

func count() int {
	threads, _ := runtime.ThreadCreateProfile(nil)
	return threads
}

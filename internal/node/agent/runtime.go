package agent

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// At rest the agent trades a little CPU for a heap that stays near what is live.
const restingGCPercent, workingGCPercent = 20, 100

// cores gives the agent one core, and another for each volume that it is working on. At rest it
// wakes some hundred times a second to do very little, and with spare cores most of that cost is
// threads looking for work.
var cores struct {
	sync.Mutex
	busy int
}

// Busy reports whether this process's agent keeps a mirror that a member waits for, or works on a volume.
func Busy() bool {
	cores.Lock()
	defer cores.Unlock()
	return cores.busy > 0
}

func addCores(n int) {
	cores.Lock()
	defer cores.Unlock()
	cores.busy += n
	runtime.GOMAXPROCS(min(1+max(cores.busy, 0), runtime.NumCPU()))
	if cores.busy > 0 {
		debug.SetGCPercent(workingGCPercent)
	} else {
		debug.SetGCPercent(restingGCPercent)
	}
}

// timerSlack takes a fifth off a keeper's CPU, and adds nothing that can be measured to its saves (journal/the-keeper.md).
const timerSlack = 500 * time.Microsecond

// CoarsenTimers starts the program again with a coarse timer, unless it has one. Go's monitor thread
// otherwise wakes every 20 µs after each event. Its slack can't be changed once it runs, but is inherited.
// It returns if there is nothing to do, or nothing can be done.
func CoarsenTimers(binary string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack := func() time.Duration {
		n, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // zero is not enough either
		return time.Duration(n)
	}
	// A real-time thread has none, whatever it asks for.
	if slack() < timerSlack && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil && slack() >= timerSlack {
		_ = unix.Exec(binary, os.Args, os.Environ()) // it then runs as it is
	}
}

package agent

import (
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/node/threads"
)

// At rest the agent trades a little CPU for a heap that stays near what is live.
const restingGCPercent, workingGCPercent = 50, 100

// For hurryFor after word that a place is down, every recovery's step and every write of the ledger passes through
// some agent. It then has cores enough that none waits behind another's sync, and collects less often.
const hurryFor, hurriedCores, hurriedGCPercent = detect.Timeout, 4, 400

// cores gives the agent one core, and another for each volume that it is working on. At rest it
// wakes some hundred times a second to do very little, and with spare cores most of that cost is
// threads looking for work.
var cores struct {
	sync.Mutex
	busy int
	// hurries counts those that have yet to run out.
	hurries   int
	gcPercent int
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
	fitRuntime()
}

func hurry() {
	addHurries(1)
	time.AfterFunc(hurryFor, func() { addHurries(-1) })
}

func addHurries(n int) {
	cores.Lock()
	defer cores.Unlock()
	cores.hurries += n
	fitRuntime()
	go threads.Sharpen()
}

// fitRuntime needs the lock. Each change stops the world.
func fitRuntime() {
	procs, percent := 1+max(cores.busy, 0), restingGCPercent
	if cores.hurries > 0 {
		procs, percent = max(procs, hurriedCores, runtime.GOMAXPROCS(0)), hurriedGCPercent
	} else if cores.busy > 0 {
		percent = workingGCPercent
	}
	runtime.GOMAXPROCS(min(procs, runtime.NumCPU()))
	if percent != cores.gcPercent {
		cores.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

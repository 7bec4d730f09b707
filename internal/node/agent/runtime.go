package agent

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// At rest the agent trades a little CPU for a heap that stays near what is live.
const restingGCPercent, workingGCPercent = 50, 100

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

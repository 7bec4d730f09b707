package agent

import (
	"runtime"
	"runtime/debug"
	"sync"
)

// gcPercent trades a little CPU for a heap that stays near what is live.
const gcPercent = 50

// cores gives the agent one core, and another for each volume that it is working on. At rest it
// wakes some hundred times a second to do very little, and with spare cores most of that cost is
// threads looking for work.
var cores struct {
	sync.Mutex
	busy int
}

func tuneRuntime() {
	debug.SetGCPercent(gcPercent)
	addCores(0)
}

func addCores(n int) {
	cores.Lock()
	defer cores.Unlock()
	cores.busy += n
	runtime.GOMAXPROCS(min(1+cores.busy, runtime.NumCPU()))
}

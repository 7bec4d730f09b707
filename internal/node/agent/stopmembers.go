package agent

import (
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/node/member"
	"requorum/internal/platform/orchestrator"
)

// StopMembers has a machine's members hand over and end, and returns how many there were. Its agent must
// have stopped, or that starts them again.
func StopMembers(machine orchestrator.MachineDir) (int, error) {
	dir, err := filepath.Abs(string(machine))
	if err != nil {
		return 0, err
	}
	members, err := runningOn(orchestrator.MachineDir(dir))
	var ending sync.WaitGroup
	for _, p := range members {
		ending.Go(func() {
			p.signal(unix.SIGTERM)
			defer time.AfterFunc(2*member.StopWait, p.kill).Stop()
			_ = p.wait() // it has no exit status to give
		})
	}
	ending.Wait()
	return len(members), err
}

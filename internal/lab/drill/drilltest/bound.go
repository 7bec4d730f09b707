package drilltest

import (
	"fmt"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
)

// lastWords is how long a process gets to write its stacks.
const lastWords = 2 * time.Second

// limit is several times what the longest test takes, and longer than its own waits, which give better reasons.
const limit = 10 * time.Minute

// dirs maps each directory that Dir has given out to its test.
var dirs sync.Map

// bound ends the whole package if the test outlasts the limit, as `go test -timeout` does. That flag
// can't bound one test, and it counts the wait for room.
func bound(t testing.TB, limit time.Duration) {
	hang := time.AfterFunc(limit, func() {
		fmt.Printf("--- FAIL: %s (still running after %s)\n", t.Name(), limit)
		endFleets(t)
		debug.SetTraceback("all")
		panic(t.Name() + " hangs")
	})
	t.Cleanup(func() { hang.Stop() })
}

// endFleets has the processes of the test that hangs write their stacks to their logs. It then kills every fleet
// of the package, since a panic runs no other test's cleanup.
func endFleets(hung testing.TB) {
	for dir, t := range dirs.Range {
		path := layout.Resolve(dir.(string))
		if t == hung {
			all, _ := proc.Scan(path) // the test's own stacks are still worth having
			proc.Signal(syscall.SIGQUIT, all...)
			proc.Signal(syscall.SIGCONT, all...)
			time.Sleep(lastWords)
			fmt.Println("the stacks of its fleet's processes are in their logs, in", dir)
		}
		if err := proc.KillAll(path, func(proc.Process) bool { return true }); err != nil {
			fmt.Println("a fleet is left in", dir, err)
		}
	}
}

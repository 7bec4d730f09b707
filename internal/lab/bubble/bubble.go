// Package bubble runs a test of real parts in simulated time, on a network in memory.
//
// The clock of a bubble stands still while any of its goroutines can work, and jumps to the next timer when none can.
// So a wait costs nothing, and a busy host can't make a call time out. Files are real, and take no simulated time.
//
// Three things don't work in a bubble:
//
//   - Child processes and real sockets, since they don't wait for its clock. Listen and dial through wire/kernel.
//   - A sync.Mutex that is held across a sleep while another goroutine wants it. The clock never moves again. Use
//     wire/longlock for such a lock.
//   - t.Run and t.Parallel. Use Parallel, and give each subtest a bubble of its own with Subtest.
package bubble

import (
	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// realLimit is the real time after which a bubble is taken to hang.
	realLimit = 5 * time.Minute
	// linger is the simulated time that goroutines get to end after their test. Idle connections take the longest.
	linger = 5 * time.Minute
)

// Run runs the test in a bubble, whose clock begins at the real time.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	began, id := time.Now(), make(chan string, 1)
	watchdog := time.AfterFunc(realLimit, func() {
		panic(fmt.Sprintf("%s hangs. If a goroutine waits for a mutex whose holder sleeps, that stops the clock:\n\n%s", t.Name(), stacksOf(<-id)))
	})
	defer watchdog.Stop()
	synctest.Test(t, func(t *testing.T) {
		// synctest begins in the year 2000, but files and package variables carry the real time.
		time.Sleep(time.Until(began))
		own, network := currentID(), newNetwork()
		id <- own
		networks.Store(own, network)
		t.TempDir() // cleanups run in reverse, so the test's files now outlast the goroutines that write them
		t.Cleanup(func() {
			t.Logf("%s of simulated time passed", time.Since(began).Round(time.Millisecond))
			network.close()
			time.Sleep(linger)
			networks.Delete(own)
		})
		test(t)
	})
}

// Parallel is t.Parallel, and then Run.
func Parallel(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	Run(t, test)
}

// Subtest returns a function for t.Run that calls Parallel.
func Subtest(test func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) { Parallel(t, test) }
}

// Inside reports whether the caller runs in a bubble, where times have no monotonic reading.
func Inside() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal would ignore that reading
}

var bubbleInHeader = regexp.MustCompile(`synctest bubble \d+\b`)

// currentID names the caller's bubble. Go tells that only in the first line of a goroutine's stack.
func currentID() string {
	header := make([]byte, 128)
	return string(bubbleInHeader.Find(header[:runtime.Stack(header, false)]))
}

func stacksOf(id string) string {
	all := make([]byte, 64<<20)
	var stacks []string
	for stack := range strings.SplitSeq(string(all[:runtime.Stack(all, true)]), "\n\n") {
		if bubbleInHeader.FindString(stack) == id {
			stacks = append(stacks, stack)
		}
	}
	return strings.Join(stacks, "\n\n")
}

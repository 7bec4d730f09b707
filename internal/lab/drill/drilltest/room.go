package drilltest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// A fleet under load can keep two cores busy, and wants more in a recovery. With less, its
	// processes stall for seconds, which is a fault that the test did not ask for.
	coresPerFleet    = 4
	fleetsPerPackage = 3
	roomPoll         = 100 * time.Millisecond
)

var fleets = make(chan struct{}, fleetsPerPackage)

// AwaitRoom waits until the machine has cores for one more fleet, and keeps them until the test ends.
// The packages of one `go test` share the count. A place is a socket's name, so a crash frees it.
func AwaitRoom(t testing.TB) {
	fleets <- struct{}{}
	t.Cleanup(func() { <-fleets })
	for ; ; time.Sleep(roomPoll) {
		for i := range max(1, runtime.GOMAXPROCS(0)/coresPerFleet) {
			place, err := net.Listen("unix", fmt.Sprintf("@requorum-test-%d-%d", os.Getppid(), i))
			if !errors.Is(err, syscall.EADDRINUSE) {
				require.NoError(t, err)
				t.Cleanup(func() { _ = place.Close() }) // nothing was sent
				return
			}
		}
	}
}

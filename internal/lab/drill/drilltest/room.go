package drilltest

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A fleet whose processes stall for seconds suffers a fault that its test did not ask for.
const (
	// A fleet uses under one core on average, and several as it boots or recovers.
	coresPerFleet = 1.5
	// One fleet for this many cores starts however busy the machine is, so that no run waits for ever.
	coresPerSureFleet = 8
	// Fleets start at least this far apart, and the machine's load is measured in between.
	stagger  = 500 * time.Millisecond
	roomPoll = 50 * time.Millisecond
)

// queue lets one test of a package at a time ask for room, so that packages take turns.
var queue sync.Mutex

// placed has the tests that have a place.
var placed sync.Map

// AwaitRoom waits until the machine can take one more fleet, and keeps that room until the test ends.
// The test's time limit starts then. With -short it skips the test. All of a test's fleets share one place,
// since tests that each held one and waited for another would wait for ever.
//
// The packages of one `go test` share the room, and so do all with the same REQUORUM_TEST_RUN.
func AwaitRoom(t testing.TB) {
	skipIfShort(t)
	if _, has := placed.LoadOrStore(t, true); has {
		return
	}
	t.Cleanup(func() { placed.Delete(t) })
	place, err := awaitPlace()
	require.NoError(t, err)
	t.Cleanup(func() { _ = place.Close() }) // nothing was sent
	bound(t, limit)
}

func awaitPlace() (net.Listener, error) {
	queue.Lock()
	defer queue.Unlock()
	for ; ; time.Sleep(roomPoll) {
		if place, err := tryDoor(); !errors.Is(err, syscall.EADDRINUSE) {
			return place, err
		}
	}
}

// tryDoor takes a place. One process at a time holds the door, for as long as it watches the machine.
func tryDoor() (place net.Listener, _ error) {
	door, err := hold("door")
	if err != nil {
		return nil, err
	}
	defer door.Close()
	cores := runtime.GOMAXPROCS(0)
	places := cores / coresPerSureFleet
	if !busyDuring(stagger) && cores >= coresPerSureFleet {
		places = int(float64(cores) / coresPerFleet)
	}
	for i := range max(1, places) {
		if place, err = hold(strconv.Itoa(i)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return place, err
}

// hold takes a name until the listener is closed. The name is a socket's, so a crash frees it.
func hold(name string) (net.Listener, error) {
	run := cmp.Or(os.Getenv("REQUORUM_TEST_RUN"), strconv.Itoa(os.Getppid()))
	return net.Listen("unix", fmt.Sprintf("@requorum-test-%s-%s", run, name))
}

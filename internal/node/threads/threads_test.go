package threads

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/known"
)

const asChild = "THREADS_TEST_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(asChild) == "" {
		os.Exit(m.Run())
	}
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // as every part does, and Sharpen counts on its thread
	fmt.Print(slack())
	Sharpen()
	// Each of these calls keeps the core until the monitor starts another thread.
	const calls = 3 * spare
	var blocked sync.WaitGroup
	for range calls {
		blocked.Go(func() { _ = unix.Nanosleep(&unix.Timespec{Sec: 1}, nil) })
	}
	blocked.Wait()
	Sharpen()
	var held sync.WaitGroup
	held.Add(calls)
	for range calls {
		go func() {
			runtime.LockOSThread()
			if slack() != coarse {
				fmt.Print(" and a thread with ", slack())
			}
			held.Done()
			held.Wait()
		}()
	}
	held.Wait()
}

func TestOnlyTheMonitorKeepsItsSlack(t *testing.T) {
	child := exec.Command(os.Args[0])
	var out bytes.Buffer
	child.Env, child.Stdout = append(os.Environ(), asChild+"=1", "GOMAXPROCS=1"), &out
	require.NoError(t, Start(child))
	require.NoError(t, child.Wait())
	const missed = " and a thread with 20ms"
	n := strings.Count(out.String(), missed)
	require.Equal(t, SeldomBlocks.String()+strings.Repeat(missed, n), out.String())
	require.Less(t, n, spare, "the threads that the monitor started were not sharpened")
	if n > 0 {
		known.Bug{Name: "a starved thread is missed", Symptom: missed}.Sometimes(t, errors.New(out.String()))
	}
}

func TestThreadsDoNotPileUpWhileCoresComeAndGo(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[0])
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer unix.Close(pipe[1])
	for range 3 { // as if they waited for a slow disk
		blocked.Go(func() { _, _ = unix.Read(pipe[0], make([]byte, 1)) })
	}
	const changes = 60
	before := count()
	for i := range changes {
		runtime.GOMAXPROCS(1 + i%2)
		Sharpen()
		require.Less(t, count()-before, changes) // each time, so that a leak stops before it fills the machine
	}
}

func TestAHurryKeepsItsCoresThroughALull(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	fitted.most, fitted.hurried = 8, time.Time{}
	after := func(load float64) int {
		Cores{Busy: 0.4}.fit(load)
		return runtime.GOMAXPROCS(0)
	}
	require.Equal(t, []int{1, 1, 2, 2, 4}, []int{after(0.1), after(0.3), after(0.5), after(0.5), after(1.9)})
	Hurry()
	require.Equal(t, 8, after(0))
}

func TestABurstGetsItsCoresInOneStep(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fitted.most = 8
	Cores{Busy: 0.2}.fit(0.9)
	require.Equal(t, 4, runtime.GOMAXPROCS(0))
}

func TestLongWorkHasCoresOfItsOwnWhateverTheLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fitted.most, fitted.hurried = 8, time.Time{}
	idle := func() int {
		Cores{Busy: 0.2}.fit(0)
		return runtime.GOMAXPROCS(0)
	}
	done := Toil(2)
	require.Equal(t, []int{3, 3}, []int{runtime.GOMAXPROCS(0), idle()})
	done()
	require.Equal(t, 1, idle())
}

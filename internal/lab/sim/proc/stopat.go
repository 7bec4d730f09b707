package proc

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lastStretch is the part of the wait that is left to the kernel, since Go's timers are late on a busy host.
	lastStretch = 500 * time.Millisecond
	firstInLine = -20
)

// StopAt stops the processes together at a given time, and returns when it began and ended.
// All else is done beforehand, so that the signals follow each other with nothing between.
func StopAt(ctx context.Context, at time.Time, all []Process) (first, last time.Time, _ error) {
	var handles []int
	for _, p := range all {
		handle, err := unix.PidfdOpen(p.PID, 0)
		if err != nil && p.Alive() {
			return first, last, err
		} else if err != nil {
			continue
		}
		defer unix.Close(handle)
		if p.Alive() {
			handles = append(handles, handle)
		}
	}
	select {
	case <-ctx.Done():
		return first, last, context.Cause(ctx)
	case <-time.After(time.Until(at) - lastStretch):
	}
	ahead(func() {
		for wait := time.Until(at); wait > 0; wait = time.Until(at) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // a signal only cuts it short
		}
		first = time.Now()
		for _, handle := range handles {
			_ = unix.PidfdSendSignal(handle, unix.SIGSTOP, nil, 0) // it may have ended
		}
		last = time.Now()
	})
	return first, last, nil
}

// ahead runs work on a thread with the highest priority, which ends with it. A process wakes all its threads in order
// to stop, and they would otherwise take the core from the thread that has yet to stop the rest.
func ahead(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), firstInLine) // without the privilege it runs as it is
		work()
	}()
	<-done
}

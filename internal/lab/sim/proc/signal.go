package proc

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/lab/sim/layout"
)

const (
	// exitTimeout bounds the wait for killed processes, which may be deep in a sync.
	exitTimeout = 2 * time.Minute
	exitPoll    = 2 * time.Millisecond
	// maxSweeps bounds the search for children that were started during the last one.
	maxSweeps = 20
)

// Select returns the fleet's processes that match.
func Select(dir layout.Dir, match func(Process) bool) ([]Process, error) {
	all, err := Scan(dir)
	return slices.DeleteFunc(all, func(p Process) bool { return !match(p) }), err
}

// Signal signals those that are still alive. It checks them all first, so that the signals arrive together.
func Signal(signal unix.Signal, all ...Process) {
	for _, p := range slices.DeleteFunc(slices.Clone(all), func(p Process) bool { return !p.Alive() }) {
		_ = unix.Kill(p.PID, signal) // it may have ended just now
	}
}

// Freeze stops the matching processes, and any that they start meanwhile, and returns them. None
// was stopped before the time that it returns.
func Freeze(dir layout.Dir, match func(Process) bool) (frozen []Process, at time.Time, _ error) {
	seen := map[int]bool{}
	for range maxSweeps {
		fresh, err := Select(dir, func(p Process) bool { return match(p) && !seen[p.PID] })
		if err != nil || len(fresh) == 0 {
			return frozen, at, err
		}
		if at.IsZero() {
			at = time.Now()
		}
		Signal(unix.SIGSTOP, fresh...)
		for _, p := range fresh {
			seen[p.PID], frozen = true, append(frozen, p)
		}
	}
	return frozen, at, errors.New("new processes keep appearing")
}

// Kill ends processes, and returns when they have released their files.
func Kill(all ...Process) error {
	Signal(unix.SIGKILL, all...)
	deadline := time.Now().Add(exitTimeout)
	for _, p := range all {
		for ; p.Alive(); time.Sleep(exitPoll) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s %s (process %d) has not ended %s after SIGKILL", p.Role, p.Name, p.PID, exitTimeout)
			}
		}
	}
	return nil
}

// KillAll ends the matching processes. It stops them all first, so that none reacts to another's end.
func KillAll(dir layout.Dir, match func(Process) bool) error {
	for range maxSweeps {
		frozen, _, err := Freeze(dir, match)
		if err := errors.Join(err, Kill(frozen...)); err != nil || len(frozen) == 0 {
			return err
		}
	}
	return errors.New("new processes keep appearing")
}

// CutWrites makes every later write of the process to a file fail. The process lives on.
func (p Process) CutWrites() error {
	if err := unix.Prlimit(p.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); err != nil && p.Alive() {
		return fmt.Errorf("cut the writes of process %d: %w", p.PID, err)
	}
	return nil
}

// Sockets returns copies of the process's sockets, for the caller to close. They stay open when the
// process ends. An ancestor of the process needs no privilege for this.
func (p Process) Sockets() ([]int, error) {
	handle, err := unix.PidfdOpen(p.PID, 0)
	if errors.Is(err, unix.ESRCH) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer unix.Close(handle)
	var sockets []int
	for fd, target := range p.Files() {
		if !strings.HasPrefix(target, "socket:") {
			continue
		}
		switch socket, err := unix.PidfdGetfd(handle, fd, 0); {
		case err == nil:
			sockets = append(sockets, socket)
		case !errors.Is(err, unix.EBADF) && p.Alive():
			return sockets, fmt.Errorf("take a socket of process %d: %w", p.PID, err)
		}
	}
	return sockets, nil
}

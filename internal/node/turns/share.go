package turns

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Scrubs, backups and compactions can each wait, and each alone goes at a pace that leaves the disk room for clients' syncs.
// Two at that pace would leave none. So the machine has that pace once, and those who are at work divide it among them.
//
// A worker shows itself by a lock on one byte of an empty file. Nobody waits for such a lock, so a worker that is paused
// only slows the others, and one that dies is gone at once.

const (
	shareFile = "standing-work"
	// A worker counts the others every countEvery. It is counted itself until idleAfter has passed since it last asked.
	countEvery, idleAfter = 100 * time.Millisecond, 2 * time.Second
)

// Share is one worker's part of its machine's disk. It needs no closing. With no Dir, or one that can't be used, it is all of it.
type Share struct {
	Dir string

	mu      sync.Mutex
	held    *os.File
	idle    *time.Timer
	counted time.Time
	workers int
}

// Workers says that this one is at work, and returns how many are, with it.
func (s *Share) Workers() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.counted) < countEvery {
		return s.workers
	}
	s.counted, s.workers = time.Now(), 1
	if s.held != nil || s.join() {
		s.idle.Reset(idleAfter)
		s.workers += lockers(s.held, 0, math.MaxInt64)
	}
	return s.workers
}

func (s *Share) join() bool {
	if s.Dir == "" {
		return false
	}
	file, err := os.OpenFile(filepath.Join(s.Dir, shareFile), os.O_RDONLY|os.O_CREATE, 0o600) // only for reading, as in lock
	if err != nil {
		return false
	}
	_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: rand.Int64N(math.MaxInt64), Len: 1}) // or it goes uncounted
	s.held, s.idle = file, time.AfterFunc(idleAfter, s.leave)
	return true
}

func (s *Share) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.counted) >= idleAfter { // or else it has just asked again
		_ = s.held.Close() // nothing was written
		s.held = nil
	}
}

// lockers counts the others' locks in a range of the file. The kernel names one at a time, and any one.
func lockers(file *os.File, from, to int64) int {
	found := unix.Flock_t{Type: unix.F_WRLCK, Start: from, Len: to - from}
	if from >= to || unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &found) != nil || found.Type == unix.F_UNLCK || found.Len <= 0 {
		return 0
	}
	return 1 + lockers(file, from, found.Start) + lockers(file, found.Start+found.Len, to)
}

// Package turns lets the members on one machine take turns at copying databases. Two copies through one disk
// or link both finish late, so a machine receives one at a time and sends one at a time. An urgent copy waits
// only for another, and a routine one rests meanwhile. Small copies take turns among themselves, beside the large ones:
// they delay a large copy by a second or two, where it would delay them by a minute.
//
// A turn is a lock on an empty file, so it holds across every operator, and ends with its process.
package turns

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Way is the direction of a copy.
type Way string

// The ways, which name the files.
const (
	In  Way = "copy-in"
	Out Way = "copy-out"
	// Within is the copy that a defragmentation makes.
	Within Way = "defragment"
	// Scrub is a member's reading of its whole database.
	Scrub Way = "scrub"
)

// For returns the turns of the small copies that go this way, or those of the large ones.
func (w Way) For(small bool) Way {
	if small {
		return w + "-small"
	}
	return w
}

// urgently ends the name of an urgent turn's file.
const urgently = ".urgent"

// Turn is a copy's place at one machine. The zero value never gives way.
type Turn struct {
	held *os.File
	// rival is the file of the urgent turn, if this one is routine.
	rival string
}

// Try takes a turn if it is free. Turns only order copies, so in a directory that can't be used every turn is.
func Try(dir string, way Way, urgent bool) (t Turn, taken bool) {
	path := filepath.Join(dir, string(way+urgently))
	if !urgent {
		t.rival, path = path, filepath.Join(dir, string(way))
	}
	if t.GivesWay() {
		return t, false
	}
	t.held, taken = lock(path, unix.LOCK_EX)
	return t, taken
}

// lock opens the file only for reading, since an agent ends a member that writes outside its volume.
func lock(path string, how int) (_ *os.File, free bool) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err == nil && errors.Is(unix.Flock(int(file.Fd()), how|unix.LOCK_NB), unix.EWOULDBLOCK) {
		Turn{held: file}.End()
		return nil, false
	}
	return file, true
}

// GivesWay reports whether a routine copy should rest now.
func (t Turn) GivesWay() bool { return t.rival != "" && isTaken(t.rival) }

func isTaken(path string) bool {
	file, free := lock(path, unix.LOCK_SH)
	Turn{held: file}.End()
	return !free
}

// End lets the next copy go. It may be called again.
func (t Turn) End() {
	_ = t.held.Close() // nothing was written
}

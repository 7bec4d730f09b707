// Package boltfile reads a bbolt file that may be damaged, or in use by another process.
//
// It uses pread and checks every length and pointer, because bbolt's own reader panics, faults, loops
// or waits for a lock. Damage is a refusal with the reason fleet.Damaged.
package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
	"syscall"

	"requorum/internal/core/fleet"
)

// bbolt's format. Its pages carry no checksum, apart from the two meta pages.
const (
	magic, version             = 0xED0CDAED, 2
	metaBytes                  = 64
	minPageBytes, maxPageBytes = 1 << 10, 64 << 10
	// MetaPages come first in the file.
	MetaPages = 2
)

var native = binary.NativeEndian

// State is one commit.
type State struct {
	PageSize          int64
	Root, Pages, TxID uint64
}

// Bytes is the size of its file, free pages included.
func (s State) Bytes() int64 { return int64(s.Pages) * s.PageSize }

// File reads one state of a file. Each bucket may be walked once.
type File struct {
	State
	// OnPage, if set, is shown each page that a walk uses.
	OnPage func(id uint64, page []byte)
	// OnNode, if set, is shown each node's pages together, and may end the walk.
	OnNode func(pages []byte) error
	// OnRead, if set, is told the size of each read before it is made, and may sleep to slow the walk down.
	OnRead func(bytes int)
	// ReadAhead is for walks that go to the end, of a file that may not be in memory.
	ReadAhead bool

	file *os.File
	// packer is set in place of file if the state is Arriving.
	packer *packer
	// used has a bit for each page. A tree reaches each once, and bbolt would free a shared one twice.
	used []uint64
	// window holds the pages from windowAt on.
	window   []byte
	windowAt uint64
}

// At reads a state whose pages the caller keeps from being overwritten.
func At(f *os.File, s State) *File {
	return &File{State: s, file: f, used: make([]uint64, s.Pages/64+1)}
}

// Open reads the newest state of a file that nobody is writing to.
func Open(path string) (*File, error) {
	// A pipe or device in its place would block or never end.
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	s, err := newest(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return At(f, s), nil
}

// Close closes a file from Open. It was only read, so this can lose nothing.
func (f *File) Close() { _ = f.file.Close() }

// Stat describes the file that is being read, whatever its path now leads to.
func (f *File) Stat() (os.FileInfo, error) { return f.file.Stat() }

// ErrChanged says that a running member wrote to what was being read.
var ErrChanged = errors.New("the directory kept changing while it was being read")

// View calls read on the file's newest state. Only the second commit after that state can
// overwrite its pages, so what was read is sound if the first has not happened.
func View(path string, read func(*File) error) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	err = read(f)
	if now, nowErr := readMeta(f.file); nowErr != nil {
		return nowErr
	} else if now != f.State {
		return ErrChanged
	}
	return err
}

func newest(f *os.File) (State, error) {
	if info, err := f.Stat(); err != nil {
		return State{}, err
	} else if !info.Mode().IsRegular() {
		return State{}, fmt.Errorf("%s is not a regular file", f.Name())
	}
	s, err := readMeta(f)
	if err != nil {
		return s, err
	}
	// Only now, since a writer grows the file before it commits.
	info, err := f.Stat()
	if err == nil && s.Pages > uint64(info.Size()/s.PageSize) {
		err = damaged("the database is cut short: %d bytes of %d pages", info.Size(), s.Pages)
	}
	return s, err
}

// readMeta returns the newer of the valid meta pages, as bbolt does.
func readMeta(f *os.File) (State, error) {
	first, firstOK, err := readMetaAt(f, 0)
	for at := int64(minPageBytes); err == nil && at <= maxPageBytes; at *= 2 {
		if firstOK && at != first.PageSize {
			continue
		}
		var second State
		var ok bool
		if second, ok, err = readMetaAt(f, at); ok && second.PageSize == at && (!firstOK || second.TxID > first.TxID) {
			return second, nil
		}
	}
	if err == nil && !firstOK {
		err = damaged("the database has no valid meta page")
	}
	return first, err
}

func readMetaAt(f *os.File, at int64) (s State, ok bool, err error) {
	var page [pageHeadBytes + metaBytes]byte
	if _, err := f.ReadAt(page[:], at); errors.Is(err, io.EOF) {
		return s, false, nil
	} else if err != nil {
		return s, false, err
	}
	b, sum := page[pageHeadBytes:], fnv.New64a()
	sum.Write(b[:56])
	s = State{int64(native.Uint32(b[8:])), native.Uint64(b[16:]), native.Uint64(b[40:]), native.Uint64(b[48:])}
	return s, native.Uint32(b) == magic && native.Uint32(b[4:]) == version && native.Uint64(b[56:]) == sum.Sum64() &&
		s.PageSize >= minPageBytes && s.PageSize <= maxPageBytes, nil
}

func damaged(format string, args ...any) error { return fleet.Refuse(fleet.Damaged, format, args...) }

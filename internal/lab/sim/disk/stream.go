// Package disk copies and inspects the directories that stand in for volumes.
package disk

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	blockSize = 256 << 10
	maxVisits = 16
)

var zeros = make([]byte, blockSize)

// A piece of a stream begins a file or directory, holds a block of the last file, or ends the stream.
type piece struct {
	Path string
	Mode fs.FileMode
	Size int64
	Link string

	Offset int64
	Data   []byte

	End bool
}

// Send writes a directory as a stream. It leaves out holes and zeros, which are most of a small
// volume: etcd allocates its log files ahead.
func Send(w io.Writer, dir string) error {
	out, block := gob.NewEncoder(w), make([]byte, blockSize)
	err := walk(dir, func(path string, info fs.FileInfo) error {
		p := piece{Path: "." + strings.TrimPrefix(path, dir), Mode: info.Mode(), Size: info.Size()}
		if p.Mode.Type() == fs.ModeSymlink {
			p.Link, _ = os.Readlink(path) // Receive fails on an empty one
		}
		if err := out.Encode(p); err != nil || !p.Mode.IsRegular() {
			return err
		}
		return sendFile(out, path, block)
	})
	if err != nil {
		return err
	}
	return out.Encode(piece{End: true})
}

func sendFile(out *gob.Encoder, path string, block []byte) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	for offset := int64(0); ; offset += blockSize {
		// This takes the inode's lock, so it also waits for a write that began before writes were cut.
		if offset, err = f.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		n, err := f.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if !bytes.Equal(block[:n], zeros[:n]) {
			if err := out.Encode(piece{Offset: offset, Data: block[:n]}); err != nil {
				return err
			}
		}
	}
}

// Receive durably makes the directory that Send sent. It fails on a stream that was cut short.
func Receive(r io.Reader, dir string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	var file *os.File
	var trickle *durable.Trickle
	defer func() { _ = file.Close() }()
	for in, block := gob.NewDecoder(r), make([]byte, blockSize); err == nil; {
		p := piece{Data: block[:0]}
		switch err = in.Decode(&p); {
		case err != nil:
		case p.End:
			return Sync(dir)
		case p.Path == "":
			if _, err = file.WriteAt(p.Data, p.Offset); err == nil {
				err = trickle.Reached(p.Offset + int64(len(p.Data)))
			}
		case p.Mode.IsDir():
			err = root.MkdirAll(p.Path, p.Mode.Perm()|0o700)
		case p.Mode.Type() == fs.ModeSymlink:
			err = root.Symlink(p.Link, p.Path)
		case p.Mode.IsRegular():
			_ = file.Close() // the sync at the end reports a failed write
			if file, err = root.OpenFile(p.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, p.Mode.Perm()); err == nil {
				trickle, err = durable.NewTrickle(file, diskshare.Awaited), file.Truncate(p.Size)
			}
		}
	}
	return fmt.Errorf("receive %s: %w", dir, err)
}

// Sync makes a directory and all that is in it durable.
func Sync(dir string) error {
	return eachFile(dir, func(path string) error { return durable.Sync(path) })
}

// Chill drops a directory's files from the page cache.
func Chill(dir string) error {
	return eachFile(dir, func(path string) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		// Only clean pages can be dropped. This cleans them without waiting for the file system's journal.
		const clean = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
		return errors.Join(unix.SyncFileRange(int(f.Fd()), 0, 0, clean), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}

// eachFile visits the regular files and directories together, so that their syncs share a commit.
func eachFile(dir string, visit func(path string) error) error {
	var visits errgroup.Group
	visits.SetLimit(maxVisits)
	err := walk(dir, func(path string, info fs.FileInfo) error {
		if info.Mode().IsRegular() || info.IsDir() {
			visits.Go(func() error { return visit(path) })
		}
		return nil
	})
	return errors.Join(err, visits.Wait())
}

func walk(dir string, visit func(string, fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		return visit(path, info)
	})
}

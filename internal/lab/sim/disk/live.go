package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// maxTries bounds the attempts to copy or empty a directory that keeps changing.
const maxTries = 100

// Copy durably copies a directory as it was at one moment.
func Copy(from, to string) error {
	return untilSteady(from, func() error {
		r, w := io.Pipe()
		defer r.Close()
		go func() { w.CloseWithError(Send(w, from)) }()
		return Receive(r, to)
	})
}

// Overwrite makes dir hold what another directory held at one moment. It stays the same directory.
func Overwrite(dir, from string) error {
	return untilSteady(from, func() error {
		if err := Empty(dir); err != nil {
			return err
		}
		return os.CopyFS(dir, os.DirFS(from))
	})
}

// Empty removes all that a directory holds, though files may be made or renamed in it meanwhile.
func Empty(dir string) error {
	for range maxTries {
		entries, err := os.ReadDir(dir)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries {
			if err := Remove(filepath.Join(dir, e.Name())); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%s keeps changing", dir)
}

// Remove is os.RemoveAll for a directory that may be in use.
func Remove(path string) (err error) {
	for range maxTries {
		if err = os.RemoveAll(path); !errors.Is(err, syscall.ENOTEMPTY) {
			break
		}
	}
	return err
}

// untilSteady repeats read until the directory did not change meanwhile. An entry that vanishes is a
// change, even if it came and went within one tick of the file system's clock.
func untilSteady(dir string, read func() error) (err error) {
	for range maxTries {
		if _, err := os.Stat(dir); err != nil {
			return err
		}
		var before, after string
		if before, err = fingerprint(dir); err == nil {
			err = read()
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		after, _ = fingerprint(dir)
		if after == before {
			return err
		}
	}
	return errors.Join(fmt.Errorf("%s keeps changing", dir), err)
}

func fingerprint(dir string) (string, error) {
	var all strings.Builder
	err := walk(dir, func(path string, info fs.FileInfo) error {
		_, err := fmt.Fprintln(&all, path, info.Size(), info.ModTime().UnixNano())
		return err
	})
	return all.String(), err
}

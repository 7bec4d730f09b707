// Package durable makes changes to files outlast a loss of power.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Sync makes files' contents and directories' entries durable.
func Sync(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// WriteFile atomically replaces a file. renameio syncs the content, but not the name.
func WriteFile(path string, text []byte, mode fs.FileMode) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, text, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

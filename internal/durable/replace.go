package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// WriteFile takes two syncs in series: the content's, and then the name's. Replace syncs both at once, under a second
// name that readers look at first, and needs no sync for the renaming. So the file must have a checksum.

// freeAfter is how long the old file stays open. Freeing its blocks can take as long as a sync, and nobody need wait for that.
const freeAfter = 500 * time.Millisecond

func nextOf(path string) string { return path + ".next" }

// Replace atomically replaces a file that is read with ReadReplaced. One call for a path may run at a time.
func Replace(path string, text []byte) error {
	f, err := os.OpenFile(nextOf(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return replaceSlowly(path, text) // that may be the only copy of the last write
	} else if err != nil {
		return err
	}
	named := make(chan error)
	go func() { named <- Sync(filepath.Dir(path)) }()
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close(), <-named); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if old, err := os.Open(path); err == nil {
		time.AfterFunc(freeAfter, func() { old.Close() })
	}
	return os.Rename(f.Name(), path)
}

// Jot has ReadReplaced return the text for as long as the machine keeps its power. It syncs nothing unless it has to.
func Jot(path string, text []byte) error {
	f, err := os.OpenFile(nextOf(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return Replace(path, text)
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

// JotAgain is for a file that this process last wrote with Jot. It syncs nothing.
func JotAgain(path string, text []byte) error {
	f, err := os.OpenFile(nextOf(path), os.O_WRONLY, 0)
	if err != nil {
		return Jot(path, text)
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Truncate(int64(len(text))), f.Close())
}

func replaceSlowly(path string, text []byte) error {
	if err := WriteFile(path, text, 0o600); err != nil {
		return err
	}
	if err := os.Remove(nextOf(path)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// ReadReplaced returns the content of the last Replace that ended, or of a later one. If the second name exists, sound tests its checksum.
func ReadReplaced(path string, sound func([]byte) bool) ([]byte, error) {
	text, err := os.ReadFile(nextOf(path))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !sound(text) {
		return os.ReadFile(path)
	}
	return text, err
}

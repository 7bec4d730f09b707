package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// stateVersion is the newest format of the agent's own files that this program knows.
const stateVersion = 2

// stateFile is a value that the agent keeps across its restarts.
type stateFile[T any] struct {
	path     string
	envelope durable.Envelope
	// lost is set if the file was found damaged, by this agent or an earlier one that did not get over it.
	// What it had recorded is unknown.
	lost bool
	// saving orders the writes of the file. mu guards the rest, and is never held during I/O.
	saving, mu sync.Mutex
	value      T
	dirty      bool
	// jotted is set if that was the last write. saving guards it.
	jotted bool
}

// load fails only for a file that may well be sound. A damaged one must not keep the whole machine out of the fleet.
func (f *stateFile[T]) load(path string, owner fleet.MachineID) error {
	f.path, f.envelope = path, durable.Envelope{Version: stateVersion, Owner: string(owner) + "/" + filepath.Base(path)}
	_, err := os.Lstat(f.lossPath())
	f.lost = !errors.Is(err, fs.ErrNotExist)
	var stored struct{ Value T }
	text, err := durable.ReadReplaced(path, func(text []byte) bool {
		f.dirty = true // its writer may have died before the sync
		return !errors.Is(f.envelope.Open(text, new(T)), durable.ErrDamaged)
	})
	if err == nil {
		err = f.envelope.Open(text, &stored.Value)
	}
	if errors.Is(err, durable.ErrUnwrapped) {
		f.dirty, err = true, nil
		if json.Unmarshal(text, &stored) != nil {
			err = durable.ErrDamaged
		}
	}
	switch {
	case err == nil:
		f.value = stored.Value
	case errors.Is(err, durable.ErrDamaged), errors.Is(err, unix.EIO):
		f.lost, f.dirty = true, true
		setAside := os.WriteFile(f.lossPath(), nil, 0o600) // it needs no block
		if setAside == nil {
			setAside = os.Rename(path, path+".damaged")
		}
		slog.Error("a file is damaged, and the agent goes on without what it recorded", "file", path, "err", errors.Join(err, setAside))
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (f *stateFile[T]) lossPath() string { return f.path + ".lost" }

// getOver says that nothing depends any longer on what was lost, so the next agent need not know.
func (f *stateFile[T]) getOver() {
	if f.lost {
		_ = os.Remove(f.lossPath()) // it may be gone, and one that stays only makes the next agent careful
	}
}

// jot returns when the next agent would see every change made before the call, unless the machine loses power.
func (f *stateFile[T]) jot() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	text, err := f.envelope.Wrap(f.value)
	dirty := f.dirty
	f.mu.Unlock()
	if err != nil || !dirty {
		return err
	}
	if f.jotted {
		return durable.JotAgain(f.path, text)
	}
	err = durable.Jot(f.path, text)
	f.jotted = err == nil
	return err
}

// save returns when every change made before the call is durable.
func (f *stateFile[T]) save() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	if !f.dirty {
		f.mu.Unlock()
		return nil
	}
	text, err := f.envelope.Wrap(f.value)
	f.dirty, f.jotted = false, false
	f.mu.Unlock()
	if err == nil {
		err = durable.Replace(f.path, text)
	}
	if err != nil {
		f.mu.Lock()
		f.dirty = true
		f.mu.Unlock()
	}
	return err
}

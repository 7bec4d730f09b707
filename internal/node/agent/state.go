package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"requorum/internal/platform/durable"
)

// stateVersion is the newest format of the agent's own files that this program knows.
const stateVersion = 1

// stateFile is a value that the agent keeps across its restarts.
type stateFile[T any] struct {
	path string
	// saving orders the writes of the file. mu guards the rest, and is never held during I/O.
	saving, mu sync.Mutex
	value      T
	dirty      bool
}

type versioned[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func (f *stateFile[T]) load(path string) error {
	f.path = path
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	stored := versioned[*T]{Value: &f.value}
	if err = json.Unmarshal(text, &stored); stored.Version > stateVersion {
		return fmt.Errorf("%s has format %d, and this program reads up to %d: upgrade it", path, stored.Version, stateVersion)
	} else if err != nil {
		return fmt.Errorf("%s is damaged (move it away to start without what it recorded): %w", path, err)
	}
	return nil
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
	text, err := json.Marshal(versioned[T]{stateVersion, f.value})
	f.dirty = false
	f.mu.Unlock()
	if err == nil {
		err = durable.WriteFile(f.path, text, 0o600)
	}
	if err != nil {
		f.mu.Lock()
		f.dirty = true
		f.mu.Unlock()
	}
	return err
}

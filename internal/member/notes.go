package member

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/durable"
	"requorum/internal/fleet"
)

const notesFile, notesVersion = "member.json", 1

// notes are what a member remembers on its volume. Only overwrites passes to the volume's next member.
type notes struct {
	path     string
	identity fleet.Identity
	// ranBefore is set unless this is the member's first process.
	ranBefore bool
	// opened is how long a lease lasts, and zero until the generation is known to have opened.
	opened  atomic.Int64
	writing sync.Mutex
	// ruling is the latest that it has heard, and saved the latest on its volume. Once calls are
	// served, they are guarded by writing.
	ruling, saved fleet.Ruling
	// overwrites is guarded by writing too.
	overwrites fleet.Overwrites
}

type storedNotes struct {
	Version    int              `json:"version"`
	Identity   fleet.Identity   `json:"identity"`
	Lease      time.Duration    `json:"lease,omitempty"`
	Ruling     fleet.Ruling     `json:"ruling,omitempty"`
	Overwrites fleet.Overwrites `json:"overwrites,omitempty"`
}

func readNotes(dir string, id fleet.Identity) (*notes, error) {
	n := &notes{path: filepath.Join(dir, notesFile), identity: id}
	text, err := os.ReadFile(n.path)
	if errors.Is(err, os.ErrNotExist) {
		return n, nil
	} else if err != nil {
		return nil, err
	}
	var stored storedNotes
	switch err := json.Unmarshal(text, &stored); {
	case stored.Version > notesVersion:
		return nil, fleet.Refuse(fleet.Unchecked, "%s has version %d, and this Requorum reads up to %d", n.path, stored.Version, notesVersion)
	case err != nil:
		// With no lease, and a count that no comparison has seen: the careful reading of each.
		n.ranBefore, stored.Overwrites = true, fleet.Overwrites(time.Now().UnixNano())
	case stored.Identity == id:
		n.ranBefore, n.ruling, n.saved = true, stored.Ruling, stored.Ruling
		n.opened.Store(int64(stored.Lease))
	}
	n.overwrites = stored.Overwrites
	return n, nil
}

func (n *notes) lease() time.Duration { return time.Duration(n.opened.Load()) }

func (n *notes) markStarted() error {
	n.writing.Lock()
	defer n.writing.Unlock()
	return n.write(n.lease())
}

func (n *notes) markOpened(lease time.Duration) error {
	if n.lease() == lease {
		return nil
	}
	n.writing.Lock()
	defer n.writing.Unlock()
	return n.write(lease)
}

func (n *notes) markRuling(ruling fleet.Ruling) error {
	n.writing.Lock()
	defer n.writing.Unlock()
	if n.ruling = max(n.ruling, ruling); n.ruling == n.saved {
		return nil
	}
	err := n.write(n.lease())
	if err == nil {
		n.saved = n.ruling
	}
	return err
}

func (n *notes) markOverwritten() error {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.overwrites++
	return n.write(n.lease())
}

func (n *notes) overwritten() fleet.Overwrites {
	n.writing.Lock()
	defer n.writing.Unlock()
	return n.overwrites
}

func (n *notes) write(lease time.Duration) error {
	// What the member knows is true whether or not the disk has room for it.
	n.opened.Store(int64(lease))
	text, err := json.Marshal(storedNotes{notesVersion, n.identity, lease, n.ruling, n.overwrites})
	if err != nil {
		return err
	}
	return durable.WriteFile(n.path, text, 0o600)
}

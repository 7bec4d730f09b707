package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

const notesFile, notesVersion = "member.json", 2

// afterFirstWrites keeps a carried member's note from taking the disk before the writes that waited at its gate.
const afterFirstWrites = 500 * time.Millisecond

// The value names the member whose notes they are.
var notesEnvelope = durable.Envelope{Version: notesVersion, Owner: notesFile}

// notes are what a member remembers on its volume.
type notes struct {
	path     string
	identity fleet.Identity
	// opened is how long a lease lasts, and zero until the generation is known to have opened.
	opened atomic.Int64
	// delay is how long that waits to be written.
	delay time.Duration
	// mu guards the identity and the delay, and writing the file.
	mu, writing sync.Mutex
	// ruling is odd if a release before 0.1 barred the member. It then stays barred for as long as it has this ID.
	ruling uint64
}

type storedNotes struct {
	Identity fleet.Identity `json:"identity"`
	Lease    time.Duration  `json:"lease,omitempty"`
	Ruling   uint64         `json:"ruling,omitempty"`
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
	if err = notesEnvelope.Open(text, &stored); errors.Is(err, durable.ErrUnwrapped) {
		err = nil
		if json.Unmarshal(text, &stored) != nil {
			err = durable.ErrDamaged
		}
	}
	switch {
	case errors.Is(err, durable.ErrDamaged):
		// With no lease: the careful reading.
	case err != nil:
		return nil, fleet.Refuse(fleet.Unchecked, "%s: %v", n.path, err)
	case stored.Identity.In(id.Generation(), id.LineageOf()) == id:
		n.ruling = stored.Ruling
		if stored.Identity == id {
			n.opened.Store(int64(stored.Lease))
		}
	}
	return n, nil
}

func (n *notes) lease() time.Duration { return time.Duration(n.opened.Load()) }

func (n *notes) barred() bool { return n.ruling%2 == 1 }

// enter forgets the mark of having opened. The one on the volume names its generation, so it can stay.
func (n *notes) enter(id fleet.Identity) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.identity != id {
		n.identity, n.delay = id, afterFirstWrites
		n.opened.Store(0)
	}
}

// markOpened does not wait for the volume. A mark that is lost only leaves the member to get it again.
func (n *notes) markOpened(id fleet.Identity, lease time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.identity == id && n.lease() != lease {
		n.opened.Store(int64(lease))
		time.AfterFunc(n.delay, n.write)
	}
}

func (n *notes) write() {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.mu.Lock()
	text, err := notesEnvelope.Wrap(storedNotes{n.identity, n.lease(), n.ruling})
	n.mu.Unlock()
	if err == nil {
		err = durable.WriteFile(n.path, text, 0o600)
	}
	if err != nil {
		slog.Warn("can't note that the generation has opened", "error", err)
	}
}

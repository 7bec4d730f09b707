package member

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/pace"
)

// droppedAfter is how long Raft's loop must be idle to show that it has nothing to save. Raft drops proposals without a word.
// Tests lengthen it.
var droppedAfter = time.Second

// unsaved stands before Raft, and counts the proposals that have yet to reach the log. Without it, any number that
// arrive together would pass the bound on unapplied entries.
type unsaved struct {
	raft.Node
	unapplied *unapplied

	mu sync.Mutex
	// These are bytes. Those that Raft has taken are in the next save to end, or else in the one after it.
	entering, taken, takenEarlier int
	saving                        bool
	// moved is when Raft last took a proposal, or a save ended.
	moved time.Time
}

func (u *unsaved) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgProp {
		bytes := 0
		for _, e := range m.Entries {
			bytes += queuedSize(e)
		}
		if err := pace.Poll(ctx, func() (bool, error) { return u.admit(bytes), nil }); err != nil {
			return err
		}
		defer u.entered(bytes)
	}
	return u.Node.Step(ctx, m)
}

func (u *unsaved) admit(bytes int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.saving && time.Since(u.moved) > droppedAfter {
		u.taken, u.takenEarlier = 0, 0
	}
	if u.unapplied.bytes()+u.entering+u.taken+u.takenEarlier > mostUnapplied {
		return false
	}
	u.entering += bytes
	return true
}

func (u *unsaved) entered(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entering, u.taken, u.moved = u.entering-bytes, u.taken+bytes, time.Now()
}

func (u *unsaved) beginSave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.saving = true
}

// endSave comes after the entries have been counted as unapplied.
func (u *unsaved) endSave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.saving, u.taken, u.takenEarlier, u.moved = false, 0, u.taken, time.Now()
}

package member

import (
	"context"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/pace"
)

// unsaved stands before Raft, and counts the proposals that have yet to reach the log. Without it, any number that
// arrive together would pass the bound on unapplied entries.
type unsaved struct {
	raft.Node
	unapplied *unapplied

	mu sync.Mutex
	// These are bytes. Those that Raft has taken are in the next save to end, or else in the one after it.
	entering, taken, takenEarlier int
	// prompted is set once another save is sure to come.
	prompted atomic.Bool
}

func (u *unsaved) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgProp {
		bytes := 0
		for _, e := range m.Entries {
			bytes += queuedSize(e)
		}
		if err := pace.Poll(ctx, func() (bool, error) {
			admitted, afterSaves := u.admit(bytes)
			if afterSaves {
				u.prompt(ctx)
			}
			return admitted, nil
		}); err != nil {
			return err
		}
		defer u.entered(bytes)
	}
	return u.Node.Step(ctx, m)
}

// admit also says of a refusal whether saves alone could end it.
func (u *unsaved) admit(bytes int) (admitted, afterSaves bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if room := mostUnapplied - u.unapplied.bytes() - u.entering; u.taken+u.takenEarlier > room {
		return false, room >= 0
	}
	u.entering += bytes
	return true, false
}

// prompt causes a save. Raft drops proposals without a word, and an idle lone voter would make none.
// It refuses a pre-vote for a past term, and the answer finds no such peer.
func (u *unsaved) prompt(ctx context.Context) {
	const nobody, pastTerm = uint64(1), uint64(1)
	if !u.prompted.Swap(true) && u.Node.Step(ctx, &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: new(nobody), Term: new(pastTerm)}) != nil {
		u.prompted.Store(false)
	}
}

func (u *unsaved) entered(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entering, u.taken = u.entering-bytes, u.taken+bytes
}

// endSave comes after the entries have been counted as unapplied.
func (u *unsaved) endSave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.taken, u.takenEarlier = 0, u.taken
	u.prompted.Store(false)
}

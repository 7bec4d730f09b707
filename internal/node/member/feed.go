package member

import (
	"context"
	"encoding/gob"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

const (
	// maxFeedBytes is far more than a segment of the archive holds.
	maxFeedBytes = 1 << 30
	// feedBatch entries are synced together.
	feedBatch = 4096
)

// expectJoiner refuses unless the member is no part of its own membership, so that no leader is sending it anything.
func (m *member) expectJoiner(id fleet.Identity) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	if _, added := m.node.membership().Find(id.Member); added || m.node.port.frozen() {
		return fleet.Refuse(fleet.Mismatch, "member %s is no longer waiting to join", id.Member)
	}
	return nil
}

// feed applies archived entries. Raft takes them only after an entry of equal term and index (rule 14).
func (m *member) feed(ctx context.Context, body io.Reader) (none fleet.Position, _ error) {
	var given api.Archived
	if err := gob.NewDecoder(io.LimitReader(body, maxFeedBytes)).Decode(&given); err != nil {
		return none, fleet.Refuse(fleet.Invalid, "the entries can't be read: %v", err)
	}
	if err := m.expectJoiner(given.For); err != nil {
		return none, err
	}
	commit := raftStatus().GetCommit()
	term, err := m.log.Load().memory.Term(commit)
	if err != nil {
		return none, err
	}
	at := position(term, commit)
	entries, err := entriesAfter(at, given)
	if err != nil {
		return none, err
	}
	for batch := range slices.Chunk(entries, feedBatch) {
		last := position(batch[len(batch)-1].GetTerm(), batch[len(batch)-1].GetIndex())
		err := m.node.takeCommitted(ctx, last, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Entries: batch, LogTerm: new(uint64(at.Term)), Index: new(uint64(at.Index)), Commit: new(uint64(last.Index)),
		})
		if err != nil {
			return none, err
		}
		at = last
	}
	return at, nil
}

// entriesAfter returns those that follow an entry, which must be among them or just before them.
func entriesAfter(at fleet.Position, given api.Archived) (entries []*raftpb.Entry, _ error) {
	previous := given.After
	for _, raw := range given.Entries {
		e := new(raftpb.Entry)
		if err := proto.Unmarshal(raw, e); err != nil {
			return nil, fleet.Refuse(fleet.Invalid, "the entry after %s can't be read: %v", previous, err)
		}
		this := position(e.GetTerm(), e.GetIndex())
		if this.Index > at.Index {
			if previous != at || this.Index != at.Index+1 || this.Term < at.Term {
				return nil, fleet.Refuse(fleet.Diverged, "the archive goes from %s to %s, and the member has %s", previous, this, at)
			}
			entries, at = append(entries, e), this
		}
		previous = this
	}
	return entries, nil
}

// takeCommitted has a joiner save and apply entries or a snapshot that end at a committed entry. The message is from no
// member, so Raft's answer reaches nobody, and its term is none that the leader lacks.
func (n *node) takeCommitted(ctx context.Context, last fleet.Position, m *raftpb.Message) error {
	g := n.identity().Generation()
	if last.Term.Generation() > g {
		return fleet.Refuse(fleet.Mismatch, "entry %s is of a later generation than %d", last, g)
	}
	m.Term = new(max(raftStatus().GetTerm(), uint64(last.Term)))
	if err := n.inject(g, m); err != nil {
		return err
	}
	if err := n.port.ForgetLeader(ctx); err != nil {
		return err
	}
	if fleet.Index(raftStatus().GetCommit()) < last.Index {
		return fleet.Refuse(fleet.Mismatch, "Raft did not take entry %s", last)
	}
	if _, err := awaitSaved(ctx, uint64(last.Index)); err != nil { // etcd may apply an entry before it has written it
		return err
	}
	return n.awaitApplied(ctx, last.Index)
}

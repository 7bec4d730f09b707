package member

import (
	"context"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
)

// startingVolume takes a mirror's saves, between etcd's boot and its start.
type startingVolume struct {
	m   *member
	log *mirroredLog
}

func (v startingVolume) Fetch(ctx context.Context, address string, ref mirror.Ref, after, last fleet.Position) (io.ReadCloser, error) {
	return api.ReadOwnMirror.Open(ctx, v.m.keepers, address, api.OwnMirrorRequest{Ref: ref, After: after, Last: last})
}

func (startingVolume) Changes(save mirror.Save) ([]fleet.LoggedChange, error) {
	parsed, err := saveOf(entriesOf(save))
	return parsed.Changes, err
}

func (v startingVolume) Keep(save mirror.Save) error {
	l, entries := v.log, entriesOf(save)
	hard := &raftpb.HardState{Term: new(uint64(save.Hard.Term)), Vote: new(uint64(save.Hard.Vote)), Commit: new(uint64(save.Hard.Commit))}
	if err := l.Storage.Save(hard, entries); err != nil {
		return err
	}
	if err := l.memory.Append(entries); err != nil {
		return err
	}
	if err := l.memory.SetHardState(hard); err != nil {
		return err
	}
	l.mu.Lock()
	l.hard, l.term, l.last = save.Hard, save.Hard.Term, save.Last()
	l.mu.Unlock()
	l.note.Raise(fleet.PromiseOf(save.Hard.Term, save.Hard.Vote, save.Last()))
	return nil
}

func entriesOf(save mirror.Save) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(save.Entries))
	for i, e := range save.Entries {
		entries[i] = &raftpb.Entry{Term: new(uint64(e.Term)), Index: new(uint64(save.After.Index) + uint64(i) + 1), Type: raftpb.EntryType(e.Kind).Enum(), Data: e.Data}
	}
	return entries
}

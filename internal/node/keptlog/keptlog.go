// Package keptlog has the entries that a member keeps so that others can catch up without a copy of its database.
// etcd would hold them all in memory. Only the newest stay there, and the rest are read back from the log's files.
package keptlog

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

const (
	// RecentBytes of applied entries stay in memory, which covers a follower that is a little behind.
	RecentBytes = 512 << 10
	// entryBytes is what an entry takes in memory besides its data.
	entryBytes = 128
)

// Log is a raft.Storage. etcd goes on appending to the memory beneath it, compacting it and replacing it with snapshots.
type Log struct {
	*raft.MemoryStorage
	dataDir string

	mu sync.Mutex
	// shed are the entries that Shed took from memory. They count only while the memory begins where they end.
	shed fleet.Log
	// forgotten is the last entry that the files may lack, and applied the last that Shed was given.
	forgotten, applied fleet.Index
	// most is how many entries it offers.
	most uint64
	// held, if set, is an entry after which all are offered, whatever the limits.
	held *fleet.Index
}

// New returns a log that offers up to so many entries.
func New(memory *raft.MemoryStorage, dataDir string, most uint64) *Log {
	return &Log{MemoryStorage: memory, dataDir: dataDir, most: most}
}

// onDisk returns the entries that are only in the files. It needs the lock.
func (l *Log) onDisk() fleet.Log {
	first, _ := l.MemoryStorage.FirstIndex() // never fails
	if base := fleet.Index(first - 1); l.shed.Last.Index != base {
		return fleet.LogAt(fleet.Position{Index: base})
	}
	return l.shed
}

// FirstIndex is the first entry that it offers.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(l.offeredAfter()) + 1, nil
}

// offeredAfter needs the lock.
func (l *Log) offeredAfter() fleet.Index {
	older := l.onDisk()
	last, _ := l.LastIndex() // never fails
	return min(max(older.Base.Index, l.orHeld(fleet.Index(last-min(last, l.most)))), older.Last.Index)
}

// orHeld returns the entry that is held, if that is the earlier one. It needs the lock.
func (l *Log) orHeld(index fleet.Index) fleet.Index {
	if l.held != nil {
		return min(index, *l.held)
	}
	return index
}

// Hold keeps on offer all entries that are now in memory, and all later ones, though they are shed. That lasts until it is told not to.
func (l *Log) Hold(on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !on {
		l.held = nil
	} else if l.held == nil {
		l.held = new(l.onDisk().Last.Index)
	}
}

// Term reads no file.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	older := l.onDisk()
	if at, found := older.At(fleet.Index(index)); found && at.Index < older.Last.Index {
		return uint64(at.Term), nil
	}
	return l.MemoryStorage.Term(index)
}

// Entries returns those from first up to but not including end: at least one, and then as many as fit in the bytes.
// If the files can't be read, all that is only there counts as compacted, and whoever needs it gets a copy instead.
func (l *Log) Entries(first, end, room uint64) ([]*raftpb.Entry, error) {
	l.mu.Lock()
	older := l.onDisk()
	if fleet.Index(first) <= older.Base.Index || fleet.Index(first) > older.Last.Index {
		defer l.mu.Unlock()
		// Raft keeps its last batch until the next write. A part of the memory's own list would keep all of that list, and so all that is shed.
		entries, err := l.MemoryStorage.Entries(first, end, room)
		return slices.Clone(entries), err
	}
	var recent []*raftpb.Entry
	var err error
	if inMemory := uint64(older.Last.Index) + 1; end > inMemory {
		recent, err = l.MemoryStorage.Entries(inMemory, end, room)
	}
	l.mu.Unlock()
	if err != nil {
		return nil, err
	}

	all := batch{room: room}
	err = walfile.Locate(l.dataDir).Entries(older.After(fleet.Index(first-1)).Through(fleet.Index(end-1)), func(e walfile.Entry, _ []byte) error {
		if !all.add(&raftpb.Entry{Term: new(uint64(e.Term)), Index: new(uint64(e.Index)), Type: e.Kind.Enum(), Data: bytes.Clone(e.Payload)}) {
			return walfile.ErrEnough
		}
		return nil
	})
	if err != nil {
		slog.Warn("earlier entries could not be read back from the log", "err", err)
		l.Forget(older.Last.Index)
		return nil, raft.ErrCompacted
	}
	for _, e := range recent {
		all.add(e)
	}
	return all.entries, nil
}

// batch takes entries until one does not fit.
type batch struct {
	entries    []*raftpb.Entry
	size, room uint64
}

func (b *batch) add(e *raftpb.Entry) bool {
	b.size += sizeOf(e)
	if b.size > b.room && len(b.entries) > 0 {
		return false
	}
	b.entries = append(b.entries, e)
	return true
}

func sizeOf(e *raftpb.Entry) uint64 { return uint64(len(e.GetData())) + entryBytes }

// Shed takes from memory all but RecentBytes of the entries up to one that has been saved, committed and applied.
func (l *Log) Shed(applied fleet.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	older := l.onDisk()
	if applied <= max(older.Last.Index, l.applied) {
		return
	}
	l.applied = applied
	term, err1 := l.MemoryStorage.Term(uint64(older.Last.Index))
	entries, err2 := l.MemoryStorage.Entries(uint64(older.Last.Index)+1, uint64(applied)+1, math.MaxUint64)
	if err1 != nil || err2 != nil {
		return // etcd has just compacted them
	}
	if older.Base.Index == older.Last.Index {
		older = fleet.LogAt(fleet.Position{Term: fleet.Term(term), Index: older.Last.Index})
	}
	var size uint64
	for i, e := range slices.Backward(entries) {
		size += sizeOf(e)
		if size > RecentBytes {
			break
		}
		entries = entries[:i]
	}
	for _, e := range entries {
		older = older.Append(fleet.Term(e.GetTerm()))
	}
	l.shed = older.After(l.forgotten)
	_ = l.Compact(uint64(older.Last.Index)) // fails only if that has been done
}

// Limit gives up the entries that are not in the newest files, and offers up to so many of the rest.
// It returns how many of the newest files it then needs.
func (l *Log) Limit(entries uint64, files uint) (needed uint, _ error) {
	names, err := walfile.Locate(l.dataDir).Segments()
	if err != nil || len(names) == 0 {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held != nil {
		files = max(files, uint(len(walfile.From(names, *l.held+1))))
	}
	names = names[len(names)-min(len(names), int(files)):]
	l.forget(max(names[0].First, 1) - 1)
	l.shed = l.shed.After(l.offeredAfter()) // what it has stopped offering never comes back
	l.most = entries
	if older := l.onDisk(); older.Base != older.Last {
		needed = uint(len(walfile.From(names, older.Base.Index+1)))
	}
	return needed, nil
}

// Forget is for entries that the files are about to lose.
func (l *Log) Forget(through fleet.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(through)
}

func (l *Log) forget(through fleet.Index) {
	l.shed, l.forgotten = l.shed.After(through), max(l.forgotten, through)
}

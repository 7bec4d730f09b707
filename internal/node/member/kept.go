package member

import (
	"go.etcd.io/raft/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/walfile"
)

// The log that is kept for others may take one keptPart of the database's size, if that is more than KeptLogFiles.
const keptPart = 8

// shedEntries leaves to the log's files the entries that had been applied a chore ago, and returns how far that is now.
func (m *member) shedEntries(earlier fleet.Index) fleet.Index {
	// The receiver of a snapshot needs all entries that follow it. The files keep those if there is room, and otherwise the memory does.
	memory, sends := m.log.Load().memory, etcdhooks.SendsSnapshot(m.node.EtcdServer)
	inFiles := !sends || m.spareBytes() > amplyFree
	memory.Hold(sends && inFiles)
	// Raft panics if it has lost an entry with the files before etcd has made its first mark, which takes 100 entries.
	if mark, err := memory.Snapshot(); err == nil && !raft.IsEmptySnap(mark) && inFiles {
		memory.Shed(earlier)
	}
	applied := fleet.Index(m.node.AppliedIndex())
	if applied == earlier {
		return applied
	}
	return min(applied, fleet.Index(raftStatus().Applied)) // etcd may apply an entry before it has saved it
}

// limitKeptLog fits the entries that are kept to the database as it grows, and returns how many log files must stay.
func (m *member) limitKeptLog() (files uint, _ error) {
	size := m.node.Backend().Size()
	entries := max(m.node.kept.Load(), uint64(keptEntries(size)))
	m.node.kept.Store(entries)
	files = KeptLogFiles(size)
	if part := size / keptPart; m.spareBytes() > max(amplyFree, part) {
		files = max(files, uint(part/walfile.SegmentBytes))
	}
	needed, err := m.log.Load().memory.Limit(entries, files)
	return max(needed, KeptLogFiles(size)), err
}

// skipOldLog keeps etcd's boot from reading the log that is kept for others, if that is most of the log.
func skipOldLog(dir walfile.Dir) (undo func()) {
	names, _ := dir.Segments() // etcd meets the same error
	if needed := len(walfile.From(names, dir.LastMark())); len(names) > 2*needed {
		return etcdhooks.SkipOldLog(dir.WAL(), len(names)-needed)
	}
	return func() {}
}

package sums

import "requorum/internal/core/fleet"

// Change numbers a table's marks from 1. It means nothing to another table.
type Change uint64

// Matched is the last state of a copy that another has been seen to have too.
type Matched struct {
	Change   Change
	Revision fleet.Revision
}

// Matched is zero for a table that has just been opened, or received.
func (t *Table) Matched() Matched {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.matched
}

// LastChange covers all that has been read so far, and comes with its entry. It may have no mark yet, since
// etcd gives watchers a write's events before that write ends.
func (b *Backend) LastChange() (Change, fleet.Index) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	change, last := b.forgotten+Change(len(b.marks)), b.marks[len(b.marks)-1]
	if last.History != b.digest.History {
		return change + 1, fleet.Index(b.applying())
	}
	return change, last.Index
}

// Match takes another copy's mark, and reports whether this one had the same at that entry. Copies that were adopted at
// different entries have no history in common, so they match only by their keys, which may be nil otherwise.
func (t *Table) Match(theirs Mark, keys *KeySum) bool {
	sameKeys := false
	if keys != nil {
		own := t.KeysThrough(theirs.Revision)
		sameKeys = own != nil && *own == *keys
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	ours, ok := t.markAt(theirs.Index)
	if !ok || ours.Differs(theirs) || ours != theirs && !sameKeys {
		return false
	}
	if change := t.forgotten + Change(t.marks.through(theirs.Index)); change > t.matched.Change {
		t.matched = Matched{change, ours.Revision}
	}
	return true
}

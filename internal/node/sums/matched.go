package sums

import "requorum/internal/core/fleet"

// Change is a point in a table's life. It means nothing to another table.
type Change struct {
	// mark numbers the table's marks from 1.
	mark int
	// attempt is the last entry that could have written. A copy that wrongly skips a write makes no mark for it.
	attempt fleet.Index
}

// Covers reports whether c is no earlier than other.
func (c Change) Covers(other Change) bool { return c.mark >= other.mark && c.attempt >= other.attempt }

// Matched is the last state of a copy that another has been seen to have too.
type Matched struct {
	Change
	// Revision is zero while a later entry that could change who may read it has no match.
	Revision fleet.Revision
}

// Matched is zero for a table that has just been opened, or received.
func (t *Table) Matched() Matched {
	t.mu.RLock()
	defer t.mu.RUnlock()
	matched := t.matched
	if matched.attempt < t.rightsAttempt {
		matched.Revision = 0
	}
	return matched
}

// Attempt counts an entry as a change, whether or not it turns out to change this copy.
func (t *Table) Attempt(entry fleet.Index, onRights bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.attempt = entry
	if onRights {
		t.rightsAttempt = entry
	}
}

// LastChange covers all that has been read so far, and comes with its entry. It may have no mark yet, since
// etcd gives watchers a write's events before that write ends.
func (b *Backend) LastChange() (Change, fleet.Index) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	change, last := Change{b.forgotten + len(b.marks), b.attempt}, b.marks[len(b.marks)-1]
	if last.History != b.digest.History {
		change.mark++
		last.Index = fleet.Index(b.applying())
	}
	return change, max(last.Index, b.attempt)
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
	if mark := t.forgotten + t.marks.through(theirs.Index); mark > t.matched.mark {
		t.matched.mark, t.matched.Revision = mark, ours.Revision
	}
	t.matched.attempt = max(t.matched.attempt, min(t.attempt, theirs.Index))
	return true
}

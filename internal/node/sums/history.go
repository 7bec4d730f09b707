package sums

import (
	"slices"
	"sort"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// These are kept here, and compared by the operator too.
type (
	Mark    = rows.Mark
	History = rows.History
)

// keptMarks is how many changes back a copy can compare. A mark from the leader is one round trip old.
const keptMarks = 4096

// marks has one for each recent entry that changed anything, oldest first.
type marks []Mark

// through counts those up to an entry.
func (m marks) through(index fleet.Index) int {
	return sort.Search(len(m), func(i int) bool { return m[i].Index > index })
}

var replicated = []backend.Bucket{schema.Auth, schema.AuthUsers, schema.AuthRoles}

// mark notes the table's state as that of an entry.
func (t *Table) mark(at fleet.Index) {
	t.noteAccounts()
	m := Mark{Index: at, Revision: t.digest.Revision, History: t.digest.History, State: mix(mix(uint64(t.digest.Revision)) + uint64(t.compacted) + t.leases)}
	for _, bucket := range replicated {
		m.State = mix(m.State + t.digest.Buckets[string(bucket.Name())].Sum)
	}
	if n := len(t.marks); n > 0 && t.marks[n-1].State == m.State && t.marks[n-1].History == m.History {
		return
	} else if n == keptMarks+keptMarks/4 {
		t.marks, t.forgotten = slices.Delete(t.marks, 0, n-keptMarks), t.forgotten+n-keptMarks
	}
	t.marks = append(t.marks, m)
}

// MarkAt returns the mark of an entry that has been applied, unless that was too long ago.
func (t *Table) MarkAt(index fleet.Index) (Mark, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.markAt(index)
}

func (t *Table) markAt(index fleet.Index) (Mark, bool) {
	later := t.marks.through(index)
	if later == 0 {
		return Mark{}, false
	}
	m := t.marks[later-1]
	m.Index = index
	return m, true
}

// KeySum stands for the key rows up to some revision that a compaction has left.
type KeySum struct {
	Compacted fleet.Revision `json:"compacted"`
	Sum       uint64         `json:"sum"`
}

// KeysThrough sums the rows up to a revision that has been applied. It is nil while a compaction is deleting
// some. Unlike History, it shows what a database had wrong before it was adopted.
func (t *Table) KeysThrough(revision fleet.Revision) *KeySum {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.digest.Swept != t.compacted || revision < t.compacted {
		return nil
	}
	sum := t.digest.Buckets[keyName]
	for r := range t.keys.from(keyRow{revision: revision + 1}) {
		sum.remove(r.checksum)
	}
	// Stock etcd deletes some of a compaction's own revision, which our store keeps.
	for r := range t.keys.from(keyRow{revision: t.compacted}) {
		if r.revision > t.compacted {
			break
		}
		sum.remove(r.checksum)
	}
	return &KeySum{t.compacted, sum.Sum}
}

// Comparable is false if either is nil, or they follow different compactions.
func (k *KeySum) Comparable(other *KeySum) bool {
	return k != nil && other != nil && k.Compacted == other.Compacted
}

// Differs is false unless they are comparable.
func (k *KeySum) Differs(other *KeySum) bool { return k.Comparable(other) && k.Sum != other.Sum }

// Verdict is the result of a comparison.
type Verdict int

const (
	// Unknown says that there were not two marks of one entry.
	Unknown Verdict = iota
	Same
	Different
)

// Compare judges the leader's mark of an entry that this copy has applied too. Copies that were adopted
// at different entries have no history in common, so this one then goes on from the leader's.
func (b *Backend) Compare(theirs Mark) Verdict {
	verdict, rebased := b.compare(theirs)
	if rebased {
		b.ForceCommit() // or a restart would forgive whatever differs until then
	}
	return verdict
}

func (t *Table) compare(theirs Mark) (_ Verdict, rebased bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ours, ok := t.markAt(theirs.Index)
	switch {
	case !ok:
		return Unknown, false
	case ours == theirs:
		return Same, false
	case ours.Differs(theirs):
		return Different, false
	}
	rebase := func(h *History) {
		h.Since, h.Sum = theirs.History.Since, h.Sum-ours.History.Sum+theirs.History.Sum
	}
	rebase(&t.digest.History)
	for i := range t.marks {
		rebase(&t.marks[i].History)
	}
	return Same, true
}

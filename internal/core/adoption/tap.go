package adoption

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Entry is one of the old cluster's log.
type Entry struct {
	fleet.Position
	// Data is a request, or empty.
	Data []byte
	// Unsettles is set if it may change the members or the users, neither of which can be read behind the fence.
	Unsettles bool
}

// Append is a leader's message. A heartbeat has no After.
type Append struct {
	Term    fleet.Term
	After   *fleet.Position
	Entries []Entry
	Commit  fleet.Index
	// Snapshot is set if the leader no longer has the entries up to After.
	Snapshot bool
}

// End is the last index that the message speaks of.
func (a Append) End() fleet.Index {
	if a.After == nil {
		return 0
	}
	return a.After.Index + fleet.Index(len(a.Entries))
}

// Answer is what a seat tells the leader. The zero value is silence.
type Answer struct {
	Accepts, Rejects bool
	// Hint is where the leader should try next, after a rejection.
	Hint fleet.Index
}

// Tap is the part of the old cluster's log that an attempt's seats have been sent, and the copy may still lack.
// It is in memory only. It never holds the old cluster up: where it can't go on, it leaves a gap.
type Tap struct {
	term fleet.Term
	// base is the entry before the first that it has. It is zero until it has begun.
	base              fleet.Position
	entries           []Entry
	bytes             int
	commit, unsettled fleet.Index
	sealed            bool
	// matched is how far the leader of term has shown its log to be the same. Its own count is no proof, since a later attempt may answer for this seat too.
	matched fleet.Index
}

// TapAfter returns a tap that asks for the entries after a committed one. The zero tap begins wherever the leader is.
func TapAfter(p fleet.Position) Tap { return Tap{term: p.Term, base: p, commit: p.Index} }

func (t *Tap) last() fleet.Position { return t.at(t.base.Index + fleet.Index(len(t.entries))) }

func (t *Tap) at(i fleet.Index) fleet.Position {
	if i == t.base.Index {
		return t.base
	}
	return t.entries[i-t.base.Index-1].Position
}

// Step is Raft's rule for a follower.
func (t *Tap) Step(a Append) Answer {
	if t.sealed || a.Term < t.term {
		return Answer{}
	}
	if a.Term > t.term {
		t.term, t.matched = a.Term, 0
	}
	if a.After == nil {
		t.commit = max(t.commit, min(a.Commit, t.matched, t.last().Index))
		return Answer{Accepts: true}
	}
	switch after, last := *a.After, t.last(); {
	case after.Index <= t.commit && t.base != (fleet.Position{}):
	case after.Index >= t.base.Index && after.Index <= last.Index && t.at(after.Index) == after:
	case t.base == (fleet.Position{}), after.Index <= t.base.Index, a.Snapshot:
		t.base, t.entries, t.bytes, t.unsettled = after, nil, 0, max(t.unsettled, after.Index)
	default:
		return Answer{Rejects: true, Hint: min(after.Index-1, last.Index)}
	}
	if a.After.Index < t.base.Index && t.commit < t.base.Index { // it began at an entry that may not last
		t.base, t.entries, t.bytes = *a.After, nil, 0
	}
	for _, e := range a.Entries {
		t.add(e)
	}
	t.commit, t.matched = max(t.commit, min(a.Commit, a.End())), max(t.matched, a.End())
	return Answer{Accepts: true}
}

func (t *Tap) add(e Entry) {
	if e.Index <= t.last().Index && (e.Index <= t.commit || t.at(e.Index) == e.Position) {
		return
	}
	kept := int(e.Index - t.base.Index - 1)
	t.bytes += size(e) - size(t.entries[kept:]...)
	t.entries = append(t.entries[:kept], e)
	if e.Unsettles {
		t.unsettled = max(t.unsettled, e.Index)
	}
}

func size(entries ...Entry) (bytes int) {
	const overhead = 64
	for _, e := range entries {
		bytes += overhead + len(e.Data)
	}
	return bytes
}

// Commit is the last entry that is known to be committed.
func (t *Tap) Commit() fleet.Index { return t.commit }

// Lacks reports whether there is a gap between an entry and the first that the tap has.
func (t *Tap) Lacks(after fleet.Index) bool { return after < t.base.Index }

// Committed returns about so many bytes of the committed entries after one.
func (t *Tap) Committed(after fleet.Index, bytes int) []Entry {
	end := min(t.commit, t.last().Index)
	if t.Lacks(after) || after >= end {
		return nil
	}
	rest, n := t.entries[after-t.base.Index:end-t.base.Index], 0
	for ; n < len(rest) && bytes > 0; n++ {
		bytes -= size(rest[n])
	}
	return slices.Clone(rest[:n])
}

// Trim forgets the committed entries up to one, and any later ones that don't fit in so many bytes.
func (t *Tap) Trim(through fleet.Index, bytes int) {
	for len(t.entries) > 0 && t.base.Index < t.commit && (t.base.Index < through || t.bytes > bytes) {
		t.base, t.bytes = t.entries[0].Position, t.bytes-size(t.entries[0])
		t.entries[0] = Entry{}
		t.entries = t.entries[1:]
	}
}

// Seal silences the seats, and says where the log ends.
func (t *Tap) Seal() Seal {
	t.sealed = true
	return Seal{Last: t.last(), Unsettled: t.unsettled}
}

// Sealed reports whether the seats must be silent.
func (t *Tap) Sealed() bool { return t.sealed }

// Unseal lets the old cluster go on.
func (t *Tap) Unseal() { t.sealed = false }

// Learn takes a real member's word that it has applied an entry. While every quorum needs a seat, the tap has that entry.
func (t *Tap) Learn(applied fleet.Index) { t.commit = max(t.commit, min(applied, t.last().Index)) }

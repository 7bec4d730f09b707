package fleet

import (
	"cmp"
	"fmt"
)

// Position names one log entry. No two histories share a term, so it names the whole prefix too.
type Position struct {
	Term  Term  `json:"term"`
	Index Index `json:"index"`
}

// Compare orders positions as Raft's elections do: by term, then by index.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// String prints the index and then the term, as generation.term.
func (p Position) String() string {
	return fmt.Sprintf("%d@%d.%d", p.Index, p.Term.Generation(), uint32(p.Term))
}

// Log is the shape of a Raft log, without its payloads.
type Log struct {
	// Base is the newest entry that survives only in the database. It is committed.
	Base Position `json:"base"`
	// Runs has the first entry after Base, and the first of each later term.
	Runs []Position `json:"runs,omitempty"`
	// Last is the last entry, or Base if there is none.
	Last Position `json:"last"`
}

// At returns the entry at an index from Base to Last.
func (l Log) At(i Index) (Position, bool) {
	if i < l.Base.Index || i > l.Last.Index {
		return Position{}, false
	}
	term := l.Base.Term
	for _, run := range l.Runs {
		if run.Index <= i {
			term = run.Term
		}
	}
	return Position{term, i}, true
}

// Holds reports whether the log has the entry. Below Base only the order of terms can be checked,
// which is exact for a committed entry of the same history.
func (l Log) Holds(p Position) bool {
	if p.Index < l.Base.Index {
		return p.Term <= l.Base.Term
	}
	at, ok := l.At(p.Index)
	return ok && at == p
}

// Shows is Holds for an entry whose history is known to be the log's only up to shared. Beyond that,
// one below Base can't be told from the log's own.
func (l Log) Shows(p Position, shared Index) bool {
	return l.Holds(p) && (p.Index <= shared || p.Index >= l.Base.Index)
}

// Floor is the least that a member's volume must hold: what it was once seen to hold durably.
type Floor struct {
	Starts Starts `json:"starts"`
	// Commit is the highest committed entry in its synced log.
	Commit Position `json:"commit"`
	// Revision had been reached by the time Commit was applied.
	Revision Revision `json:"revision"`
}

// Merge returns the higher of two floors of one member.
func (f Floor) Merge(g Floor) Floor {
	if g.Commit.Index > f.Commit.Index {
		f.Commit = g.Commit
	}
	f.Starts, f.Revision = max(f.Starts, g.Starts), max(f.Revision, g.Revision)
	return f
}

// Floors are the floors of one cluster's members.
type Floors map[FloorKey]Floor

// Merge raises f to the other floors.
func (f Floors) Merge(other Floors) {
	for id, floor := range other {
		f[id] = f[id].Merge(floor)
	}
}

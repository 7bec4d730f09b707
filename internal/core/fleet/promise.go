package fleet

import (
	"cmp"
	"fmt"
)

// Promise is all that a member's peers may rely on it for: its term, its vote, and the entries of that term.
// A log's last entry can fall when a new leader replaces its tail, but a promise never does.
type Promise struct {
	Term Term `json:"term"`
	// Index is its last entry, if that is of Term. An earlier term's entries commit only through one that is.
	Index Index `json:"index,omitempty"`
	// Voted matters only until Index is set, since the term has a leader by then.
	Voted bool `json:"voted,omitempty"`
}

// PromiseOf is the promise of a log with that hard state and last entry.
func PromiseOf(term Term, vote MemberID, last Position) Promise {
	if last.Term >= term {
		return Promise{Term: last.Term, Index: last.Index}
	}
	return Promise{Term: term, Voted: vote != 0}
}

// Keeps reports whether p is the earlier promise, or one that can follow it.
func (p Promise) Keeps(earlier Promise) bool {
	order := cmp.Or(cmp.Compare(p.Term, earlier.Term), cmp.Compare(p.Index, earlier.Index))
	return order > 0 || order == 0 && (p.Voted || !earlier.Voted)
}

func (p Promise) String() string {
	if p.Index != 0 {
		return fmt.Sprintf("entry %v", Position{p.Term, p.Index})
	}
	term := fmt.Sprintf("term %d.%d", p.Term.Generation(), uint32(p.Term))
	if p.Voted {
		return "a vote in " + term
	}
	return term
}

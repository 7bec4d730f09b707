package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// register is one key, and how many reads have seen its present content.
type register struct {
	cell  Cell
	reads int
}

// model is a register for one key's requests. Revisions give the order of the writes, and each read
// names its write, so any linearization takes the writes in that order, each after all the reads of
// the one before. Saying so leaves the search no wrong turn to take. Without that, the requests that
// a recovery releases all at once keep it busy for minutes.
func model(ops []Op, overridden bool) porcupine.Model {
	writes := slices.DeleteFunc(slices.Clone(ops), func(o Op) bool { return !o.Wrote })
	slices.SortFunc(writes, func(a, b Op) int { return cmp.Compare(a.Revision, b.Revision) })
	// After an override the key begins as whatever was kept, which checkKept and checkReads judge.
	var initial Cell
	if overridden && len(writes) > 0 && writes[0].Kind == Swap {
		initial.Revision = writes[0].Expect
	}
	reads := map[Cell]int{}
	for _, o := range ops {
		if o.Wrote {
			continue
		}
		reads[o.Saw]++
		if overridden && (len(writes) == 0 || o.Saw.Revision < writes[0].Revision) {
			initial = o.Saw
		}
	}
	follows, last := map[Token]Cell{}, initial
	for _, w := range writes {
		follows[w.Token], last = last, Cell{w.Token, w.Revision}
	}
	return porcupine.Model{
		Init: func() any { return register{cell: initial} },
		Step: func(state, input, _ any) (bool, any) {
			r, o := state.(register), input.(Op)
			if !o.Wrote {
				return r.cell == o.Saw && !refusedWrongly(o), register{r.cell, r.reads + 1}
			}
			inTurn := r.cell == follows[o.Token] && r.reads == reads[r.cell]
			return inTurn && o.Revision > r.cell.Revision && (o.Kind != Swap || o.Expect == r.cell.Revision), register{cell: Cell{o.Token, o.Revision}}
		},
	}
}

func refusedWrongly(o Op) bool { return o.Kind == Swap && !o.Wrote && o.Saw.Revision == o.Expect }

// thin keeps, of the reads that saw one write, the first to end and the last to begin. The key held
// that content between the two, so the others fit wherever those do.
func thin(ops []Op) (kept []Op) {
	first, last := map[Cell]int{}, map[Cell]int{}
	for i, o := range ops {
		if o.Wrote {
			continue
		}
		if j, ok := first[o.Saw]; !ok || o.End < ops[j].End {
			first[o.Saw] = i
		}
		if j, ok := last[o.Saw]; !ok || o.Start > ops[j].Start {
			last[o.Saw] = i
		}
	}
	for i, o := range ops {
		if o.Wrote || refusedWrongly(o) || first[o.Saw] == i || last[o.Saw] == i {
			kept = append(kept, o)
		}
	}
	return kept
}

func operations(ops []Op) []porcupine.Operation {
	all := make([]porcupine.Operation, len(ops))
	for i, o := range ops {
		all[i] = porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)}
	}
	return all
}

// sighting is the first that any client saw of a write whose own reply never came.
type sighting struct {
	Cell
	era Era
	by  time.Duration
}

func sightings(h *History) map[Token]sighting {
	seen := map[Token]sighting{}
	for _, o := range h.Ops {
		if s, ok := seen[o.Saw.Token]; o.Answered && o.Saw.Token != 0 && (!ok || o.End < s.by) {
			seen[o.Saw.Token] = sighting{o.Saw, o.Era, o.End}
		}
	}
	if h.Final == nil {
		return seen
	}
	for _, e := range h.Final.Log {
		if _, ok := seen[e.Token]; !ok {
			seen[e.Token] = sighting{e.Cell, e.Era, math.MaxInt64}
		}
	}
	return seen
}

// checkLinearizable searches for a linearization of each key in each timeline. An outage leaves
// thousands of writes with no reply, and each would double the search. Values are unique, so one
// that nothing ever saw can be ordered last and left out, and one that was seen has a known
// revision and took effect before that sighting.
func checkLinearizable(h *History, patience time.Duration, v *Verdict) {
	type part struct {
		timeline int
		key      string
	}
	seen, parts := sightings(h), map[part][]Op{}
	for _, o := range h.Ops {
		if o.Kind == Probe {
			continue // the key's only write: checkKept and checkOrder cover it
		}
		if !o.Answered {
			s, ok := seen[o.Token]
			if !ok || !o.Kind.Writes() {
				continue
			}
			o.Wrote, o.Revision, o.Era, o.End = true, s.Revision, s.era, max(s.by, o.Start)
			if t := h.timeline(s.era); t > 0 && (h.Final == nil || s.Revision <= h.Final.BaseRevision) {
				continue // it may belong to the state that this timeline began with
			}
		}
		// checkOrder judges a serializable read's age, so that it is reported under its own name.
		if o.Kind != SerialRead {
			p := part{h.timeline(o.Era), o.Key}
			parts[p] = append(parts[p], o)
		}
	}
	// Porcupine runs on real time, and so must its limit.
	deadline := time.Now().Add(patience)
	for p, ops := range parts {
		kept, result := thin(ops), porcupine.Unknown
		if left := time.Until(deadline); left > 0 {
			result = porcupine.CheckOperationsTimeout(model(kept, p.timeline > 0), operations(kept), left)
		}
		switch result {
		case porcupine.Illegal:
			v.Add(NotLinearizable, "no order explains the %d requests for %s", len(ops), p.key)
		case porcupine.Unknown:
			v.Add(CheckerTimeout, "%s was not decided within %s", p.key, patience)
		case porcupine.Ok:
		}
	}
}

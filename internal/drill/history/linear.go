package history

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// register is one key. After an override it starts unknown, and is whatever is seen first.
type register struct {
	cell  Cell
	known bool
}

func step(state, input, _ any) (bool, any) {
	r, o := state.(register), input.(Op)
	if !o.Wrote {
		agrees := !r.known || r.cell == o.Saw
		return agrees && (o.Kind != Swap || o.Saw.Revision != o.Expect), register{o.Saw, true}
	}
	allowed := !r.known || o.Revision > r.cell.Revision && (o.Kind != Swap || r.cell.Revision == o.Expect)
	return allowed, register{Cell{o.Token, o.Revision}, true}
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
	seen, parts := sightings(h), map[part][]porcupine.Operation{}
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
			parts[p] = append(parts[p], porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)})
		}
	}
	// Porcupine runs on real time, and so must its limit.
	deadline := time.Now().Add(patience)
	for p, ops := range parts {
		model := porcupine.Model{Init: func() any { return register{known: p.timeline == 0} }, Step: step}
		result := porcupine.Unknown
		if left := time.Until(deadline); left > 0 {
			result = porcupine.CheckOperationsTimeout(model, ops, left)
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

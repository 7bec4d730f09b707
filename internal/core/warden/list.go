// Package warden is how a machine comes by a lease, with or without the ledger, and how a fence ends that (rule 11).
// It is pure: agents, operators and the seeded simulation tell it what they hear, and make the calls that it asks for.
//
// A lease is a list, and the time left. The ledger mints one with each read. So does a majority of the wardens, each
// of which answers with the newest list that it has seen. Once a majority can't be formed without a warden that holds
// a fence, every lease that is asked for has that fence in its list.
package warden

import (
	"encoding/json"
	"hash/fnv"
	"maps"
	"math"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Forever is above every generation.
const Forever = fleet.Generation(math.MaxInt32)

// Fence is what a list says of one cluster. The zero value stops nobody.
type Fence struct {
	// Through is the last generation that is given up for good.
	Through fleet.Generation `json:"through,omitempty"`
	// Doubted stops every generation until the record is proved. It can be lifted, so no wait rests on it.
	Doubted bool `json:"doubted,omitempty"`
}

// FenceOf returns what a record puts in the list. A generation that is only closed has no fence: it
// will be replaced with no loss, once a majority is sealed and it can answer nothing.
func FenceOf(c fleet.Cluster) Fence {
	f := Fence{Through: c.FenceThrough, Doubted: c.Hold != nil}
	switch {
	case c.Deleting && !c.Fenced:
		f.Through = Forever
	case c.Override != nil: // from the person's own write. The planner then makes it last
		f.Through = c.NextGeneration() - 1
	case f.Through == 0 && c.History >= evidence.RevisionLeap && c.Generation > 1 && !f.Doubted: // release 2d3517c noted no fence at an override
		f.Through = c.Generation - 1
	}
	return f
}

// Stamp names a list.
type Stamp struct {
	// Number is a revision at which the ledger had it. A higher one is newer, unless the ledger has gone back in time.
	Number int64 `json:"number"`
	// Sum is of its contents.
	Sum uint64 `json:"sum"`
}

// List is all that the ledger says about leases. It is shared, and never changed.
type List struct {
	Stamp
	Set    fleet.WardenSet            `json:"set,omitzero"`
	Fences map[fleet.ClusterUID]Fence `json:"fences,omitempty"`
}

// NewList returns the list of a ledger at a revision, from its settings and its records' fences. It keeps the map.
func NewList(revision int64, settings fleet.Settings, fences map[fleet.ClusterUID]Fence) *List {
	for _, uid := range settings.Unsealed {
		fences[uid] = Fence{Through: Forever}
	}
	return stamped(revision, settings.Wardens.Current, fences)
}

func stamped(number int64, set fleet.WardenSet, fences map[fleet.ClusterUID]Fence) *List {
	l, sum := &List{Set: set, Fences: fences}, fnv.New64a()
	_ = json.NewEncoder(sum).Encode(l) // neither can fail
	l.Stamp = Stamp{number, sum.Sum64()}
	return l
}

// join returns the newer of two lists, with any fence of the other that it lacks. After the ledger has gone
// back in time, the one with the lower number may have the later fence.
func (l *List) join(other *List) *List {
	if other.Number > l.Number {
		l, other = other, l
	}
	more := map[fleet.ClusterUID]Fence{}
	for uid, f := range other.Fences {
		if had := l.Fences[uid]; f.Through > had.Through {
			more[uid] = Fence{Through: f.Through, Doubted: had.Doubted}
		}
	}
	if len(more) == 0 {
		return l
	}
	fences := map[fleet.ClusterUID]Fence{}
	maps.Copy(fences, l.Fences)
	maps.Copy(fences, more)
	return stamped(l.Number, l.Set, fences)
}

// Stops reports whether a lease with this list is of no use to the member.
func (l *List) Stops(id fleet.Identity) bool {
	// A rebuild that could read nothing of a cluster knows only its name, and may have lost the fence of an override.
	if l.Fences[fleet.UnknownUID(id.Volume.Cluster())].Doubted {
		return true
	}
	f := l.Fences[id.UID]
	return f.Doubted || id.Generation() <= f.Through
}

// Unless returns the list, or nil for one who has it already.
func (l *List) Unless(has Stamp) *List {
	if l.Stamp == has {
		return nil
	}
	return l
}

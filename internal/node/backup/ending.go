package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Ending is the last that the store can restore of a cluster, and the last that it shows.
type Ending struct {
	// Chain leads to the last entry that can be restored. It is empty if none can.
	Chain Chain
	// Last and Revision are the highest that any object shows, sound or not.
	Last     fleet.Position
	Revision fleet.Revision
	// History is the revision that the cluster's last history began at, as far as that is known.
	History fleet.Revision
}

// FallsShort reports whether the cluster went on past what can be restored.
func (e Ending) FallsShort() bool { return e.Last.Compare(e.Chain.End()) > 0 }

// Missing says what is missing if it does.
func (e Ending) Missing() string {
	reaches := e.Chain.Reaches().Revision
	if e.History > reaches {
		return fmt.Sprintf("its history began again at revision %d and reached %d at least, but the store lacks the base of that", e.History, e.Revision)
	}
	return fmt.Sprintf("its archive has a gap or a damaged segment after entry %d, revision %d, and it went on to entry %d, revision %d at least", e.Chain.End().Index, reaches, e.Last.Index, e.Revision)
}

func (e *Ending) show(at fleet.Position, revision fleet.Revision) {
	if at.Compare(e.Chain.End()) > 0 {
		e.Last, e.Revision = slices.MaxFunc([]fleet.Position{e.Last, at}, fleet.Position.Compare), max(e.Revision, revision)
	}
}

// Ending reads only what follows the cluster's newest snapshot. began is as for History.
func (s *Store) Ending(ctx context.Context, a Account, began ...*fleet.Backup) (e Ending, _ error) {
	objects, err := s.list(ctx, a.Cluster) // first, so that a snapshot which is stored meanwhile does not seem to be damaged
	if err != nil {
		return e, err
	}
	objects.dropLeftBehind(a.prefix())
	newest, err := s.Newest(ctx, a.Cluster)
	if err != nil {
		return e, err
	}
	from := cmp.Or(newest, new(fleet.Backup)).Applied
	stored, err := s.Beginnings(ctx, a, from.Term.Generation())
	if err != nil {
		return e, err
	}
	sound, damaged, err := s.segments(ctx, a.Cluster, from)
	if err != nil {
		return e, err
	}
	for _, chain := range chains(withBases(nil, slices.Concat(stored, began, []*fleet.Backup{newest})), sound) {
		if chain.End().Compare(e.Chain.End()) >= 0 {
			e.Chain = chain
		}
	}
	e.Last, e.Revision = e.Chain.End(), e.Chain.Reaches().Revision
	for _, g := range slices.Concat(sound, damaged) {
		e.show(g.Last, g.Revision)
	}
	if err := s.showDamaged(ctx, a.Cluster, objects, &e); err != nil {
		return e, err
	}
	if last := a.Last(); last != nil && last.Record.History > 0 {
		if c := last.Record; c.History > e.Revision && len(c.Openings) > 0 {
			e.show(fleet.Position{Term: c.Opened.FirstTerm()}, c.History)
		}
		if last.Record.History <= e.Revision { // or that history never opened
			e.History = last.Record.History
		}
	}
	return e, nil
}

// showDamaged adds the snapshots past the chain's end. One that a dispute withdrew shows nothing.
func (s *Store) showDamaged(ctx context.Context, c Cluster, objects listing, e *Ending) error {
	for key, listed := range objects {
		snapshot, isRecord := strings.CutSuffix(key, ".db"+recordSuffix)
		at := c.appliedIn(key)
		if !isRecord || at.Compare(e.Chain.End()) <= 0 {
			continue
		}
		b := new(record)
		if object := objects[snapshot+".db"]; object != nil {
			read, err := s.readRecord(ctx, object, listed)
			if err != nil {
				return err
			}
			b = cmp.Or(read, b)
		}
		if !slices.ContainsFunc(objects.doubts(c), b.withdrawnBy) {
			e.show(at, b.Revision)
		}
	}
	return nil
}

// RevisionsAfter counts those that the last history is shown to have used after one. It leaves out an override's leap
// if the store does not say where that ended.
func (e Ending) RevisionsAfter(kept fleet.Revision) int64 {
	if lost := e.Revision - max(kept, e.History); lost > 0 && lost <= fleet.Revision(e.Last.Index) {
		return int64(lost)
	}
	return 0
}

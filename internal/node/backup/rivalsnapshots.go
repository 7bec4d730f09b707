package backup

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// A former owner can leave a snapshot too. That has no entries to compare, and the claimer's segments may go on from its
// term and index. But the claimer has compared all that the store had, and has noted where that ended.

// A former owner asks whose the store is before it uploads one, so that was begun before the takeover.
// lateSnapshots allows for its clock, where its mark shows that it is not the claimer.
const lateSnapshots = 5 * time.Minute

// agreement is what NoteSameHistory stores.
type agreement struct {
	// By is the mark of the installation that made the Takeover. End is the store's last entry, which its cluster had.
	By       string         `json:"by"`
	Takeover time.Time      `json:"takeover"`
	End      fleet.Position `json:"end"`
	// AllMarked is set if the claimer could have no agent from before release 0.1, which left no mark on a snapshot.
	AllMarked bool `json:"allMarked,omitzero"`
}

// checkBase refuses a snapshot of the cluster's that a former owner may have stored after a claim.
func (s *Store) checkBase(ctx context.Context, c Cluster, base fleet.Backup) error {
	agreements, err := s.agreements(ctx, c)
	if err != nil {
		return err
	}
	since := lastPassedBy(agreements, base)
	if since.By == "" {
		return nil
	}
	stored, err := s.recordOf(ctx, base)
	if err != nil || !since.mayBeFormerOwners(stored) {
		return err
	}
	return fleet.Refuse(fleet.Diverged, "%s stored %s after %s had claimed the store and compared %s with it, so that snapshot may be of another history. Move it out of the store",
		writerOf(stored.StoredBy), base.Key, writerOf(since.By), c.Name)
}

// lastPassedBy returns the last agreement that a snapshot lies past, or none if the snapshot itself was compared.
func lastPassedBy(agreements []agreement, b fleet.Backup) (since agreement) {
	for _, a := range agreements {
		if a.End == b.Applied {
			return agreement{}
		} else if a.End.Compare(b.Applied) < 0 && a.Takeover.After(since.Takeover) {
			since = a
		}
	}
	return since
}

// mayBeFormerOwners takes a snapshot that lies past the agreement.
func (a agreement) mayBeFormerOwners(b record) bool {
	switch b.StoredBy {
	case a.By:
		return false
	case "":
		return a.AllMarked || !b.At.After(a.Takeover)
	}
	return b.At.Before(a.Takeover.Add(lateSnapshots))
}

// agreements leaves out those of earlier releases, which name no entry.
func (s *Store) agreements(ctx context.Context, c Cluster) (all []agreement, _ error) {
	notes, err := s.objects(ctx, c.keyWith(agreesInfix))
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(notes)) {
		text, err := s.readAll(ctx, key)
		if err != nil {
			return nil, err
		}
		var a agreement
		if json.Unmarshal(text, &a) == nil {
			all = append(all, a)
		}
	}
	return all, nil
}

// checkTerm refuses a snapshot if the archive has its last entry under another term of its generation. That takes no agreement.
func (s *Store) checkTerm(ctx context.Context, c Cluster, base fleet.Backup, all []Segment) error {
	at := base.Applied
	for _, g := range all {
		if g.After.Index >= at.Index || g.Last.Index < at.Index || g.After.Term == at.Term && g.Last.Term == at.Term || g.After.Term.Generation() > at.Term.Generation() {
			continue
		}
		contents, err := s.ReadSegment(ctx, c, g)
		if fleet.ReasonOf(err) == fleet.Damaged { // no chain takes it from now on
			continue
		} else if err != nil {
			return err
		}
		if slices.ContainsFunc(contents.Entries, func(raw []byte) bool {
			e, err := walfile.ParseEntry(raw)
			return err == nil && e.Index == at.Index && e.Term != at.Term && e.Term.Generation() == at.Term.Generation()
		}) {
			return fleet.Refuse(fleet.Diverged, "the store has two histories of %s at entry %d, as when its former owner wrote after a claim: the snapshot %s, and %s, which %s stored. Move the former owner's out of the store",
				c.Name, at.Index, base.Key, g.key(c), writerOf(contents.StoredBy))
		}
	}
	return nil
}

package restate

import (
	"slices"

	"requorum/internal/core/fleet"
)

// The store's word of a deletion may be another site's, if the fleet was copied. So it neither destroys nor hides a
// cluster that still has volumes. That one is blocked until a person deletes or keeps it (rule 16).

// doubtsDeletion reports whether the store's last record is that of a deletion which may not have been carried out here.
func (f Findings) doubtsDeletion(left fleet.RecordCopy, s Stored) bool {
	recorded := left.Record.UID == s.UID
	if s.Copy == nil || s.Copy.Fleet != f.Fleet || !s.Copy.Record.Deleting || recorded && left.Record.Deleting {
		return false
	}
	if recorded { // its volumes would be destroyed, read or not
		return f.countUnread(left.Record) > 0 || slices.ContainsFunc(f.Volumes, func(v Finding) bool { return f.holder(v) == s.UID })
	}
	last := s.Copy.Record
	return slices.ContainsFunc(f.Volumes, func(v Finding) bool {
		leftBehind := last.ConfirmedStopped && last.HasRetired(v.Where.ID)
		servedSince := v.Copy != nil && RebuiltBetween(s.Copy.Version, v.Copy.Version)
		return (f.holder(v) == s.UID || v.isUnread() && v.Where.ID.MadeFor(s.UID)) && (!leftBehind || servedSince)
	})
}

// withDoubtedDeletions returns Stored, with each such record reduced to the word that a deletion was ordered.
func (f Findings) withDoubtedDeletions(left fleet.RecordCopy) []Stored {
	stored := slices.Clone(f.Stored)
	for i, s := range stored {
		if f.doubtsDeletion(left, s) {
			stored[i].Copy, stored[i].Deleting = nil, true
		}
	}
	return stored
}

// orderedDeleted reports whether machines remember an order to delete a cluster, which no rebuilt ledger has kept since.
func (f Findings) orderedDeleted(left fleet.RecordCopy, uid fleet.ClusterUID) bool {
	return slices.ContainsFunc(f.Ordered, func(o fleet.DeletionOrder) bool {
		return o.UID == uid && !RebuiltBetween(o.Version, f.Served(left, uid))
	})
}

// WasDeletedInPart reports whether the store's last record of a cluster is that of a deletion which left some copies.
func (f Findings) WasDeletedInPart(uid fleet.ClusterUID) bool {
	return slices.ContainsFunc(f.Stored, func(s Stored) bool { return s.UID == uid && s.Copy != nil && s.Copy.Record.Partial != nil })
}

package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Fallback returns the snapshot that an override could restore, or nil. That is own, the cluster's newest backup, unless
// its history has since begun again from one of imports, the stored snapshots that it may have been imported or restored from.
func Fallback(c fleet.Cluster, certificates []fleet.Certificate, own *fleet.Backup, imports []fleet.Backup) *fleet.Backup {
	stored := func(named *fleet.Backup) *fleet.Backup {
		if i := slices.IndexFunc(imports, func(b fleet.Backup) bool { return named != nil && b.Key == named.Key }); i >= 0 {
			return new(imports[i])
		}
		return nil
	}
	g, origin := beginning(c, certificates)
	if seed := stored(origin.Backup); seed != nil {
		// Its own term and revision are of a history that was given up, or another cluster's. It counts as
		// what it became: the entry and the revision that its generation began at.
		seed.Applied, seed.Revision = firstEntry(g, *seed), max(seed.Revision, origin.MinRevision)
		if own == nil || own.Applied.Compare(seed.Applied) < 0 {
			return seed
		}
	}
	if seed := stored(c.Spec.Seed); own == nil && seed != nil {
		seed.Applied.Term = 0 // its place in the history is not known, so it must not outrank a volume
		return seed
	}
	return own
}

// Began returns the database that a cluster's history began with, if that was made from one of the stored snapshots, or nil.
// Until the cluster has a later backup, it is the only base for the archive and the mirrors.
func Began(c fleet.Cluster, certificates []fleet.Certificate, stored []fleet.Backup) *fleet.Backup {
	g, origin := beginning(c, certificates)
	i := slices.IndexFunc(stored, func(b fleet.Backup) bool { return origin.Backup != nil && b.Key == origin.Backup.Key })
	opening := slices.IndexFunc(c.Openings, func(o fleet.OpenedAt) bool { return o.Generation == g })
	if i < 0 || opening < 0 {
		return nil
	}
	base := stored[i]
	base.Applied, base.At = firstEntry(g, base), c.Openings[opening].At
	base.Became = (fleet.Beginning{Generation: g, MinRevision: origin.MinRevision, Revoke: origin.Revoke})
	if origin.Kind() == fleet.NewHistory {
		base.Revision = max(base.Revision+1, origin.MinRevision)
	}
	return &base
}

// firstEntry is where the log of a generation begins, if its source is made from a snapshot.
func firstEntry(g fleet.Generation, snapshot fleet.Backup) fleet.Position {
	return fleet.Position{Term: g.FirstTerm(), Index: snapshot.Applied.Index + 1}
}

// beginning follows the history that last opened back to the generation that began it from a snapshot.
// The origin is zero if there is none, or a certificate on the way is lost.
func beginning(c fleet.Cluster, certificates []fleet.Certificate) (fleet.Generation, fleet.Origin) {
	origins := map[fleet.Generation]fleet.Origin{c.Generation: c.Origin}
	for _, certificate := range certificates {
		if certificate.Case.UID == c.UID {
			origins[certificate.Generation] = certificate.Origin
		}
	}
	for g := c.Opened; g != 0; g = min(g-1, origins[g].Log.Last.Term.Generation()) {
		if origins[g].Backup != nil && !origins[g].FromArchive() {
			return g, origins[g]
		}
	}
	return 0, fleet.Origin{}
}

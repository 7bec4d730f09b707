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
		seed.Applied, seed.Revision = fleet.Position{Term: g.FirstTerm(), Index: seed.Applied.Index + 1}, max(seed.Revision, origin.MinRevision)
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
		if origins[g].Backup != nil {
			return g, origins[g]
		}
	}
	return 0, fleet.Origin{}
}

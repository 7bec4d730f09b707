package admin

import (
	"slices"

	"requorum/internal/core/fleet"
)

// withMissedWrites names the clusters that have writes which a recovery missed, and no person has seen.
func withMissedWrites(records []fleet.Cluster) (names []fleet.ClusterName) {
	for _, c := range records {
		if c.HasUnsalvaged() {
			names = append(names, c.Spec.Name)
		}
	}
	slices.Sort(names)
	return names
}

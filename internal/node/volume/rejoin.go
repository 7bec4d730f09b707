package volume

import "requorum/internal/core/fleet"

// RejoinsAs reports whether a running member can go on as a joiner of a later generation. That needs the same etcd
// cluster, which only hot recoveries hand on. So no process outlives an override as a member.
func RejoinsAs(from, to fleet.Identity) bool {
	return to.UID == from.UID && to.Volume == from.Volume && to.Member.Generation() > from.Generation() && to.LineageOf() == from.LineageOf()
}

// Rejoin begins the rewrite that a frozen member makes of its own volume (rule 14). Settle ends it.
func (m Manifest) Rejoin(from, to fleet.Identity) (Manifest, *fleet.Refusal) {
	switch {
	case m.Identity != from || !m.Sealed() || !RejoinsAs(from, to):
		return m, fleet.Refuse(fleet.Mismatch, "volume %s does not hold member %s, frozen before generation %d", from.Volume, from.Member, to.Generation())
	case m.SealedThrough >= to.Generation():
		return m, fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", from.Volume, m.SealedThrough)
	}
	m.Becoming = to
	return m, nil
}

// GoesOnAs reports whether one process can be first one identity and, after any number of hot recoveries, the other.
func GoesOnAs(from, to fleet.Identity) bool { return CarriesTo(from, to) || RejoinsAs(from, to) }

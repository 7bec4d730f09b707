package agent

import (
	"cmp"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/volume"
)

// The agent's decisions. They are pure, so that the simulation can run them. Each takes a manifest
// with no rewrite pending (Manifest.Settle). MayRewrite and MayRun take it with the agent's own seal
// added (Manifest.Seal).

// Owns reports whether the manifest is the named volume's, and so can carry its seal.
func Owns(m volume.Manifest, ref api.VolumeRef) bool {
	id := cmp.Or(m.Identity, m.Becoming)
	return id.UID == ref.UID && id.Volume == ref.Volume
}

// MaySeal returns why the volume may not be sealed through a generation, or nil if it may.
func MaySeal(m volume.Manifest, ref api.VolumeRef, through fleet.Generation) *fleet.Refusal {
	if Owns(m, ref) && m.Identity.Generation() > through {
		return fleet.Refuse(fleet.Mismatch, "volume %s is in generation %d, which is later than %d", ref.Volume, m.Identity.Generation(), through)
	}
	return nil
}

// Contents is what a rewrite must know beyond the manifest.
type Contents struct {
	// HasData is false only if the data directory was read and found empty.
	HasData bool
	// TargetRan is set if the member to be made is known to have run already, here or elsewhere.
	TargetRan bool
}

// MayRewrite decides a rewrite. Done means that the volume is the target already.
func MayRewrite(m volume.Manifest, c Contents, req api.RewriteRequest) (done bool, _ *fleet.Refusal) {
	to, fresh := req.To, fromNothing(req)
	switch {
	case to.UID == "" || to.Generation() == 0:
		return false, fleet.Refuse(fleet.Invalid, "a rewrite needs a cluster and a member of generation 1 or later")
	case req.Kind != fleet.AsSource && req.Kind != fleet.AsWarm && req.Kind != fleet.AsEmpty:
		return false, fleet.Refuse(fleet.Invalid, "there is no rewrite of kind %q", req.Kind)
	case m.Identity == to:
		return true, nil
	case m.Identity != fleet.Identity{} && !Owns(m, refOf(to)):
		return false, foreign(m, refOf(to))
	case m.SealedThrough >= to.Generation():
		return false, fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", to.Volume, m.SealedThrough)
	case m.Identity.Generation() >= to.Generation():
		return false, fleet.Refuse(fleet.Mismatch, "volume %s is in generation %d already, as member %s", to.Volume, m.Identity.Generation(), m.Identity.Member)
	case c.TargetRan:
		return false, fleet.Refuse(fleet.RolledBack, "member %s has run, and volume %s no longer holds it", to.Member, to.Volume)
	case c.HasData && (fresh || req.From == 0):
		return false, fleet.Refuse(fleet.Mismatch, "volume %s holds data, so it is not initialised", to.Volume)
	case !c.HasData && !fresh:
		return false, fleet.Refuse(fleet.Empty, "volume %s has no data to keep", to.Volume)
	case req.From != 0 && req.From != m.Identity.Member:
		return false, fleet.Refuse(fleet.Mismatch, "volume %s holds member %s, not %s", to.Volume, m.Identity.Member, req.From)
	}
	return false, nil
}

// fromNothing reports whether the rewrite uses none of the volume's data.
func fromNothing(req api.RewriteRequest) bool {
	return req.Kind == fleet.AsEmpty || req.Kind == fleet.AsSource && (req.Origin.Backup != nil || req.Origin.Log.Last == fleet.Position{})
}

// Intend returns the manifest to write before the data is rewritten.
func Intend(m volume.Manifest, to fleet.Identity) volume.Manifest {
	m.Becoming = to
	return m.Seal(to.Generation() - 1)
}

// MayRun returns why the permit can't be used, or nil. The disk must pass evidence.Sound as well.
// A restart is decided in the same way, with the counter that the crashed process was started with.
func MayRun(m volume.Manifest, p api.Permit) *fleet.Refusal {
	ref := refOf(p.Identity)
	if Owns(m, ref) && m.SealedThrough >= p.Identity.Generation() {
		// A late permit says nothing against the volume, which may have moved on.
		return fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", ref.Volume, m.SealedThrough)
	}
	if refusal := m.Admits(p.Identity); refusal != nil {
		return refusal
	}
	switch {
	case m.Starts > p.Starts:
		return fleet.Refuse(fleet.Mismatch, "the permit for start %d of volume %s is spent: its counter is at %d", p.Starts+1, ref.Volume, m.Starts)
	case m.Starts < p.Starts:
		return fleet.Refuse(fleet.RolledBack, "volume %s has started %d times, and its counter says %d", ref.Volume, p.Starts, m.Starts)
	}
	return nil
}

func refOf(id fleet.Identity) api.VolumeRef { return api.VolumeRef{UID: id.UID, Volume: id.Volume} }

func foreign(m volume.Manifest, ref api.VolumeRef) *fleet.Refusal {
	id := cmp.Or(m.Identity, m.Becoming)
	return fleet.Refuse(fleet.Foreign, "volume %s of cluster %s holds the data of volume %s of cluster %s", ref.Volume, ref.UID, id.Volume, id.UID)
}

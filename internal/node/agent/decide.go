package agent

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
)

// The agent's decisions. They are pure, so that the simulation can run them. Each takes a manifest
// with no rewrite pending (Manifest.Settle). MayRewrite and MayRun take it with the agent's own seal
// added (Manifest.Seal).

// Owns reports whether the manifest is the named volume's, and so can carry its seal.
func Owns(m volume.Manifest, ref message.VolumeRef) bool {
	id := cmp.Or(m.Identity, m.Becoming)
	return id.UID == ref.UID && id.Volume == ref.Volume
}

// MaySeal returns why the volume may not be sealed through a generation, or nil if it may.
func MaySeal(m volume.Manifest, ref message.VolumeRef, through fleet.Generation) *fleet.Refusal {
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
func MayRewrite(m volume.Manifest, c Contents, req message.RewriteRequest) (done bool, _ *fleet.Refusal) {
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
	case m.Identity.Generation() >= to.Generation() && !Readmits(req, m.Identity):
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

// Readmits reports whether a rewrite gives a member that has left its generation a new ID in the same one. IDs
// only rise, so a late request can't bring back an earlier member.
func Readmits(req message.RewriteRequest, held fleet.Identity) bool {
	return req.Kind == fleet.AsWarm && refOf(held) == refOf(req.To) && held.Generation() == req.To.Generation() && held.Member == req.From && req.From < req.To.Member
}

// fromNothing reports whether the rewrite uses none of the volume's data.
func fromNothing(req message.RewriteRequest) bool {
	return req.Kind == fleet.AsEmpty || req.Kind == fleet.AsSource && (req.Origin.Backup != nil || req.Origin.Log.Last == fleet.Position{})
}

// Intend returns the manifest to write before the data is rewritten.
func Intend(m volume.Manifest, to fleet.Identity) volume.Manifest {
	m.Becoming = to
	return m.Seal(to.Generation() - 1)
}

// MayRun returns why the permit can't be used, or nil. The disk must pass evidence.Sound as well.
// A restart is decided in the same way, with the counter that the crashed process was started with.
func MayRun(m volume.Manifest, p message.Permit) *fleet.Refusal {
	ref := refOf(p.Identity)
	if Owns(m, ref) && m.SealedThrough >= p.Identity.Generation() {
		// A late permit says nothing against the volume, which may have moved on.
		return fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", ref.Volume, m.SealedThrough)
	}
	if Owns(m, ref) && m.Identity.Member > p.Identity.Member && m.Starts > p.Starts {
		return fleet.Refuse(fleet.Mismatch, "volume %s has joined again since, as member %s", ref.Volume, m.Identity.Member)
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

// Started returns the manifest to write before a process starts. It names every mirror that the manifest,
// the agent or the permit does, so that losing any two of those loses none (rule 12).
func Started(m volume.Manifest, p message.Permit, noted fleet.MirrorNotes) volume.Manifest {
	m.Starts, m.Mirrors = m.Starts+1, m.Mirrors.Merge(noted).Merge(p.Mirrors)
	return m
}

// MayResume refuses a member that died while it was being carried. Its manifest names the new generation,
// and its log may still hold the old membership, in which it could ask for votes.
func MayResume(id fleet.Identity, disk fleet.Disk) *fleet.Refusal {
	if id.Carried != 0 && disk.Commit.Term.Generation() < id.Carried {
		return fleet.Refuse(fleet.Mismatch, "member %s ended before it had entered generation %d", id.Member, id.Carried)
	}
	return nil
}

// Running is what the agent knows of a member's process.
type Running struct {
	Identity fleet.Identity
	Booted   bool
	// Doubted is set if its database must be read in full before the volume is answered for.
	Doubted bool
}

// MayFreeze reports whether a seal may leave the process alive (rule 13).
func MayFreeze(p Running, req message.TestifyRequest) bool {
	return req.Freeze && !req.Thorough && p.Booted && !p.Doubted && refOf(p.Identity) == req.VolumeRef && p.Identity.Generation() <= req.Seal
}

// MayCarry returns why the process, which is zero if there is none, may not be asked to enter the
// generation. sealed is the agent's own seal.
func MayCarry(running fleet.Identity, sealed fleet.Generation, req message.CarryRequest) *fleet.Refusal {
	switch to := req.To; {
	case !volume.CarriesTo(req.From, to):
		return fleet.Refuse(fleet.Invalid, "a carry keeps the volume, the member ID and the etcd cluster, and raises the generation")
	case sealed >= to.Generation():
		return fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", to.Volume, sealed)
	case running != req.From && running != to:
		return fleet.Refuse(fleet.Mismatch, "the process that was frozen on volume %s is gone", to.Volume)
	case running == req.From && sealed < req.From.Generation():
		return fleet.Refuse(fleet.Unsealed, "member %s has not been frozen", to.Member)
	}
	return nil
}

// Became returns what a live process is, by its manifest. Only a process that this agent has sealed can
// have been carried, and any other change to its manifest is not its own.
func Became(was fleet.Identity, starts fleet.Starts, m volume.Manifest, sealed fleet.Generation) fleet.Identity {
	if sealed >= was.Generation() && m.Starts == starts && volume.GoesOnAs(was, m.Identity) {
		return m.Identity
	}
	return was
}

// MayGoOn returns why a live process may not go on with this manifest. A seal that the agent has
// recorded too is the process's own freeze, and so is a rewrite that follows it.
func MayGoOn(id fleet.Identity, starts fleet.Starts, m volume.Manifest, sealed fleet.Generation) *fleet.Refusal {
	if m.Sealed() && volume.RejoinsAs(id, m.Becoming) {
		m = m.Settle(0)
	}
	if refusal := m.Admits(id); refusal != nil && (refusal.Reason != fleet.Sealed || sealed < id.Generation()) {
		return refusal
	}
	if m.Starts != starts {
		return fleet.Refuse(fleet.Mismatch, "its start counter went from %d to %d", starts, m.Starts)
	}
	return nil
}

// Missed reports whether a member has yet to hear of an attach or a release.
func Missed(notes fleet.MirrorNotes, has []message.MirrorStatus) bool {
	knows := func(id fleet.MirrorID) bool {
		return slices.ContainsFunc(has, func(s message.MirrorStatus) bool { return s.ID == id })
	}
	return slices.ContainsFunc(notes.Released, knows) || slices.ContainsFunc(notes.Waits, func(l fleet.MirrorLink) bool { return !knows(l.ID) })
}

func refOf(id fleet.Identity) message.VolumeRef {
	return message.VolumeRef{UID: id.UID, Volume: id.Volume}
}

func foreign(m volume.Manifest, ref message.VolumeRef) *fleet.Refusal {
	id := cmp.Or(m.Identity, m.Becoming)
	return fleet.Refuse(fleet.Foreign, "volume %s of cluster %s holds the data of volume %s of cluster %s", ref.Volume, ref.UID, id.Volume, id.UID)
}

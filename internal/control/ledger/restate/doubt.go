package restate

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// copiesToOpen is the fewest volumes that an override opens on (rule 15). It is in the backup store by then, and any other generation seals a majority.
const copiesToOpen = 2

// doubt returns why the findings don't prove which generation is the truth, or nil if they do.
func (r reading) doubt(storeShowsOverrides bool) *fleet.Hold {
	missing := r.countMissing()
	ruledOut := storeShowsOverrides && r.neverSealed()
	b := &fleet.Hold{Cause: fleet.OutOfReach, Missing: r.unread, Need: max(1, missing-copiesToOpen+1)}
	elsewhere := r.unlisted || r.contested
	switch {
	case r.contested:
		b.Cause, b.Missing, b.Need = fleet.Foreign, nil, 0
		b.Why = fmt.Sprintf("this is cluster %s, which has served since a later one of its name was made: %s. Each may have writes that the other lacks. "+
			"An override goes on with this one, and leaves the other's volumes alone. Deleting this one gives the name to the other", r.old.UID, r.old.Namesakes)
	case r.backup != nil && r.backup.Applied.Term.Generation() > r.opened:
		b.Why = fmt.Sprintf("the store has a backup of generation %d, and no volume in reach has that", r.backup.Applied.Term.Generation())
	case r.laterMirror() != nil:
		b.Why = fmt.Sprintf("%s has a mirror of generation %d, and no volume in reach has that", r.laterMirror().Machine, r.laterMirror().Of.Generation())
	case r.mayBeLater(r.sighted.Later):
		b.Why = fmt.Sprintf("a copy has shown that generation %d may have opened, and no volume in reach has that", r.sighted.Later)
	case missing >= copiesToOpen && !ruledOut:
		b.Why = fmt.Sprintf("%d of its volumes are lost or can't be read, and a later generation may have opened on them", missing)
	case r.opened == 0:
		b.Why = "no volume holds its data, and nothing proves that it never took a write"
	case r.history.Source == nil:
		b.Why = fmt.Sprintf("no sound volume holds generation %d", r.opened)
	case !r.holdsFloor(&r.history.Source.Disk):
		holder := map[bool]string{true: "backup", false: "mirror"}[r.backup != nil && r.backup.Applied == r.floor()]
		b.Why = fmt.Sprintf("a %s has entry %v, and no volume in reach does", holder, r.floor())
	case r.mayBeLater(r.archived):
		b.Why = fmt.Sprintf("the archive has entries of generation %d, and no volume in reach has that", r.archived)
	// An override or a deletion may have left every volume as it was.
	case r.storeUnread:
		b.Why = "an override or a deletion may have been forgotten"
	// The missing one may have gone on alone, with mirrors whose keepers' disks have since gone back.
	case missing > 0 && !r.neverSealed():
		b.Why = fmt.Sprintf("one of its volumes is missing, and the others don't show that generation %d opened and was never closed", r.newest)
	// Silent machines count as one volume and never as two, or a dead zone would block every cluster. An
	// override that opened on two of them has said so in the store.
	case r.unlisted && !r.neverSealed():
		b.Why = fmt.Sprintf("a silent machine may have one of its volumes, and the others don't show that generation %d opened and was never closed", r.newest)
	case r.unopened.generation != 0:
		b.Why = fmt.Sprintf("an override began generation %d, and nothing shows that it opened", r.unopened.generation)
	case r.mayHaveLapsed():
		b.Why = fmt.Sprintf("the store was told that an override was opening generation %d, and nothing shows that it did. "+
			"It may have lapsed instead, since copies that it gave up are in reach", r.opened)
	// A recovery from mirrors leaves every volume as it was too.
	case r.forgetful && r.mirrorsMayHaveSpoken():
		b.Why, elsewhere = "the mirrors of a majority are sealed or gone, so a later generation may be on machines that are off", true
	case r.condemned:
		b.Why = "it may have been deleted"
	default:
		return nil
	}
	if len(r.unread) == 0 && !elsewhere {
		b.Cause = fleet.Empty
	}
	if r.condemned && !r.contested {
		b.Cause, b.Need = fleet.Condemned, 0
		b.Why += fmt.Sprintf(". The backup store or machines show an order to delete it, given to the lost ledger or to another copy of this fleet. "+
			"`requorum delete %s --destroy-data` carries that out, and an override keeps the cluster", r.old.Spec.Name)
	}
	if r.storeUnread {
		b.Why += ". The backup store can't be read, or takes no note of the rebuild. If it is lost for good, put an empty one in its place, and run `requorum store claim`"
		if !r.contested {
			b.Cause = fleet.StoreAway
		}
	}
	if strangers := r.strangers(); len(strangers) > 0 {
		b.Why += fmt.Sprintf(". Volumes %s are of another cluster of this name, which may be the later one: an override would not have its writes, and a deletion leaves them alone", strangers)
	}
	b.Why = "the ledger's record was rebuilt, and the cluster's state is not proved: " + b.Why
	b.Plan = r.planID(r.unread, r.lost)
	return b
}

// showsOverrides reports whether the store has a record of the cluster that any later override would have replaced.
// One that was a guess, or was made as an override began, may have come after that override's.
func (f Findings) showsOverrides(uid fleet.ClusterUID) bool {
	return !f.StoreUnread && slices.ContainsFunc(f.Stored, func(s Stored) bool {
		return s.UID == uid && s.Copy != nil && s.Copy.Record.Hold == nil && s.Copy.Record.Override == nil && !s.Copy.Record.AwaitsOverride()
	})
}

// planID names a doubt by the facts that a person decides on.
func (r reading) planID(unread, lost []fleet.VolumeID) string {
	facts := fmt.Append(nil, r.old.Spec.Name, " ", r.opened, r.newest, unread, lost)
	if r.contested {
		facts = fmt.Append(facts, r.old.Namesakes)
	}
	if r.condemned {
		facts = fmt.Append(facts, " deleted")
	}
	if r.storeUnread {
		facts = fmt.Append(facts, " without the store")
	}
	sum := sha256.Sum256(facts)
	return fmt.Sprintf("u%x", sum[:6])
}

// asAccepted returns the reading that an override's doubt is compared with. A running ledger that accepted one had read the store, and
// taken its number. That stands while the store is away, even if the survey is a new leader's. The override can't open meanwhile.
func (r reading) asAccepted(found Findings) reading {
	if r.storeUnread && found.Version != 0 {
		r.storeUnread, r.condemned = false, r.condemned || r.old.Hold.Kind() == fleet.HeldCondemned
	}
	return r
}

// onlyLostSince reports whether all that has changed since a doubt is that some of its unread volumes are lost.
func (r reading) onlyLostSince(was fleet.Hold) bool {
	wasUnread := func(v fleet.VolumeID) bool { return slices.Contains(was.Missing, v) }
	returned := slices.ContainsFunc(was.Missing, func(v fleet.VolumeID) bool { return !r.isMissing(v) })
	unread := slices.Concat(was.Missing, slices.DeleteFunc(slices.Clone(r.unread), wasUnread))
	return !returned && r.planID(unread, slices.DeleteFunc(slices.Clone(r.lost), wasUnread)) == was.Plan
}

// countMissing counts the volumes that are unread or lost, and the voters that none of those could be.
func (r reading) countMissing() int {
	placed, named, nameless := map[fleet.MemberID]bool{}, 0, 0
	for _, f := range r.found {
		_, own := r.own[f.Where.ID]
		id, missing := r.memberOn(f.Where), r.isMissing(f.Where.ID)
		placed[id] = placed[id] || own || missing || r.old.HasRetired(f.Where.ID)
		if missing && id != 0 {
			named++
		} else if missing {
			nameless++
		}
	}
	unplaced := slices.DeleteFunc(r.voters(), func(id fleet.MemberID) bool { return placed[id] })
	return named + max(nameless, len(unplaced))
}

// seenRunning reports whether the newest generation is known to have opened, and a majority of it is unsealed.
func (r reading) seenRunning() bool {
	unsealed := r.countVoters(func(t fleet.Testimony) bool { return t.SealedThrough < r.newest && r.mirrorsUnsealed(t) })
	// A lapsed override may have replaced the store's word of a forgotten one.
	return r.lapsed == nil && r.knownOpened == r.newest && unsealed >= fleet.Majority(len(r.voters()))
}

// neverSealed is seenRunning, for a cluster with volumes missing that a later generation could be on.
// A keeper's disk may have gone back to before a seal, so mirrors count only if no voter is missing and nothing is left to read.
func (r reading) neverSealed() bool {
	voters := len(r.voters())
	unmirrored := r.countVoters(func(t fleet.Testimony) bool {
		return t.SealedThrough < r.newest && len(r.noted[t.Identity.Volume].Waits) == 0
	})
	whole := len(r.unread) == 0 && !r.unlisted && r.countVoters(func(t fleet.Testimony) bool { return t.SealedThrough < r.newest }) == voters
	return r.seenRunning() && (voters-unmirrored < fleet.Majority(voters) || whole)
}

// ShowsOld says how the volumes show that the whole ledger has gone back in time, or is empty. It takes
// the word of two machines, since any one can be wrong. now must have been read after the volumes, and
// is zero if the ledger has no such cluster.
func ShowsOld(now fleet.RecordCopy, found Findings) string {
	found = found.living(now)
	var first fleet.MachineID
	for _, f := range found.Volumes {
		why, uid, c := "", found.holder(f), now.Record
		switch {
		case uid == "" || c.Hold.Restated():
		case uid == c.UID && f.Copy != nil && f.Copy.Record.UID == uid && f.Copy.Version > now.Version:
			why = fmt.Sprintf("volume %s has a later record of its cluster", f.Where.ID)
		case uid == c.UID:
			why = c.Contradiction(fleet.Marks{Identity: f.Testimony.Identity, Opened: openedOn(f)}) // a seal may be a lost ledger's late call
		// A rebuild may have missed a cluster, or its deletion. That says nothing against the ledger that it made.
		case openedOn(f) != 0 && !RebuiltBetween(f.Copy.Version, found.Version) && !slices.Contains(c.Namesakes, uid):
			why = fmt.Sprintf("it has never heard of the cluster on volume %s", f.Where.ID)
		}
		if why != "" && first != "" && first != f.Where.Machine {
			return why
		} else if why != "" {
			first = f.Where.Machine
		}
	}
	return ""
}

// openedOn returns the last generation that a volume knows its cluster to have opened.
func openedOn(f Finding) fleet.Generation {
	if f.Copy == nil || f.Copy.Record.UID != f.Testimony.Identity.UID {
		return 0
	}
	return f.Copy.Record.Opened
}

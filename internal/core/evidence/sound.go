// Package evidence turns testimony into a verdict: which copy to rebuild from, or why none will do.
// It is pure, with no I/O, clock or goroutine, so a certificate can be checked again at any time.
package evidence

import "requorum/internal/core/fleet"

// Sound is rule 7: a volume may resume as a member, or count as evidence, only if it is intact, is
// the one on record, and is no older than it was ever seen to be. It returns nil if so.
func Sound(t fleet.Testimony, want fleet.Identity, floor fleet.Floor) *fleet.Refusal {
	if t.Fault != nil {
		return t.Fault
	}
	if problem := identify(t, want); problem != nil {
		return problem
	}
	if t.Starts < floor.Starts {
		return fleet.Refuse(fleet.RolledBack, "it shows %d starts, and %d are on record", t.Starts, floor.Starts)
	}
	if problem := holdsFloor(t.Disk, floor); problem != nil || t.Undone == "" {
		return problem
	}
	return fleet.Refuse(fleet.RolledBack, "%s", t.Undone)
}

func holdsFloor(d *fleet.Disk, floor fleet.Floor) *fleet.Refusal {
	// A database that is ahead makes up for neither a short log, nor a stale tail that has come back.
	short := d.Written.Index < floor.Commit.Index || d.Written.Term < floor.Commit.Term
	if short || !d.Log.Holds(floor.Commit) {
		return fleet.Refuse(fleet.RolledBack, "its log ends at %v, and once held %v", d.Written, floor.Commit)
	}
	return nil
}

// identify checks that both the manifest and the log are the wanted member's.
func identify(t fleet.Testimony, want fleet.Identity) *fleet.Refusal {
	got := t.Identity
	switch {
	case t.Disk == nil:
		return fleet.Refuse(fleet.Unchecked, "its data was not read")
	case got.UID != want.UID:
		return fleet.Refuse(fleet.Foreign, "it holds %s, of another cluster", got.Volume)
	case got.Volume != want.Volume:
		return fleet.Refuse(fleet.Duplicate, "it holds a copy of %s", got.Volume)
	case got.Generation() < want.Generation():
		return fleet.Refuse(fleet.RolledBack, "it holds generation %d, not %d", got.Generation(), want.Generation())
	case got.Member != want.Member:
		return fleet.Refuse(fleet.Foreign, "it holds member %v, not %v", got.Member, want.Member)
	case got.Generation() != want.Generation():
		return fleet.Refuse(fleet.Foreign, "it holds generation %d, not %d", got.Generation(), want.Generation())
	case t.Disk.Member != got.Member || t.Disk.EtcdCluster != got.EtcdCluster():
		return fleet.Refuse(fleet.Foreign, "its log is member %v's of etcd cluster %x, and its manifest is not", t.Disk.Member, uint64(t.Disk.EtcdCluster))
	}
	return nil
}

package evidence

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// Copy is a sealed, intact log of one history: a data directory's, or a mirror's.
type Copy struct {
	// Mirror is set in place of Volume for a mirror, which has no database.
	Volume fleet.VolumeID
	Mirror fleet.MirrorID
	// Machine is where it testified.
	Machine fleet.MachineID
	// Member is who it speaks for. A member counts once, however many copies do.
	Member fleet.MemberID
	Disk   fleet.Disk
	// Running is set if its member is frozen, and could go on in the next generation.
	Running bool
	// Failed is as in fleet.Witness.
	Failed fleet.Generation
}

func (c Copy) String() string {
	if c.Mirror != "" {
		return "mirror " + string(c.Mirror)
	}
	return string(c.Volume)
}

// Weight is what a set of copies proves under rules 3 and 4.
type Weight struct {
	// Source is the freshest copy, the first among equals. It is nil if there are no copies.
	Source *Copy
	// Committed is the highest entry known to be committed.
	Committed   fleet.Position
	Memberships []fleet.Membership
	// Need is how many more voters must testify. At zero, Source holds every acknowledged write.
	Need int
	// Why says so in one sentence.
	Why string
}

// Weigh applies rules 3 and 4. reported is the highest commit known from anywhere but the copies.
func Weigh(copies []Copy, reported fleet.Position) Weight {
	for _, c := range copies {
		reported = higher(reported, c.Disk.Commit)
	}
	source := freshest(copies)
	if source == nil {
		return weighAgainst(nil, reported, nil)
	}
	return weighAgainst(copies, reported, Memberships(source.Disk, reported.Index))
}

func weighAgainst(copies []Copy, committed fleet.Position, memberships []fleet.Membership) Weight {
	w := Weight{Source: freshest(copies), Committed: committed, Memberships: memberships}
	if w.Source == nil || len(memberships) == 0 {
		w.Need, w.Why = 1, "no sound volume has been read"
		return w
	}
	var have, of int
	for i, membership := range memberships {
		voters := membership.Voters()
		n := len(slices.DeleteFunc(slices.Clone(voters), func(id fleet.MemberID) bool {
			return !slices.ContainsFunc(copies, func(c Copy) bool { return c.Member == id })
		}))
		if short := fleet.Majority(len(voters)) - n; i == 0 || short > w.Need {
			w.Need, have, of = max(short, 0), n, len(voters)
		}
	}
	last := w.Source.Disk.Log.Last
	switch {
	case w.Need > 0:
		w.Why = fmt.Sprintf("only %d of %d voters have sound evidence, and a majority is %d", have, of, fleet.Majority(of))
	case !w.Source.Disk.Log.Holds(committed):
		w.Need, w.Why = 1, fmt.Sprintf("entry %v was committed, and the freshest log ends at %v", committed, last)
	default:
		w.Why = fmt.Sprintf("%d of %d voters are sealed and sound, and %s has the freshest log, to %v", have, of, w.Source, last)
	}
	return w
}

// freshest ranks by the last entry and not by the commit index: followers hold acknowledged writes
// above the commit index that they know of.
func freshest(copies []Copy) *Copy {
	if len(copies) == 0 {
		return nil
	}
	best := slices.MaxFunc(copies, func(a, b Copy) int { return a.Disk.Log.Last.Compare(b.Disk.Log.Last) })
	return &best
}

func higher(a, b fleet.Position) fleet.Position {
	if b.Index > a.Index {
		return b
	}
	return a
}

package evidence

import (
	"fmt"
	"slices"

	"requorum/internal/fleet"
)

// Verdict is what a case proves. The zero value permits nothing.
type Verdict struct {
	// Origin is set if the next generation can begin with no acknowledged write lost.
	Origin *fleet.Origin
	// Need is how many more voters must testify, if Origin is nil.
	Need int
	Why  string
	// Problems has each witness that does not count.
	Problems map[fleet.VolumeID]*fleet.Refusal
}

// Judge decides a case under rules 2, 3, 4, 6 and 7.
func Judge(c fleet.Case) Verdict {
	v := Verdict{Problems: map[fleet.VolumeID]*fleet.Refusal{}}
	var copies []Copy
	for _, w := range c.Witnesses {
		if problem := vet(c, w); problem != nil {
			v.Problems[w.Volume] = problem
		} else {
			copies = append(copies, Copy{w.Volume, w.Member, *w.Testimony.Disk})
		}
	}
	var committed fleet.Position
	for _, mark := range commits(c) {
		committed = higher(committed, mark.Commit)
	}
	weight := Weigh(copies, committed)
	if c.Earlier != nil {
		weight = weighAgain(c, copies, committed)
	}
	v.Need, v.Why = weight.Need, weight.Why
	if weight.Need == 0 {
		v.Origin = &fleet.Origin{
			Source: weight.Source.Volume, Log: weight.Source.Disk.Log,
			Memberships: weight.Memberships, Committed: weight.Committed,
		}
		if c.Earlier != nil {
			v.Origin.MinRevision, v.Origin.Revision = c.Earlier.MinRevision, c.Earlier.Revision
		}
	}
	return v
}

// Foresee is the verdict that the case would get if its volumes were sealed as they are now.
// It is for reports, and for deciding to close. Nothing may be rebuilt on it.
func Foresee(c fleet.Case) Verdict {
	c.Witnesses = slices.Clone(c.Witnesses)
	for i, w := range c.Witnesses {
		if w.Testimony != nil {
			sealed := *w.Testimony
			sealed.SealedThrough = c.Closing
			c.Witnesses[i].Testimony = &sealed
		}
	}
	return Judge(c)
}

// weighAgain finds a source for a generation that was decided but never opened (rule 6). What its
// volumes say is committed, and of the membership, may come from that generation and is void; the
// earlier certificate's findings stand in for it.
func weighAgain(c fleet.Case, copies []Copy, committed fleet.Position) Weight {
	earlier := *c.Earlier
	complete := slices.DeleteFunc(slices.Clone(copies), func(other Copy) bool {
		log := other.Disk.Log
		at, _ := log.At(earlier.Log.Last.Index)
		return log.Last.Term.Generation() <= c.Opened && (at != earlier.Log.Last || at.Index == 0)
	})
	if source := freshest(complete); source != nil {
		return Weight{
			Source: source, Committed: earlier.Committed, Memberships: earlier.Memberships,
			Why: fmt.Sprintf("generation %d never opened, and %s holds all that it began with", c.Closing, source.Volume),
		}
	}
	if earlier.MinRevision != 0 {
		return Weight{Need: 1, Why: fmt.Sprintf("no sound volume holds what the override chose, to %v", earlier.Log.Last)}
	}
	committed = higher(committed, earlier.Committed)
	// The earlier memberships may include one that only a volume now lost had logged. A database that
	// has applied nothing void can say afresh which there are.
	if source := freshest(copies); source != nil && source.Disk.Applied.Index <= committed.Index {
		if afresh := weighAgainst(copies, committed, Memberships(source.Disk, committed.Index)); afresh.Need == 0 {
			return afresh
		}
	}
	return weighAgainst(copies, committed, earlier.Memberships)
}

// vet returns why a witness does not count, or nil.
func vet(c fleet.Case, w fleet.Witness) *fleet.Refusal {
	switch {
	case w.Gone:
		return fleet.Refuse(fleet.Empty, "the storage system says that it is destroyed")
	case w.Testimony == nil:
		return fleet.Refuse(fleet.OutOfReach, "it has not testified")
	case w.Crashing && w.Failure != nil:
		return fleet.Refuse(fleet.Unchecked, "it could not be rewritten, and will be tried again: %s", w.Failure.Detail)
	case w.Crashing:
		return fleet.Refuse(fleet.Unchecked, "its member crashes at each start, and will be tried again")
	case w.Unsound:
		return fleet.Refuse(fleet.Diverged, "its keys differed from the other members'")
	}
	floor := c.Floors[w.Member]
	if c.Earlier != nil && c.Earlier.MinRevision != 0 {
		floor = fleet.Floor{} // an override has accepted the loss, and a source need hold only what it chose
	}
	if problem := Sound(*w.Testimony, expected(c, w), floor); problem != nil {
		return problem
	}
	if w.Testimony.SealedThrough < c.Closing {
		return fleet.Refuse(fleet.Unsealed, "it could still run in generation %d", c.Closing)
	}
	return nil
}

// expected is the identity that a witness must show. One that was rewritten for a generation that
// never opened keeps that ID on its disk, and testifies as its old member.
func expected(c fleet.Case, w fleet.Witness) fleet.Identity {
	id := fleet.Identity{UID: c.UID, Volume: w.Volume, Member: w.Member}
	if g := w.Testimony.Identity.Generation(); g > c.Opened && g <= c.Closing {
		id.Member = w.Testimony.Identity.Member
	}
	return id
}

// genuine reports whether the witness shows data that is its own, however old, short or unsealed.
func genuine(c fleet.Case, w fleet.Witness) bool {
	return w.Testimony != nil && identify(*w.Testimony, expected(c, w)) == nil
}

// commits lists what the members of the generation that last opened showed or reported committed.
func commits(c fleet.Case) []fleet.Floor {
	var marks []fleet.Floor
	for id, floor := range c.Floors {
		if id.Generation() == c.Opened {
			marks = append(marks, floor)
		}
	}
	for _, w := range c.Witnesses {
		if genuine(c, w) && !w.Unsound && w.Testimony.Identity.Generation() == c.Opened {
			marks = append(marks, fleet.Floor{Commit: w.Testimony.Disk.Commit, Revision: w.Testimony.Disk.Revision})
		}
	}
	return marks
}

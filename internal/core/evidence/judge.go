package evidence

import (
	"fmt"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

// Verdict is what a case proves. The zero value permits nothing.
type Verdict struct {
	// Origin is set if the next generation can begin with no acknowledged write lost.
	Origin *fleet.Origin
	// Need is how many more voters must testify, if Origin is nil.
	Need int
	// NoBase is set if the logs prove the history, and no database can be brought up to it.
	NoBase bool
	Why    string
	// Problems has each witness that does not count, and Mirrors each mirror that should and does not.
	Problems map[fleet.VolumeID]*fleet.Refusal
	Mirrors  map[fleet.MirrorID]*fleet.Refusal
	// LogsOnly are the witnesses whose logs count in spite of their problem, which is a damaged row.
	LogsOnly []fleet.VolumeID
}

// Judge decides a case under rules 2, 3, 4, 6, 7 and 12 to 14.
func Judge(c fleet.Case) Verdict {
	v := judge(c, nil)
	if v.Origin != nil {
		return v
	}
	return orWithDamagedRows(c, v)
}

// judge takes none of the baseless volumes for a base.
func judge(c fleet.Case, baseless []fleet.VolumeID) Verdict {
	v := Verdict{Problems: map[fleet.VolumeID]*fleet.Refusal{}, Mirrors: map[fleet.MirrorID]*fleet.Refusal{}}
	var have material
	for _, w := range c.Witnesses {
		if problem := vet(c, w); problem != nil {
			v.Problems[w.Volume] = problem
		} else {
			have.add(copyOf(w))
		}
	}
	for _, w := range c.Mirrors {
		if !speaks(c, w) {
			continue
		}
		if problem := vetMirror(c, w); problem != nil {
			v.Mirrors[w.ID] = problem
		} else {
			have.add(copyOfMirror(w))
		}
	}
	have.addUncounted(c)
	copies := slices.Clone(have.logs)
	have.addOlder(c)
	have.bases = slices.DeleteFunc(have.bases, func(base Copy) bool { return slices.Contains(baseless, base.Volume) })
	if c.Base != "" {
		have.bases = slices.DeleteFunc(have.bases, func(base Copy) bool { return base.Volume != c.Base })
	}
	if c.Archive != nil && (c.Earlier == nil || c.Earlier.Kind() == fleet.SameHistory) {
		have.archived = c.Archive.Last
	}
	var committed fleet.Position
	for _, mark := range commits(c) {
		committed = higher(committed, mark.Commit)
	}
	weight := Weigh(copies, committed)
	if c.Earlier != nil {
		weight = weighAgain(c, copies, have, committed)
	}
	v.Need, v.Why = weight.Need, weight.Why
	if weight.Need > 0 {
		return v
	}
	if lying := unbacked(c, copies); c.Earlier == nil && len(lying) > 0 {
		return judge(condemn(c, lying), baseless)
	}
	// A source that was abandoned may have failed for staying alive, so only the first keeps running.
	history := *weight.Source
	s := have.sourceFor(history, c.Earlier == nil)
	if s == nil {
		v.Need, v.NoBase, v.Why = 1, true, v.Why+", but no database in reach can be brought up to it"
		return v
	}
	v.Origin = &fleet.Origin{
		Source: s.base.Volume, Log: s.log, Tail: s.tail, Hot: s.base.Running,
		Memberships: weight.Memberships, Committed: weight.Committed,
	}
	if s.base.Running {
		v.Origin.Opening = opening(s.base.Member, history)
	}
	if s.base.Volume == "" {
		v.Origin.Backup, v.Origin.Archived = &c.Archive.Base, c.Archive.Last
		v.Why += fmt.Sprintf("; no database in reach will do, and the backup store has the history up to entry %v", c.Archive.Last)
	} else if len(s.tail) > 0 {
		v.Why += fmt.Sprintf("; %s is topped up from entry %v", s.base.Volume, s.tail[0].After)
	}
	if c.Earlier != nil {
		v.Origin.MinRevision, v.Origin.Revision, v.Origin.Revoke = c.Earlier.MinRevision, c.Earlier.Revision, c.Earlier.Revoke
	}
	return v
}

func copyOf(w fleet.Witness) Copy {
	t := w.Testimony
	return Copy{Volume: w.Volume, Machine: t.Machine, Member: w.Member, Disk: *t.Disk, Running: t.Running, Failed: w.Failed}
}

// Foresee is the verdict that the case would get if its volumes and mirrors were sealed as they are now.
// It is for reports, and for deciding to close. Nothing may be rebuilt on it.
func Foresee(c fleet.Case) Verdict { return Judge(asIfSealed(c)) }

func asIfSealed(c fleet.Case) fleet.Case {
	c.Witnesses, c.Older, c.Kept, c.Mirrors = slices.Clone(c.Witnesses), slices.Clone(c.Older), slices.Clone(c.Kept), slices.Clone(c.Mirrors)
	for _, witnesses := range [][]fleet.Witness{c.Witnesses, c.Older, c.Kept} {
		for i, w := range witnesses {
			if w.Testimony != nil {
				witnesses[i].Testimony = new(*w.Testimony)
				witnesses[i].Testimony.SealedThrough = c.Closing
			}
		}
	}
	for i, w := range c.Mirrors {
		if w.Testimony != nil {
			c.Mirrors[i].Testimony = new(*w.Testimony)
			c.Mirrors[i].Testimony.Sealed = true
		}
	}
	return c
}

// weighAgain finds a history for a generation that was decided but never opened (rule 6). What its
// volumes say is committed, and of the membership, may come from that generation and is void; the
// earlier certificate's findings stand in for it.
func weighAgain(c fleet.Case, copies []Copy, have material, committed fleet.Position) Weight {
	earlier := *c.Earlier
	complete := slices.DeleteFunc(slices.Clone(copies), func(other Copy) bool {
		log := other.Disk.Log
		at, _ := log.At(earlier.Log.Last.Index)
		return log.Last.Term.Generation() <= c.Opened && (at != earlier.Log.Last || at.Index == 0)
	})
	// Any of them will do, so the one with the best base is taken, and only then the freshest.
	bases := map[string]fleet.Generation{}
	for _, other := range complete {
		if s := have.sourceFor(other, false); s != nil {
			bases[other.String()] = s.base.Failed
		}
	}
	complete = slices.DeleteFunc(complete, func(other Copy) bool {
		failed, found := bases[other.String()]
		return !found || failed > slices.Min(slices.Collect(maps.Values(bases)))
	})
	if source := freshest(complete); source != nil {
		return Weight{
			Source: source, Committed: earlier.Committed, Memberships: earlier.Memberships,
			Why: fmt.Sprintf("generation %d never opened, and %s holds all that it began with", c.Closing, source),
		}
	}
	if earlier.Kind() == fleet.NewHistory {
		// An override may have chosen a volume that is a base and no witness. One that chose a backup has no log, and nor has a blank joiner.
		for _, base := range have.bases {
			if base.Disk.Log.Last == earlier.Log.Last && earlier.Backup == nil {
				return Weight{
					Source: &base, Committed: earlier.Committed, Memberships: earlier.Memberships,
					Why: fmt.Sprintf("generation %d never opened, and %s holds what the override chose", c.Closing, base),
				}
			}
		}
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
		return fleet.Refuse(fleet.OutOfReach, "it has not been read")
	case w.Crashing:
		return failureOf(w)
	case w.Unsound:
		return fleet.Refuse(fleet.Diverged, "its keys differed from the other members'")
	case w.StillShort, w.Short && w.Testimony.Identity.Generation() == c.Opened:
		return errShort()
	}
	if overridden(c) {
		w.Testimony = new(*w.Testimony)
		w.Testimony.Undone = ""
	}
	if problem := Sound(*w.Testimony, expected(c, w), floorOf(c, w.Member)); problem != nil {
		return problem
	}
	// A source that kept running has the IDs that it had before, so only its terms show its log's age.
	if id, last := w.Testimony.Identity, w.Testimony.Disk.Log.Last; id.Carried == c.Opened && last.Term.Generation() < c.Opened {
		return fleet.Refuse(fleet.RolledBack, "its log ends at %v, before generation %d began", last, c.Opened)
	}
	if w.Testimony.SealedThrough < c.Closing {
		return fleet.Refuse(fleet.Unsealed, "it could still run in generation %d", c.Closing)
	}
	return nil
}

// failureOf says how a witness failed as the source, or is nil if it is not left out for that.
func failureOf(w fleet.Witness) *fleet.Refusal {
	switch {
	case !w.Crashing:
		return nil
	case w.Failure != nil:
		return fleet.Refuse(fleet.Unchecked, "it could not be rewritten, and will be tried again: %s", w.Failure.Detail)
	}
	return fleet.Refuse(fleet.Unchecked, "its member crashes at each start or is of no use, and will be tried again")
}

// overridden reports whether the generation that was abandoned began from an override.
func overridden(c fleet.Case) bool { return c.Earlier != nil && c.Earlier.Kind() == fleet.NewHistory }

// floorOf is a member's floor in the generation that last opened.
func floorOf(c fleet.Case, member fleet.MemberID) fleet.Floor {
	if member == 0 || overridden(c) {
		return fleet.Floor{} // an override has accepted the loss, and a source need hold only what it chose
	}
	return c.Floors[member.FloorKey(c.Opened)]
}

// expected is the identity that a witness must show. One that was rewritten or carried into a generation
// that never opened keeps that identity on its disk, and testifies as its old member.
func expected(c fleet.Case, w fleet.Witness) fleet.Identity {
	id := fleet.Identity{UID: c.UID, Volume: w.Volume, Member: w.Member}
	if g := w.Testimony.Identity.Generation(); g > c.Opened && g <= c.Closing && !c.Lapsed.Has(g) {
		id.Member = w.Testimony.Identity.Member
		return id.In(g, w.Testimony.Identity.LineageOf())
	}
	if id.Member != 0 {
		id = id.In(c.Opened, w.Testimony.Identity.LineageOf())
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
	for _, mirror := range genuineMirrors(c) {
		marks = append(marks, fleet.Floor{Commit: mirror.Disk.Commit})
	}
	return marks
}

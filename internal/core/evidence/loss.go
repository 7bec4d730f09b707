package evidence

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

// RevisionLeap is how far an override moves the revision past the highest one known. At 10,000
// writes a second, that covers a day of writes that no report mentioned.
const RevisionLeap = 1_000_000_000

// Blocked describes a case whose verdict has no origin (rule 10). backup is the newest, or nil.
func Blocked(c fleet.Case, v Verdict, backup *fleet.Backup) fleet.Block {
	b := fleet.Block{Why: v.Why, Need: v.Need, Cause: fleet.RolledBack, Reach: reach(c)}
	count, marks := map[fleet.Reason]int{}, commits(c)
	for _, w := range c.Witnesses {
		if problem := v.Problems[w.Volume]; problem != nil {
			if count[problem.Reason]++; !w.Gone {
				b.Missing = append(b.Missing, w.Volume)
			}
		}
	}
	slices.Sort(b.Missing)
	for _, volume := range slices.Sorted(maps.Keys(v.Problems)) {
		if reason := v.Problems[volume].Reason; count[reason] > count[b.Cause] {
			b.Cause = reason
		}
	}
	if v.NoBase {
		b.Cause = fleet.NoBase
	}
	// The loss is a lower bound, so it assumes that the whole tail is kept and that each entry of
	// it that is not applied yet moves the revision.
	var keptIndex fleet.Index
	var keptRevision fleet.Revision
	switch source := lastResort(asIfSealed(c), backup == nil); {
	case backup != nil && (source == nil || backup.Applied.Compare(source.log.Last) > 0):
		b.Backup, b.Guaranteed, b.GuaranteedRevision = backup, backup.Applied, backup.Revision
		keptIndex, keptRevision = backup.Applied.Index, backup.Revision
		if backup.Revision < c.MinRevision && backup.Applied.Term.Generation() < c.Opened {
			// An override has since reused some of its indexes for other writes, and nobody knows which.
			b.Guaranteed, b.GuaranteedRevision = fleet.Position{}, 0
			keptRevision = c.MinRevision // the revisions that it leapt over were never used
		}
	case source != nil:
		d := source.base.Disk
		b.Source, b.Altered, d.Log = source.base.Volume, d.Altered, source.log
		b.Guaranteed, b.GuaranteedRevision = Guarantee(d, marks)
		if e := c.Earlier; e != nil && e.MinRevision != 0 && d.Commit.Term.Generation() > c.Opened {
			// It has been rebuilt on an earlier override, and its indexes and revisions run past that loss.
			b.Guaranteed, b.GuaranteedRevision = e.Committed, e.Revision
		}
		keptIndex, keptRevision = d.Log.Last.Index, d.Revision+fleet.Revision(d.Log.Last.Index-d.Applied.Index)
	}
	for _, mark := range marks {
		b.LostEntries = max(b.LostEntries, uint64(mark.Commit.Index-min(mark.Commit.Index, keptIndex)))
		b.LostRevisions = max(b.LostRevisions, int64(mark.Revision-keptRevision))
	}
	b.Plan = planID(c, b)
	return b
}

// Guarantee returns the highest entry of the disk that is known to be committed, and a revision that
// had been reached by then. marks are commits seen elsewhere in the same history.
func Guarantee(d fleet.Disk, marks []fleet.Floor) (fleet.Position, fleet.Revision) {
	at, revision := d.Commit, max(d.Revision, d.Reached)
	for _, mark := range marks {
		switch {
		case d.Log.Holds(mark.Commit):
			at, revision = higher(at, mark.Commit), max(revision, mark.Revision)
		case mark.Commit.Term == d.Log.Last.Term: // the same leader's log, so a prefix of the mark
			at = d.Log.Last
		}
	}
	return at, revision
}

// lastResort is the freshest data that is the cluster's own, even if it is rolled back or its log is
// damaged, with all that a mirror can add to it. A diverged copy is used only if there is no other, and then an
// altered one if that is allowed.
func lastResort(c fleet.Case, allowAltered bool) *source {
	var sound, unsound, altered []Copy
	var have material
	for _, w := range c.Witnesses {
		if !genuine(c, w) || w.Crashing || w.Testimony.Disk.Log.Last.Index == 0 {
			continue
		}
		switch found := copyOf(w); {
		case found.Disk.Altered && allowAltered:
			altered = append(altered, found)
		case found.Disk.Altered:
		case w.Unsound:
			unsound = append(unsound, found)
		default:
			if sound = append(sound, found); w.Testimony.Fault == nil {
				have.add(found)
			}
		}
	}
	for _, w := range c.Older {
		if w.Shares && usable(c, w) {
			sound = append(sound, copyOf(w))
		}
	}
	have.addOlder(c)
	byName := func(a, b Copy) int { return cmp.Compare(a.Volume, b.Volume) }
	for _, copies := range [][]Copy{sound, unsound, altered, have.bases} {
		slices.SortFunc(copies, byName)
	}
	var best *source
	if found := cmp.Or(freshest(sound), freshest(unsound), freshest(altered)); found != nil {
		best = &source{base: *found, log: found.Disk.Log}
	}
	for _, mirror := range genuineMirrors(c) {
		if s := have.sourceFor(mirror, false); s != nil && (best == nil || s.log.Last.Compare(best.log.Last) > 0) {
			best = s
		}
	}
	return best
}

// planID covers what a person decides on: what is missing, what is kept and what is lost.
func planID(c fleet.Case, b fleet.Block) string {
	var backup string
	if b.Backup != nil {
		backup = b.Backup.Key
	}
	if b.Altered {
		backup = "none, and the source is altered"
	}
	sum := sha256.Sum256(fmt.Append(nil, c.UID, c.Closing, b.Missing, b.Source, backup, b.Guaranteed, b.GuaranteedRevision, b.LostEntries))
	return fmt.Sprintf("p%x", sum[:6])
}

// Overridden returns the origin that an override leads to. It is refused unless a sealed volume,
// or the backup, still holds all that the person was promised.
func Overridden(c fleet.Case, o fleet.Override) (fleet.Origin, *fleet.Refusal) {
	origin, highest := fleet.Origin{Committed: o.Block.Guaranteed, Revision: o.Block.GuaranteedRevision}, o.Block.GuaranteedRevision
	for _, mark := range commits(c) {
		highest = max(highest, mark.Revision)
	}
	origin.MinRevision = max(highest, c.MinRevision) + RevisionLeap
	if o.RevokeLeases > 0 {
		origin.Revoke = fleet.Revocation{UpTo: o.RevokeLeases, After: c.Opened}
	} else if c.Earlier != nil {
		origin.Revoke = c.Earlier.Revoke // an abandoned override may have revoked some, which must still be waited for
	}
	unfit := func(w fleet.Witness) bool {
		return w.Testimony == nil || w.Testimony.SealedThrough < c.Closing || o.Keep != "" && w.Volume != o.Keep
	}
	c.Witnesses, c.Older = slices.DeleteFunc(slices.Clone(c.Witnesses), unfit), slices.DeleteFunc(slices.Clone(c.Older), unfit)
	for i, w := range c.Older {
		if t := *w.Testimony; w.Volume == o.Keep && t.Disk != nil && !t.Disk.Altered {
			t.Fault, c.Older[i].Testimony = nil, &t // it was chosen for its database, and its log may be damaged
		}
	}
	c.Mirrors = slices.DeleteFunc(slices.Clone(c.Mirrors), func(w fleet.MirrorWitness) bool { return w.Testimony == nil || !w.Testimony.Sealed })
	switch source := lastResort(c, o.Block.Altered); {
	case !o.Restore && source != nil && source.log.Holds(o.Block.Guaranteed):
		origin.Source, origin.Log, origin.Tail = source.base.Volume, source.log, source.tail
		origin.Resum = source.base.Disk.Altered
	case o.Block.Backup != nil:
		origin.Backup = o.Block.Backup
	default:
		return fleet.Origin{}, fleet.Refuse(fleet.Mismatch, "no sealed volume holds entry %v, which plan %s guaranteed", o.Block.Guaranteed, o.Plan)
	}
	return origin, nil
}

package evidence

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"requorum/internal/fleet"
)

// RevisionLeap is how far an override moves the revision past the highest one known. At 10,000
// writes a second, that covers a day of writes that no report mentioned.
const RevisionLeap = 1_000_000_000

// Blocked describes a case whose verdict has no origin (rule 10). backup is the newest, or nil.
func Blocked(c fleet.Case, v Verdict, backup *fleet.Backup) fleet.Block {
	b := fleet.Block{Why: v.Why, Need: v.Need, Cause: fleet.RolledBack}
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
	// The loss is a lower bound, so it assumes that the whole tail is kept and that each entry of
	// it that is not applied yet moves the revision.
	var keptIndex fleet.Index
	var keptRevision fleet.Revision
	switch source := lastResort(c); {
	case backup != nil && (source == nil || backup.Applied.Compare(source.Disk.Log.Last) > 0):
		b.Backup, b.Guaranteed, b.GuaranteedRevision = backup, backup.Applied, backup.Revision
		keptIndex, keptRevision = backup.Applied.Index, backup.Revision
		if backup.Revision < c.MinRevision && backup.Applied.Term.Generation() < c.Opened {
			// An override has since reused some of its indexes for other writes, and nobody knows which.
			b.Guaranteed, b.GuaranteedRevision = fleet.Position{}, 0
			keptRevision = c.MinRevision // the revisions that it leapt over were never used
		}
	case source != nil:
		d := source.Disk
		b.Source = source.Volume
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
	at, revision := d.Commit, d.Revision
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

// lastResort is the freshest data that is the cluster's own, even if it is rolled back or its log
// is damaged. A diverged copy is used only if there is no other.
func lastResort(c fleet.Case) *Copy {
	var sound, unsound []Copy
	for _, w := range c.Witnesses {
		if !genuine(c, w) || w.Crashing || w.Testimony.Disk.Log.Last.Index == 0 {
			continue
		}
		if found := (Copy{w.Volume, w.Member, *w.Testimony.Disk}); w.Unsound {
			unsound = append(unsound, found)
		} else {
			sound = append(sound, found)
		}
	}
	byName := func(a, b Copy) int { return cmp.Compare(a.Volume, b.Volume) }
	slices.SortFunc(sound, byName)
	slices.SortFunc(unsound, byName)
	return cmp.Or(freshest(sound), freshest(unsound))
}

// planID covers what a person decides on: what is missing, what is kept and what is lost.
func planID(c fleet.Case, b fleet.Block) string {
	var backup string
	if b.Backup != nil {
		backup = b.Backup.Key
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
	c.Witnesses = slices.DeleteFunc(slices.Clone(c.Witnesses), func(w fleet.Witness) bool {
		return w.Testimony == nil || w.Testimony.SealedThrough < c.Closing
	})
	switch source := lastResort(c); {
	case source != nil && source.Disk.Log.Holds(o.Block.Guaranteed):
		origin.Source, origin.Log = source.Volume, source.Disk.Log
	case o.Block.Backup != nil:
		origin.Backup = o.Block.Backup
	default:
		return fleet.Origin{}, fleet.Refuse(fleet.Mismatch, "no sealed volume holds entry %v, which plan %s guaranteed", o.Block.Guaranteed, o.Plan)
	}
	return origin, nil
}

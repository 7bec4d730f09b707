package evidence

import (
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
	b := fleet.Block{Why: v.Why, Need: v.Need, Cause: fleet.RolledBack, Reach: reach(c), Disputed: c.Disputed}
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
	all := survivorsOf(asIfSealed(c))
	switch source := all.offer(c, backup); {
	case source != nil:
		d := source.base.Disk
		b.Source, b.Altered, b.Superseded, d.Log = source.base.Volume, source == all.altered, source == all.superseded, source.log
		b.Guaranteed, b.GuaranteedRevision = Guarantee(d, marks)
		if e := c.Earlier; e != nil && e.Kind() == fleet.NewHistory && d.Commit.Term.Generation() > c.Opened {
			// It has been rebuilt on an earlier override, and its indexes and revisions run past that loss.
			b.Guaranteed, b.GuaranteedRevision = e.Committed, e.Revision
		}
		keptIndex, keptRevision = d.Log.Last.Index, source.mostRevision()
	case backup != nil:
		b.Backup, b.Guaranteed, b.GuaranteedRevision = backup, backup.Applied, backup.Revision
		b.Superseded = Superseded(*backup, c.Opened, c.History)
		keptIndex, keptRevision = backup.Applied.Index, backup.Revision
	}
	if b.Source == "" {
		b.Passed = passedOver(c, v)
	}
	if b.Superseded {
		// An override has since reused some of its indexes for other writes, and nobody knows which.
		b.Guaranteed, b.GuaranteedRevision = fleet.Position{}, 0
		keptRevision = max(keptRevision, c.History) // the revisions that it leapt over were never used
	}
	for _, mark := range marks {
		b.LostEntries = max(b.LostEntries, uint64(mark.Commit.Index-min(mark.Commit.Index, keptIndex)))
		b.LostRevisions = max(b.LostRevisions, int64(mark.Revision-keptRevision))
	}
	b.Plan = planID(c, b)
	return b
}

// mostRevision is where the source ends if each entry that it has yet to apply moves the revision.
func (s *source) mostRevision() fleet.Revision {
	return s.base.Disk.Revision + fleet.Revision(s.log.Last.Index-s.base.Disk.Applied.Index)
}

// LostOfArchive counts the archived revisions that an override would give up at least. Once the ledger has lost its
// floors, nothing else may show them. Only a proved record can say that an earlier override gave them up already.
func LostOfArchive(c fleet.Case, backup *fleet.Backup, a fleet.Archived, proved bool) int64 {
	if proved && Superseded(fleet.Backup{Applied: a.Last, Revision: a.Revision}, c.Opened, c.History) {
		return 0
	}
	kept := max(1, a.Base.Revision)
	if source := survivorsOf(asIfSealed(c)).offer(c, backup); source != nil {
		kept = max(kept, source.mostRevision())
	} else if backup != nil {
		kept = max(kept, backup.Revision)
	}
	return int64(max(0, a.Revision-kept, a.Beyond-kept))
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
	origin.MinRevision = max(highest, c.History, c.LeapPast) + RevisionLeap
	origin.Revoke = fleet.Revocation{Bound: o.RevokeLeases}
	switch source := approved(c, o); {
	case o.Restore:
		origin.Backup = o.Block.Backup
	case o.Block.Superseded && source != nil && source.base.Volume != o.Block.Source:
		return fleet.Origin{}, fleet.Refuse(fleet.Mismatch, "%s has come back with later writes than plan %s knew of", source.base.Volume, o.Plan)
	case source != nil:
		origin.Source, origin.Log, origin.Tail = source.base.Volume, source.log, source.tail
		origin.Resum = source.base.Disk.Altered
	case o.Block.Backup != nil:
		origin.Backup = o.Block.Backup
	default:
		return fleet.Origin{}, fleet.Refuse(fleet.Mismatch, "no sealed volume holds entry %v, which plan %s guaranteed", o.Block.Guaranteed, o.Plan)
	}
	return origin, nil
}

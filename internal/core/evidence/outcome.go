package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// reach is the latest entry that anyone had been seen to commit or to hold.
func reach(c fleet.Case) (latest fleet.Position) {
	for _, mark := range commits(c) {
		latest = later(latest, mark.Commit)
	}
	for _, w := range c.Witnesses {
		if genuine(c, w) {
			latest = later(latest, w.Testimony.Disk.Log.Last)
		}
	}
	for _, mirror := range genuineMirrors(c) {
		latest = later(latest, mirror.Disk.Log.Last)
	}
	return latest
}

func later(a, b fleet.Position) fleet.Position {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

// Overtaken reports whether the cluster has committed an entry that a plan knew nothing of. It has then
// served again, and what a person accepted is no longer what an override would lose. A volume that the
// plan missed shows nothing by its own log, which may have been ahead all along.
func Overtaken(c fleet.Case, accepted fleet.Block) bool {
	c.Witnesses = slices.DeleteFunc(slices.Clone(c.Witnesses), func(w fleet.Witness) bool { return slices.Contains(accepted.Missing, w.Volume) })
	c.Mirrors = nil // as with a volume, one may have been unread
	return accepted.Reach != fleet.Position{} && slices.ContainsFunc(commits(c), func(mark fleet.Floor) bool { return mark.Commit.Compare(accepted.Reach) > 0 })
}

// CarriedOut returns a certificate's override as the list of overrides has it. A volume that arrived
// after the plan may have saved some of what the plan called lost.
func CarriedOut(cert fleet.Certificate) fleet.Override {
	o, actual := *cert.Override, Blocked(cert.Case, Verdict{}, cert.Origin.Backup)
	o.Outcome = fleet.CarriedOut
	if o.Restore { // it goes back on purpose, whatever the volumes hold
		return o
	}
	// Only the plan has seen the archive, so its count stands if no more was kept than it said.
	if actual.Source == o.Block.Source && actual.Guaranteed == o.Block.Guaranteed && len(cert.Origin.Tail) == 0 {
		actual.LostRevisions = o.Block.LostRevisions
	}
	o.Block.LostEntries, o.Block.LostRevisions = min(o.Block.LostEntries, actual.LostEntries), min(o.Block.LostRevisions, actual.LostRevisions)
	return o
}

// Replaces returns the earlier override that a certificate's undoes, or nil. That one chose a backup, no generation
// has opened on it, and the new source owes nothing to it. given is every override, oldest first.
func Replaces(cert fleet.Certificate, given []fleet.Override) *fleet.Override {
	e, now := cert.Case.Earlier, cert.Origin
	if cert.Override == nil || e == nil || e.Backup == nil || e.FromArchive() ||
		now.Backup != nil && now.Backup.Key == e.Backup.Key || now.Log.Last.Term.Generation() > cert.Case.Opened {
		return nil
	}
	for _, o := range slices.Backward(given) {
		if o.Cluster == cert.Cluster && o.Outcome == fleet.CarriedOut && o.Generation >= cert.Case.Opened && o.Block.Backup != nil && o.Block.Backup.Key == e.Backup.Key {
			return &o
		}
	}
	return nil
}

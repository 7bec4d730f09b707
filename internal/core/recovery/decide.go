package recovery

import (
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Choice is a verdict that is to be carried out, with what its certificate says of it.
type Choice struct {
	Case   fleet.Case
	Origin fleet.Origin
	Why    string
	// Override is the person's order that the origin rests on, or nil.
	Override *fleet.Override
	// Bytes is the size of the source's database.
	Bytes int64
	// At, By, DownSince and StartUnknown are as in fleet.Certificate.
	At, DownSince time.Time
	By            fleet.OperatorID
	StartUnknown  bool
}

// Decision is a generation that Begin has put on a record, and that Certify has yet to complete.
type Decision struct {
	Choice
	// problems says why each volume that is no evidence is not.
	problems map[fleet.VolumeID]*fleet.Refusal
	// setAside are the retired volumes that an override keeps, and of which the loss can be told.
	setAside []fleet.VolumeID
}

// Begin moves next, which is a copy of the closed record, to the next generation (rule 5). If the decision's origin
// has no Source, the caller adds a member on a new volume, and names it there.
func (f Facts) Begin(next *fleet.Cluster, choice Choice) Decision {
	old, origin := f.Cluster, choice.Origin
	next.Begin()
	next.Provisional = f.provisional(choice)
	if origin.Backup != nil {
		origin.Source = ""
	}
	origin.Bytes, origin.After = choice.Bytes, old.Opened
	choice.Origin = origin
	d := Decision{Choice: choice, problems: evidence.Judge(choice.Case).Problems}

	// Other volumes can rejoin only if the source's history carries on unchanged.
	carriesOn := origin.Kind() == fleet.SameHistory && origin.Log.Last.Index > 0
	for _, m := range old.Members {
		if carriesOn || m.Volume == origin.Source {
			f.carryOver(next, m, d)
		} else {
			next.Retire(m, choice.Why, f.mayHaveLostWrites(m, choice))
		}
	}
	recall(next, origin.Source)
	if choice.Override != nil {
		d.setAside = f.keepRetired(next)
	}
	if origin.FromArchive() {
		makeWay(next, d.problems)
	}
	return d
}

// Certify completes the record, and returns the certificate that must be stored with it.
func (f Facts) Certify(next *fleet.Cluster, d Decision) fleet.Certificate {
	old, origin := f.Cluster, d.Origin
	source := next.Member(origin.Source)
	source.Role, source.Evict = fleet.Voter, nil
	next.Origin = origin
	if origin.Kind() == fleet.NewHistory {
		next.ClearedBy = 0 // its log is new
		next.History, next.LeapPast = max(old.History, origin.MinRevision), 0
	}
	f.sortMirrors(next, d.Override != nil)
	noteBaseless(next)
	cert := fleet.Certificate{
		Rules: evidence.Rules, Cluster: old.Spec.Name, Generation: next.Generation, At: d.At, By: d.By, DownSince: d.DownSince, StartUnknown: d.StartUnknown,
		Case: withoutHints(d.Case), Origin: origin, Why: d.Why, Override: d.Override,
	}
	next.Losses = old.Losses.After(cert, d.setAside...)
	if d.Override != nil {
		f.noteVoters(next, d.problems[origin.Source] == nil)
	}
	return cert
}

// carryOver keeps a volume in the next generation. Only a source that keeps running keeps its member ID.
func (f Facts) carryOver(next *fleet.Cluster, m fleet.Member, d Decision) {
	kept := next.Member(m.Volume)
	if t := f.Volumes[m.Volume].Testimony; d.Origin.Hot && m.Volume == d.Origin.Source {
		next.Lineage, kept.Machine, kept.Starts = t.Identity.LineageOf(), t.Machine, t.Starts
	} else {
		next.Renumber(kept)
	}
	if !f.Cluster.Unopened() {
		kept.Former = m.ID
	}
	if d.problems[m.Volume] == nil && (m.Evict == nil || !m.Evict.Unwell) {
		kept.Evict = nil // it is sound and at hand, and the cluster needs it now; it can move later
	}
}

// mayHaveLostWrites reports whether a volume that the next generation leaves behind must be kept.
func (f Facts) mayHaveLostWrites(m fleet.Member, choice Choice) bool {
	old, overridden := f.Cluster, choice.Override != nil
	switch {
	case old.Hold != nil: // it may hold a generation that the record lacks
		return true
	case old.Opened != 0 && !m.Fresh && (overridden || m.Former != 0):
		return true
	}
	// The record calls the source of a rebuild from the archive fresh until it has run, and it has every write from its rewrite on.
	return overridden && old.Origin.FromArchive() && m.Volume == old.Origin.Source && !f.Volumes[m.Volume].Untouched
}

// provisional returns what it would take to withdraw an override (rule 10). A choice with no override may be another
// try at one that was decided earlier.
func (f Facts) provisional(choice Choice) *fleet.Provisional {
	old, kept := f.Cluster, f.Cluster.Provisional
	switch {
	case choice.Override == nil:
	case !choice.Override.GivesWay():
		kept = nil
	case kept == nil && (old.Hold != nil || !old.Unopened() || old.Origin.Kind() == fleet.SameHistory):
		kept = &fleet.Provisional{Before: old.State}
	}
	if t := f.Volumes[choice.Origin.Source].Testimony; kept != nil && t != nil && t.Identity.Generation() <= kept.Before.Generation {
		kept = &fleet.Provisional{Before: kept.Before, Sources: append(slices.Clip(kept.Sources), *t)}
		kept.Sources[len(kept.Sources)-1].Certificate = nil
	}
	return kept
}

// recall makes a member again of a source that had been retired.
func recall(next *fleet.Cluster, source fleet.VolumeID) {
	i := slices.IndexFunc(next.Retired, func(r fleet.Retired) bool { return r.Volume == source })
	if i < 0 {
		return
	}
	r := next.Retired[i]
	m := fleet.Member{Volume: source, Findings: fleet.Findings{Short: true, Failed: r.Failed}, Unwanted: r.Unwanted} // it is a base, and no evidence
	next.Renumber(&m)
	next.Members, next.Retired = append(next.Members, m), slices.Delete(next.Retired, i, i+1)
}

// keepRetired sets every retired volume aside, since an override deletes none: one that was replaced before
// the outage may be the only copy of some writes. It returns those of which the loss can be told.
func (f Facts) keepRetired(next *fleet.Cluster) (setAside []fleet.VolumeID) {
	unproved := f.Cluster.Hold != nil // any may then have writes that a forgotten override gave up
	for i, r := range next.Retired {
		if r.Keep || !unproved && (r.Fresh || r.Deleting || f.Volumes[r.Volume].Gone) {
			continue
		}
		next.Retired[i].Keep = true
		if !unproved {
			setAside = append(setAside, r.Volume)
		}
	}
	return setAside
}

// makeWay clears the record for a source that is rebuilt from the store. The old members stay as joiners, since
// the generation may be abandoned and want their evidence. Their successors are made meanwhile.
func makeWay(next *fleet.Cluster, problems map[fleet.VolumeID]*fleet.Refusal) {
	for _, m := range slices.Clone(next.Members) {
		if m.Fresh {
			next.Retire(m, "the cluster is recovered from the backup store", false)
		} else if problem := problems[m.Volume]; problem != nil && m.Evict == nil {
			next.Member(m.Volume).Evict = &fleet.Eviction{Why: problem.Error()}
		}
	}
}

// noteBaseless puts on record that the generation needs a snapshot at once. One that begins from a snapshot
// does not, since that stands in.
func noteBaseless(next *fleet.Cluster) {
	switch origin := next.Origin; {
	case origin.Backup != nil && !origin.FromArchive():
		next.Baseless = 0
	case origin.FromArchive() || origin.Kind() == fleet.NewHistory:
		next.Baseless = next.Generation
	}
}

// noteVoters tells a salvage how many volumes it can do without, if the record shows who voted. A source that
// is not sound may lack writes that it once had, and so counts as unread.
func (f Facts) noteVoters(next *fleet.Cluster, sound bool) {
	old, source := f.Cluster, next.Origin.Source
	loss := &next.Losses[slices.IndexFunc(next.Losses, func(l fleet.Loss) bool { return l.Opened == old.Opened })]
	if !old.Unopened() && old.Hold == nil && old.Proposal == nil {
		loss.Voters = slices.DeleteFunc(slices.Clone(loss.Voters), func(v fleet.VolumeID) bool { return old.Member(v) == nil || old.Member(v).Role != fleet.Voter })
		loss.Spare = fleet.Majority(len(loss.Voters)) - 1
	}
	if !sound && !slices.Contains(loss.Unsound, source) {
		loss.Unsound, loss.Spare = append(slices.Clip(loss.Unsound), source), loss.Spare-1
	}
}

// withoutHints returns a case as a certificate keeps it.
func withoutHints(c fleet.Case) fleet.Case {
	c.Witnesses, c.Older, c.Kept = withoutCertificates(c.Witnesses), withoutCertificates(c.Older), withoutCertificates(c.Kept)
	c.Mirrors = slices.Clone(c.Mirrors)
	for i, w := range c.Mirrors {
		if w.Testimony != nil {
			t := *w.Testimony
			t.Quiet, t.Served, t.Ending, t.Certificate = 0, false, nil, nil
			c.Mirrors[i].Testimony = &t
		}
	}
	return c
}

func withoutCertificates(witnesses []fleet.Witness) []fleet.Witness {
	witnesses = slices.Clone(witnesses)
	for i, w := range witnesses {
		if w.Testimony != nil && w.Testimony.Certificate != nil {
			witnesses[i].Testimony = new(*w.Testimony)
			witnesses[i].Testimony.Certificate = nil
		}
	}
	return witnesses
}

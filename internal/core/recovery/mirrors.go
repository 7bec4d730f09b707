package recovery

import (
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// sortMirrors says what becomes of the mirrors as a generation is decided. Those of a generation that
// never opened have no write of their own, so they are redundant unless an override gives up the log that it began with.
// A ledger that went back may be wrong in that, so each must show it too.
// Any other may be part of a later tail (rule 15), or have writes that an override gives up.
func (f Facts) sortMirrors(next *fleet.Cluster, overridden bool) {
	c := f.Cluster
	f.noteEnded(next)
	if next.Origin.Kind() == fleet.SameHistory {
		found := f.Case()
		f.noteBypassed(next, found)
		NoteOutrun(next, found)
	}
	fallsShort := overridden && c.Origin.Kind() == fleet.SameHistory && !next.Origin.Log.Holds(c.Origin.Log.Last)
	for _, mirror := range c.Mirrors {
		t, g := f.Mirrors[mirror.ID], mirror.Of.Generation()
		redundant := g > c.Opened && c.Hold == nil && !fleet.Gaps(c.Skipped).Has(g) && !fallsShort
		switch {
		case mirror.Keep || mirror.State == fleet.Discarded:
		case mirror.State != fleet.InForce && (redundant && neverServed(t) || t.ShowsNothing()):
			next.Mirror(mirror.ID).State, next.Mirror(mirror.ID).Keep = fleet.Discarded, false
		case overridden && !redundant:
			next.Mirror(mirror.ID).Keep = t == nil || t.Disk == nil || !next.Origin.Log.Has(t.Disk.Log.Last)
		}
	}
}

// neverServed reports whether a mirror has been read, and shows no client's write of its own generation.
func neverServed(t *fleet.MirrorTestimony) bool {
	return t != nil && t.Sealed && t.Disk != nil && !t.Served
}

// NoteOutrun puts on record which volumes a case shows to be behind their mirrors. If a keeper falls silent,
// a later decision would take them for sound.
func NoteOutrun(next *fleet.Cluster, c fleet.Case) {
	for _, v := range evidence.Outrun(c) {
		if m := next.Member(v); m != nil {
			m.Short = true
		}
	}
}

// noteBypassed marks the unread mirrors of the volumes that the generation being decided could not do without. The
// recovery takes those volumes' word, and is held to account once the keepers are back (rule 12).
func (f Facts) noteBypassed(next *fleet.Cluster, c fleet.Case) {
	history := next.Origin.Log
	// An abandoned generation's log says nothing new of the mirrors, so the first decision's marks stand.
	judged := history.Last.Term.Generation() <= c.Opened
	unread := UnreadMirrors(&f.Cluster, c)
	bypassed := len(unread) > 0 && !unread.CanBeLeftOut(c)
	for i, mirror := range next.Mirrors {
		switch own := slices.ContainsFunc(unread, func(u unreadMirror) bool { return u.ID == mirror.ID }); {
		case mirror.Of.Generation() != c.Opened:
		case judged && own && bypassed:
			next.Mirrors[i].Bypassed = &fleet.Bypass{By: next.Generation, Kept: history}
		case judged:
			next.Mirrors[i].Bypassed = nil
		case mirror.Bypassed != nil:
			next.Mirrors[i].Bypassed = &fleet.Bypass{By: next.Generation, Kept: mirror.Bypassed.Kept}
		}
	}
}

// noteEnded leaves the history that followed each older mirror with that mirror, as a new origin takes its place on record.
func (f Facts) noteEnded(next *fleet.Cluster) {
	for i, mirror := range next.Mirrors {
		if !f.Cluster.Unopened() && Follows(&f.Cluster, mirror) && mirror.Bypassed == nil && mirror.State != fleet.Discarded {
			next.Mirrors[i].Bypassed = &fleet.Bypass{Kept: f.Cluster.Origin.Log}
		}
	}
}

// Follows reports whether the origin on record is the history that went on from a mirror's generation.
func Follows(c *fleet.Cluster, mirror fleet.Mirror) bool {
	o := c.Origin
	return o.After == mirror.Of.Generation() && o.Kind() == fleet.SameHistory && o.Log.Last.Index != 0
}

// MayBeInForce allows for a rebuild of the ledger, which records a mirror as attaching until its member confirms it.
func MayBeInForce(c *fleet.Cluster, mirror fleet.Mirror) bool {
	return mirror.State == fleet.InForce || c.SkipTo != 0
}

// Unread are mirrors that have not testified, and that could show a volume at rest to have gone back.
type Unread []unreadMirror

type unreadMirror struct {
	ID     fleet.MirrorID
	Volume fleet.VolumeID
}

// UnreadMirrors finds them in a case.
func UnreadMirrors(record *fleet.Cluster, c fleet.Case) (unread Unread) {
	for _, m := range c.Mirrors {
		// One that has outlasted a decision may have been unconfirmed for that.
		unconfirmed := m.State == fleet.Attaching && !m.Keep && (MayBeInForce(record, m.Mirror) || c.Earlier != nil)
		heard := m.Testimony != nil && (m.Testimony.Sealed || m.Testimony.Fault != nil) // one from before the seal is no evidence
		if m.State != fleet.InForce && !unconfirmed || heard || m.Of.Generation() != c.Opened {
			continue
		}
		for _, w := range c.Witnesses {
			// Any unconfirmed one may have given the abandoned generation its tail.
			own := m.Of.Volume == w.Volume || c.Earlier != nil && m.State == fleet.Attaching
			if own && w.Testimony != nil && !w.Testimony.Running {
				unread = append(unread, unreadMirror{m.ID, w.Volume})
			}
		}
	}
	return unread
}

// CanBeLeftOut reports whether the case has a majority without the volumes that those mirrors could speak against.
func (unread Unread) CanBeLeftOut(c fleet.Case) bool {
	return StandsWithout(c, func(w fleet.Witness) bool {
		return slices.ContainsFunc(unread, func(u unreadMirror) bool { return u.Volume == w.Volume })
	})
}

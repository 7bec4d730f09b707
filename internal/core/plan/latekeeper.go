package plan

import (
	"slices"

	"requorum/internal/core/fleet"
)

// When the wait for a keeper ends, a recovery takes a volume's word that its mirror might have contradicted.
// This file holds the recovery to account once that keeper is back (rule 12).

// noteBypassed marks the unread mirrors of the volumes that the generation being decided could not do without.
func (p *planner) noteBypassed(c fleet.Case) {
	history := p.next.Origin.Log
	// An abandoned generation's log says nothing new of the mirrors, so the first decision's marks stand.
	judged := history.Last.Term.Generation() <= c.Opened
	unread := p.unreadMirrors(c)
	bypassed := len(unread) > 0 && !standsWithout(c, mirroredBy(unread))
	for i, mirror := range p.next.Mirrors {
		switch own := slices.ContainsFunc(unread, func(u unreadMirror) bool { return u.ID == mirror.ID }); {
		case mirror.Of.Generation() != c.Opened:
		case judged && own && bypassed:
			p.next.Mirrors[i].Bypassed = &fleet.Bypass{By: p.next.Generation, Kept: history}
		case judged:
			p.next.Mirrors[i].Bypassed = nil
		case mirror.Bypassed != nil:
			p.next.Mirrors[i].Bypassed = &fleet.Bypass{By: p.next.Generation, Kept: mirror.Bypassed.Kept}
		}
	}
}

// noteEnded leaves the history that followed each older mirror with that mirror, as a new origin takes its place on record.
func (p *planner) noteEnded() {
	for i, mirror := range p.next.Mirrors {
		if !p.Cluster.Unopened() && p.follows(mirror) && mirror.Bypassed == nil && mirror.State != fleet.Discarded {
			p.next.Mirrors[i].Bypassed = &fleet.Bypass{Kept: p.Cluster.Origin.Log}
		}
	}
}

// follows reports whether the origin on record is the history that went on from a mirror's generation.
func (p *planner) follows(mirror fleet.Mirror) bool {
	o := p.Cluster.Origin
	return o.After == mirror.Of.Generation() && o.Kind() == fleet.SameHistory && o.Log.Last.Index != 0
}

// unreadMirror is one that has not testified, and that could show a volume at rest to have gone back.
type unreadMirror struct {
	ID     fleet.MirrorID
	Volume fleet.VolumeID
}

func (p *planner) unreadMirrors(c fleet.Case) (unread []unreadMirror) {
	for _, m := range c.Mirrors {
		// One that has outlasted a decision may have been unconfirmed for that.
		unconfirmed := m.State == fleet.Attaching && !m.Keep && (p.mayBeInForce(m.Mirror) || c.Earlier != nil)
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

// mirroredBy picks the volumes of those mirrors.
func mirroredBy(unread []unreadMirror) func(fleet.Witness) bool {
	return func(w fleet.Witness) bool {
		return slices.ContainsFunc(unread, func(u unreadMirror) bool { return u.Volume == w.Volume })
	}
}

// missedWrites returns the recovery that went on without some of a mirror's writes, or nil. A mirror seldom knows that
// its last entries are committed, so one that was bypassed counts if it would have been the freshest log.
func (p *planner) missedWrites(mirror fleet.Mirror, d fleet.Disk) *fleet.Bypass {
	end := p.endingOnRecord(mirror)
	if end.By != 0 && !end.Kept.Holds(d.Commit) || mirror.WasNeeded() && d.Log.Last.Compare(end.Kept.Last) > 0 {
		return &fleet.Bypass{By: end.By, Kept: end.Kept, Unsalvaged: true}
	}
	return nil
}

package restate

import "requorum/internal/core/fleet"

// noteSeals adds this survey's seals to those of the earlier ones.
func (r *reading) noteSeals() {
	for _, f := range r.found {
		t, own := r.own[f.Where.ID]
		left := r.old.HasRetired(f.Where.ID) || r.removed(t.Identity.Member) // and was sealed for that alone
		if own && !left && t.Identity.Generation() >= r.opened && t.SealedThrough >= t.Identity.Generation() {
			r.sighted.NoteSeal(t.Identity)
		}
	}
	for _, m := range r.mirrors {
		if m.Sealed && m.Of.Generation() >= r.opened {
			r.sighted.NoteSeal(m.Of)
		}
	}
}

// toRemember is what the next survey must still account for, whatever it can read.
func (r reading) toRemember() fleet.Sighted {
	s := r.sighted
	if r.mayBeLater(r.archived) {
		s.Later = max(s.Later, r.archived)
	}
	for _, m := range r.mirrors {
		if r.mayBeLater(m.Of.Generation()) && wasLed(m) {
			s.Later = max(s.Later, m.Of.Generation())
		}
	}
	if source := r.history.Source; source == nil || !r.holdsFloor(&source.Disk) {
		s.Committed = r.floor()
	}
	return s
}

// mayBeLater reports whether a generation could have replaced the one that the volumes show.
func (r reading) mayBeLater(g fleet.Generation) bool {
	return g > r.opened && !r.ruledOut(g) && !r.old.WasSkipped(g)
}

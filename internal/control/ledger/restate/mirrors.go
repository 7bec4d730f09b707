package restate

import (
	"slices"

	"requorum/internal/core/fleet"
)

// A rebuild can't know which mirrors were in force, so none is evidence unless it has more than its volume.
// They can also show that the volumes are not the whole story.

// mirrorsOf returns those that were read of a generation.
func (r reading) mirrorsOf(g fleet.Generation) []fleet.MirrorTestimony {
	return slices.DeleteFunc(slices.Clone(r.mirrors), func(m fleet.MirrorTestimony) bool { return m.Of.Generation() != g })
}

// laterMirror returns a mirror of a generation that may have opened on it, though no volume shows that.
// A generation is on its source's volume before its mirror is made, and before it has a leader.
func (r reading) laterMirror() *fleet.MirrorTestimony {
	for _, m := range r.mirrors {
		g, held := m.Of.Generation(), false
		for _, t := range r.own {
			held = held || t.Identity.Generation() >= g
		}
		if r.mayBeLater(g) && (wasLed(m) || !held) {
			return &m
		}
	}
	return nil
}

// wasLed reports whether the mirror's generation has had a leader.
func wasLed(m fleet.MirrorTestimony) bool {
	return m.Disk != nil && m.Disk.Log.Last.Term > m.Of.Generation().FirstTerm()
}

// mirrorsUnsealed reports whether all the mirrors that a volume notes were read, and none was ever seen sealed.
// A member whose mirror is sealed has testified, whatever its volume says.
func (r reading) mirrorsUnsealed(t fleet.Testimony) bool {
	for _, link := range r.noted[t.Identity.Volume].Waits {
		if !slices.ContainsFunc(r.mirrors, func(m fleet.MirrorTestimony) bool { return m.ID == link.ID && m.Fault == nil }) {
			return false
		}
	}
	return !r.sighted.SawSeal(t.Identity)
}

// mirrorsMayHaveSpoken reports whether mirrors alone may have closed the generation. A volume's own seal says
// nothing against that, since one that returns afterwards is sealed too.
func (r reading) mirrorsMayHaveSpoken() bool {
	spokenFor := r.countVoters(func(t fleet.Testimony) bool {
		return len(r.noted[t.Identity.Volume].Waits) > 0 && !r.mirrorsUnsealed(t)
	})
	return spokenFor >= fleet.Majority(len(r.voters()))
}

// outruns reports whether a mirror that a volume notes has entries which that lacks. It is then a later state of
// the same member, and may have writes that the volume has undone (rule 12).
func (r reading) outruns(id fleet.MirrorID, t fleet.Testimony) bool {
	return t.Disk != nil && slices.ContainsFunc(r.mirrors, func(m fleet.MirrorTestimony) bool {
		return m.ID == id && m.Of == t.Identity && m.Fault == nil && m.Disk != nil && m.Disk.Log.Last.Compare(t.Disk.Log.Last) > 0
	})
}

// recordMirrors lists every mirror that a member waits for, that was on record or that a keeper showed (rule 18).
func (r reading) recordMirrors(c *fleet.Cluster) {
	c.Mirrors = nil
	add := func(m fleet.Mirror) {
		if c.Mirror(m.ID) == nil {
			c.Mirrors = append(c.Mirrors, r.standingOf(m))
		}
	}
	for _, m := range c.Members {
		for _, link := range r.noted[m.Volume].Waits {
			state := fleet.Attaching
			if c.Hold == nil && r.outruns(link.ID, r.own[m.Volume]) {
				state = fleet.InForce
			}
			add(fleet.Mirror{ID: link.ID, Of: r.own[m.Volume].Identity, Keeper: link.Keeper, State: state})
		}
	}
	for _, m := range r.old.Mirrors {
		// Only the state of a generation that had ended is sure to be its last.
		if ended := m.Of.Generation() < min(r.old.Generation, r.opened); !ended {
			m.State = fleet.Idle
		}
		add(m)
	}
	for _, m := range r.mirrors {
		add(fleet.Mirror{ID: m.ID, Of: m.Of, Keeper: m.Machine, State: fleet.Idle})
	}
}

// standingOf keeps a mirror that an override kept, or that one of the lost decisions may have given up.
func (r reading) standingOf(m fleet.Mirror) fleet.Mirror {
	was, g := r.old.Mirror(m.ID), m.Of.Generation()
	m.Keep = m.State != fleet.Discarded && (was != nil && was.Keep && g < r.newest || g < r.opened && r.old.Generation < r.opened)
	return m
}

// lineage is that of the newest generation, if it began hot.
func (r reading) lineage() fleet.Generation {
	for _, f := range r.found {
		if id := r.own[f.Where.ID].Identity; id.Generation() == r.newest && id.LineageOf() != r.newest {
			return id.LineageOf()
		}
	}
	if r.newest == r.old.Generation {
		return r.old.Lineage
	}
	return 0
}

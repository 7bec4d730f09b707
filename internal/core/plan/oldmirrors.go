package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// This file ends each mirror's life (rule 18). A mirror is destroyed only once the record says that it is
// discarded, and one of a closed generation is discarded only once it has been read.

// discard orders a mirror's destruction.
func (p *planner) discard(id fleet.MirrorID) {
	mirror := p.next.Mirror(id)
	mirror.State, mirror.Keep = fleet.Discarded, false
}

func (p *planner) discardMirrors(unwanted func(fleet.Mirror) bool) {
	for _, mirror := range p.next.Mirrors {
		if unwanted(mirror) {
			p.discard(mirror.ID)
		}
	}
}

// deleteDiscarded has the keepers delete what is discarded, and strikes off what they no longer have. One that
// is away is struck off too: its keeper deletes nothing for that, and shows it again when it returns.
func (p *planner) deleteDiscarded() {
	if p.next.Hold != nil && !p.next.Deleting {
		return
	}
	p.next.Mirrors = slices.DeleteFunc(p.next.Mirrors, func(mirror fleet.Mirror) bool {
		return mirror.State == fleet.Discarded && (!p.heard(mirror) || p.emptied(mirror))
	})
	for _, mirror := range p.next.Mirrors {
		if mirror.State == fleet.Discarded {
			p.do("", admission.Background, Step{Machine: mirror.Keeper, DeleteMirror: mirror.ID})
		}
	}
	if len(p.next.Mirrors) == 0 {
		p.next.Mirrors = nil
	}
}

// emptied reports whether a mirror's keeper has said that it holds nothing of it.
func (p *planner) emptied(mirror fleet.Mirror) bool {
	return p.mirrorTestimony(mirror).ShowsNothing()
}

// HasOldMirrors reports whether a whole cluster has mirrors that no member uses, and that could be disposed of now.
func HasOldMirrors(c fleet.Cluster, archiving Archiving, machine func(fleet.MachineID) Machine) bool {
	return slices.ContainsFunc(c.Mirrors, func(m fleet.Mirror) bool {
		old := m.Of.Generation() != c.Generation
		unused := old && !machine(m.Keeper).Silent || !old && (m.State == fleet.Idle || c.Member(m.Of.Volume) == nil)
		return !m.Keep && unused && (m.Bypassed != nil || !archiving.Holds(&c, machine(m.Keeper)))
	})
}

// HasDiscarded reports whether a mirror's destruction is ordered, and not known to be done.
func HasDiscarded(c fleet.Cluster) bool {
	return slices.ContainsFunc(c.Mirrors, func(m fleet.Mirror) bool { return m.State == fleet.Discarded })
}

// disposeOfMirrors is for a cluster that is whole, and so needs no old volume as a base.
func (p *planner) disposeOfMirrors() {
	for _, mirror := range p.next.Mirrors {
		switch {
		case mirror.Keep || mirror.State == fleet.Discarded:
		case mirror.Of.Generation() != p.Cluster.Generation:
			p.disposeOfMirror(mirror)
		case mirror.State == fleet.Idle && !p.storeNeeds(mirror): // all that it shows committed is in the log of this generation
			p.discard(mirror.ID)
		}
	}
}

// disposeOfMirror reads a closed generation's mirror, and then keeps or discards it. It stays for as long as its keeper is away.
func (p *planner) disposeOfMirror(mirror fleet.Mirror) {
	t := p.mirrorTestimony(mirror)
	switch {
	case p.Machines[mirror.Keeper].ID == "", t != nil && t.Fault != nil && definite(t.Fault.Reason):
		p.discard(mirror.ID)
	case !p.heard(mirror):
	case t == nil || !t.Sealed || t.Disk == nil:
		p.readMirror(mirror, 0)
	case mirror.Bypassed == nil && !recovery.Follows(&p.Cluster, mirror) && p.endedBeforeRebuild(mirror.Of.Generation()): // nothing is left to hold it against
		p.next.Mirror(mirror.ID).Keep = true
	case p.holdsLostWrites(mirror, *t.Disk):
		p.next.Mirror(mirror.ID).Keep = true
	case p.missedWrites(mirror, *t.Disk) != nil:
		kept := p.next.Mirror(mirror.ID)
		kept.Keep, kept.Bypassed = true, p.missedWrites(mirror, *t.Disk)
	case t.Ending == nil && p.needsEnding(mirror, *t):
		p.readMirror(mirror, mirror.Of.Generation())
	case p.doubtedTail(mirror, *t) != nil:
		kept := p.next.Mirror(mirror.ID)
		kept.Keep, kept.Bypassed = true, p.doubtedTail(mirror, *t)
	case !p.storeNeeds(mirror):
		p.discard(mirror.ID)
	}
}

// readMirror seals one that no recovery waits for. endingOf is as in Step.
func (p *planner) readMirror(mirror fleet.Mirror, endingOf fleet.Generation) {
	p.do("", admission.Background, Step{Machine: mirror.Keeper, TestifyMirror: &message.TestifyMirrorRequest{ID: mirror.ID, Seal: true}, EndingOf: endingOf})
}

// readAbandoned lets the next decision discard the mirrors of earlier tries, so that those don't pile up.
func (p *planner) readAbandoned() {
	for _, mirror := range p.next.Mirrors {
		t, g := p.mirrorTestimony(mirror), mirror.Of.Generation()
		spare := !mirror.Keep && mirror.State != fleet.InForce && mirror.State != fleet.Discarded
		if spare && p.Cluster.Opened < g && g < p.Cluster.Generation && p.next.Hold == nil && p.heard(mirror) && (t == nil || !t.Sealed && t.Fault == nil) {
			p.readMirror(mirror, 0)
		}
	}
}

// holdsLostWrites reports whether a mirror has entries that the cluster went on without. An override keeps
// each such mirror that is on record, so this finds those that were not.
func (p *planner) holdsLostWrites(mirror fleet.Mirror, d fleet.Disk) bool {
	g := mirror.Of.Generation()
	loss, overridden := p.Cluster.Losses.Ending(g)
	if p.Cluster.Lapsed.Has(g) && !fleet.Gaps(p.Cluster.Skipped).Has(g) { // no client saw it
		return false
	}
	// An override of a cluster that a rebuild could not prove may have passed over a generation that had opened.
	passedOver := mirror.State == fleet.Idle && slices.ContainsFunc(p.Cluster.Losses, func(l fleet.Loss) bool { return l.Opened < g && g < l.Override })
	return p.Cluster.WasSkipped(g) || passedOver || overridden && !loss.Kept.Holds(d.Log.Last)
}

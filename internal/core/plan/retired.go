package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// sealRetired stops whatever could still run on a retired volume, once it is in reach, and then lets it leave a drained machine.
func (p *planner) sealRetired() {
	for _, r := range p.Cluster.Retired {
		s := p.Volumes[r.Volume]
		sealing := slices.ContainsFunc(p.out.Steps, func(s Step) bool { return s.Volume == r.Volume && s.Testify != nil && s.Testify.Seal != 0 })
		if !s.atHand() || sealing || p.next.Member(r.Volume) != nil { // a recovery may want it as a base
			continue
		}
		// A volume with no manifest of its own can't be marked, and nothing will start on it.
		own := s.Agent.Identity.UID == p.Cluster.UID && s.Agent.Identity.Volume == r.Volume
		through := r.Member.Generation()
		if own { // a rebuild of the ledger may not have known its member
			through = max(through, s.Agent.Identity.Generation())
		}
		if mayReturn(r) && p.Cluster.Phase != fleet.Closing { // it may yet run in this generation
			through = min(through, p.Cluster.Generation-1)
			if s.Agent.Identity.Generation() > through || p.mayReturnRunning(r.Volume) && s.Agent.SealedThrough >= through {
				continue
			}
		}
		if through != 0 && (s.Agent.Running || own && s.Agent.SealedThrough < through) {
			p.testify(r.Volume, through, admission.Background)
		}
	}
	p.detachKept()
}

// deleteRetired destroys retired volumes and old mirrors. Those that may hold lost writes go only with the cluster.
func (p *planner) deleteRetired() {
	if p.Cluster.Deleting {
		// A keeper deletes nothing for a mirror that is only struck off the record.
		p.next.Mirrors = slices.DeleteFunc(p.next.Mirrors, func(m fleet.Mirror) bool { return p.Cluster.Partial.Leaves(p.Cluster.CopyOf(m)) })
		p.discardMirrors(func(fleet.Mirror) bool { return true })
	} else if !p.AwaitsBase { // only they may have the writes that the archive lacks
		p.disposeOfMirrors()
	}
	var due []fleet.VolumeID
	p.next.Retired = slices.DeleteFunc(p.next.Retired, func(r fleet.Retired) bool {
		s := p.Volumes[r.Volume]
		switch {
		case r.Keep && !p.Cluster.Deleting && !s.OwnerDeleted && (!r.Deleting || !p.gone(r.Volume)), !slices.Contains(p.Cluster.Retired, r), s.Moving != nil:
		case mayReturn(r) && s.atHand() && !p.Cluster.Deleting:
		case p.Cluster.IsNamesakes(r.Volume):
			return !p.Cluster.Deleting // the ledger would take it for a sign that the deletion is over
		case p.holdsNamesake(r.Volume):
			return true
		case s.Where.Status == scheduling.Available && !p.Cluster.Deleting && Lingers(r, p.Machines[s.Where.Machine], p.Now):
		case s.Where.Status == scheduling.Available && !p.leaves(r.Volume):
			due = append(due, r.Volume)
		default:
			return p.gone(r.Volume)
		}
		return false
	})
	for i, r := range p.next.Retired {
		if slices.Contains(due, r.Volume) {
			p.dispose(&p.next.Retired[i])
		}
	}
}

// freeUnused destroys the retired volumes that never held a member, at once. Tries that fail must not
// use up the room that other clusters need. The record may be old, so the volume must be seen to be blank.
func (p *planner) freeUnused() {
	if p.Cluster.Deleting {
		return
	}
	unused := func(r fleet.Retired) bool {
		return r.Fresh && !r.Keep && p.Volumes[r.Volume].Moving == nil && slices.Contains(p.Cluster.Retired, r)
	}
	for _, r := range p.next.Retired {
		s := p.Volumes[r.Volume]
		deleting := slices.ContainsFunc(p.out.Steps, func(step Step) bool { return step.Volume == r.Volume })
		blank := s.atHand() && s.Agent.Identity == (fleet.Identity{}) && !s.Agent.Running && (s.Agent.Fault == nil || s.Agent.Fault.Reason == fleet.Empty)
		if unused(r) && blank && !deleting && s.Where.Status == scheduling.Available {
			p.destroy(r.Volume, admission.Repair)
		}
	}
	p.next.Retired = slices.DeleteFunc(p.next.Retired, func(r fleet.Retired) bool { return unused(r) && p.gone(r.Volume) })
}

// holdsNamesake reports whether the volume of a deleted cluster has since been made again, for another of
// that name. Only names with no tag were ever used twice, and only an old ledger has both on record.
func (p *planner) holdsNamesake(v fleet.VolumeID) bool {
	c, agent := p.Cluster, p.Volumes[v].Agent
	return c.Deleting && c.KnowsUID() && !v.Tagged() && agent != nil && agent.Identity.Volume == v && agent.Identity.UID != c.UID
}

// deleteCluster seals the members that it can, and destroys every volume but those with another cluster's data. The record stays until no
// member can answer a client (rule 11): it is all that keeps the name from being used again.
func (p *planner) deleteCluster() {
	c := p.Cluster
	p.next.CloseForDeletion()
	p.out.Verdict = Repair
	if len(c.Members) > 0 {
		sealed := c.Generation == 0
		if !sealed {
			sealed = p.takeTestimony(c.Generation)
		}
		if !sealed {
			p.conclude("The cluster is being deleted, and its members are being sealed.")
			return
		}
		if c.OwesLastWrites() && !p.destroyedBeforeRebuild() {
			p.storeLastWrites()
			return
		}
		p.next.Fenced = p.fence(false).Kind == fence.Holds
		for _, m := range c.Members {
			p.next.Retire(m, "the cluster was deleted", false)
		}
	}
	p.deleteRetired()
	p.conclude("The cluster is being deleted, with %d volumes to go.", len(ownRetired(p.next)))
	own := ownRetired(c)
	for _, r := range own {
		p.observe(p.beyondDeletion(r))
	}
	away := slices.DeleteFunc(slices.Clone(own), func(r fleet.Retired) bool { return !p.undeletable(r) })
	switch {
	case len(c.Members)+len(c.Mirrors) == 0 && len(away) > 0 && len(away) == len(own):
		p.giveUp(away)
	case len(c.Members)+len(own)+len(c.Mirrors) > 0:
	case c.Fenced || c.Opened == 0 && c.Hold == nil:
		p.out.Forget = true
	case c.ConfirmedStopped:
		p.out.Forget = p.waitForFence(fence.Fence{Kind: fence.AfterLease})
	case p.Policy.Clocks == fleet.ClocksRun:
		// With no volume left, no member renews another's lease. One may have gone on with its files open.
		f := fence.ByWardens(p.wardensServe())
		p.out.Forget = p.waitForFence(f)
		if f.Kind == fence.NeedsWord {
			p.conclude("The cluster's volumes are gone, but %s. Once they are off, delete it again with --confirm-stopped.", f.Why)
		}
	default:
		p.conclude("The cluster's volumes are gone, but no majority of its members was sealed, and a paused one would wake and go on serving. Once they are off, delete it again with --confirm-stopped.")
	}
}

// ownRetired leaves out a namesake's volumes, which a rebuild puts on record if it can't read them.
func ownRetired(c fleet.Cluster) []fleet.Retired {
	return slices.DeleteFunc(slices.Clone(c.Retired), func(r fleet.Retired) bool { return c.IsNamesakes(r.Volume) })
}

// undeletable reports whether only a person, or a machine's return, can let a volume be destroyed.
func (p *planner) undeletable(r fleet.Retired) bool {
	return p.next.HasRetired(r.Volume) && (p.leaves(r.Volume) || p.lasted(p.beyondDeletion(r)) || p.spared(r.Volume) != "")
}

// leaves reports whether the order to delete the cluster does not cover a volume, which may be ahead of the backup store.
func (p *planner) leaves(v fleet.VolumeID) bool {
	return p.Cluster.Partial.Leaves(fleet.Copy{Volume: v})
}

// beyondDeletion holds while a volume is out of reach, or can't be read before it is destroyed.
func (p *planner) beyondDeletion(r fleet.Retired) watch {
	s := p.Volumes[r.Volume]
	underWay := s.Moving != nil || slices.ContainsFunc(p.out.Steps, func(step Step) bool { return step.Volume == r.Volume && step.Schedule != "" })
	unread := s.DeleteRefused != nil || !s.atHand() && !underWay && s.Where.Status == scheduling.Available
	return p.watchOf(stranded, r.Volume, unread || s.Where.Status == scheduling.Unreachable, replaceGrace)
}

// giveUp ends a deletion that waits only for volumes that are spared or out of reach. Their members could come back with
// them, and their data stays, so it takes a person's word.
func (p *planner) giveUp(away []fleet.Retired) {
	if p.Cluster.ConfirmedStopped {
		p.out.Forget = p.Cluster.Fenced
		if !p.Cluster.Fenced {
			p.out.Forget = p.waitForFence(fence.Fence{Kind: fence.AfterLease})
		}
		return
	}
	block := fleet.Block{Cause: fleet.OutOfReach, Need: len(away), Why: "it is being deleted, and some volumes can't be reached to be destroyed"}
	for _, r := range away {
		block.Missing = append(block.Missing, r.Volume)
	}
	p.out.Verdict, p.out.Block = Blocked, &block
	if i := slices.IndexFunc(away, func(r fleet.Retired) bool { return p.spared(r.Volume) != "" }); i >= 0 {
		why := p.spared(away[i].Volume)
		block.Cause, block.Why = fleet.Foreign, "it is being deleted, and "+why
		p.conclude("The deletion waits for %v. %s, and is destroyed once you empty it or delete that cluster. If their members are off for good, "+
			"`requorum delete %s --destroy-data --confirm-stopped` frees the name, and leaves those volumes for you to destroy.",
			block.Missing, why, p.Cluster.Spec.Name)
		return
	}
	p.conclude("The deletion waits for %v, which are out of reach or can't be read. If their members are off for good, `requorum delete %s --destroy-data --confirm-stopped` "+
		"frees the name, and leaves those volumes for you to destroy.", block.Missing, p.Cluster.Spec.Name)
}

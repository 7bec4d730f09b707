package plan

import (
	"cmp"
	"fmt"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// What the planner does about a record that may be old, or was rebuilt (rule 16).

// contradiction says how a volume knows more than the record, or is empty. One that is
// being detached is of no other use, and still says that much.
func (p *planner) contradiction(heard map[fleet.VolumeID]Seen) (why string) {
	for _, m := range p.Cluster.Members {
		if agent := heard[m.Volume].Agent; agent != nil && agent.Identity.Volume == m.Volume {
			why = cmp.Or(why, p.Cluster.Contradiction(fleet.Marks{Identity: agent.Identity, SealedThrough: agent.SealedThrough, Opened: agent.Opened}), p.releasedMirror(m, agent))
		}
		why = cmp.Or(why, p.sealedMirror(m))
	}
	for _, r := range p.Cluster.Retired {
		why = cmp.Or(why, p.sealedBase(r, heard[r.Volume].Agent))
	}
	return why
}

// hold stops all work on a record that is contradicted, and keeps what the volumes showed for the ledger's survey.
func (p *planner) hold(heard map[fleet.VolumeID]Seen) {
	c := &p.next
	c.Contradict(p.contradiction(heard))
	for _, m := range p.Cluster.Members {
		agent := heard[m.Volume].Agent
		own := agent != nil && agent.Identity.UID == c.UID && agent.Identity.Volume == m.Volume
		if p.sealedMirror(m) != "" || own && agent.SealedThrough >= c.Generation {
			c.Sighted.NoteSeal(c.Identity(m))
		}
		if own && agent.Opened > c.Opened {
			c.Sighted.Later = max(c.Sighted.Later, agent.Opened)
		}
	}
	p.blockOn(c.Hold.Block())
}

// sealedBase says how a retired volume shows that the generation was closed, or is empty. With a sealed
// mirror it could begin the next one a second time. After a rebuild its seal may be a lost ledger's.
func (p *planner) sealedBase(r fleet.Retired, agent *message.VolumeState) string {
	c := p.Cluster
	if agent == nil || agent.Identity.UID != c.UID || agent.Identity.Volume != r.Volume || r.Keep || c.Phase == fleet.Closing || len(c.Skipped) > 0 ||
		max(agent.Identity.Generation(), r.Member.Generation()) >= c.Generation || agent.SealedThrough < c.Generation {
		return ""
	}
	return fmt.Sprintf("it never closed generation %d, for which volume %s is sealed", agent.SealedThrough, r.Volume)
}

// releasedMirror says how a member's notes show a release that the record lacks, or is empty. That mirror
// would pass for evidence, and the member has promised more since.
func (p *planner) releasedMirror(m fleet.Member, agent *message.VolumeState) string {
	for _, id := range agent.Mirrors.Released {
		if on := p.Cluster.Mirror(id); on != nil && on.State == fleet.InForce {
			return fmt.Sprintf("it never released mirror %s, for which %s no longer waits", id, m.Volume)
		}
	}
	return ""
}

// sealedMirror says how a member's mirror shows that its generation was closed, or is empty. To release
// that one would revive a majority that has been replaced.
func (p *planner) sealedMirror(m fleet.Member) string {
	if state := p.Volumes[m.Volume].word(); state != nil && p.Cluster.Phase != fleet.Closing && !p.Cluster.Will.Unsettled() {
		for _, s := range state.Mirrors {
			if on := p.Cluster.Mirror(s.ID); s.Sealed && (on == nil || on.State != fleet.Released) {
				return fmt.Sprintf("it never closed generation %d, for which the mirror of %s is sealed", p.Cluster.Generation, m.Volume)
			}
		}
	}
	return ""
}

// retireStrangers retires a member's volume that comes back from a generation which the record has no
// part in: one that a rebuild skipped, or one that an old ledger gave up as never opened, though it did.
// Its log must not pass for this history's, and may have writes that are nowhere else.
func (p *planner) retireStrangers() (retired bool) {
	c := p.Cluster
	for _, m := range c.Members {
		agent := p.Volumes[m.Volume].Agent
		if agent == nil || agent.Identity.UID != c.UID || agent.Identity.Volume != m.Volume || m.Volume == c.Origin.Source && c.Phase == fleet.Opening {
			continue
		}
		if c.Lapsed.Has(agent.Identity.Generation()) {
			if c.Phase == fleet.Closing { // it may yet be put back
				continue
			}
			p.next.Retire(m, "it holds the generation of an override that lapsed", false)
			p.conclude("%s is replaced, since it holds the generation of an override that lapsed.", m.Volume)
			return true
		}
		misjudged := m.Role == fleet.Joining && m.Former != 0 && c.Origin.After != 0 && c.Origin.After < agent.Opened && agent.Opened < c.Generation
		if g := agent.Identity.Generation(); misjudged || c.WasSkipped(g) {
			p.next.Retire(m, fmt.Sprintf("it holds generation %d, which the ledger lost", g), true)
			p.conclude("%s is kept aside, since it holds generation %d, which the ledger lost.", m.Volume, g)
			return true
		}
	}
	return false
}

// recallJoined corrects a member that the record calls fresh, and a log shows to have joined. Only an old
// ledger has one. It may be a voter whose evidence is needed, and it must never be made again from nothing.
func (p *planner) recallJoined() (corrected bool) {
	for _, witness := range p.Cluster.Members {
		t := p.Volumes[witness.Volume].testimony()
		if t == nil || t.Disk == nil || t.Identity.UID != p.Cluster.UID {
			continue
		}
		peers := slices.Concat(evidence.Memberships(*t.Disk, 0)...)
		for i, m := range p.next.Members {
			if _, joined := peers.Find(m.ID); joined && m.Fresh && m.Role == fleet.Joining {
				p.next.Members[i].Fresh, corrected = false, true
				p.conclude("%s has joined, though the record did not say so.", m.Volume)
			}
		}
	}
	return corrected
}

// unproved waits for the ledger to prove the record. Only an override goes on meanwhile, however many
// volumes testify: they may be those of a generation that was replaced.
func (p *planner) unproved() {
	c, doubt := p.Cluster, p.Cluster.Hold.Block()
	// The ledger's next survey will read a volume that has returned, and may need no override.
	stale := slices.ContainsFunc(doubt.Missing, p.showsData)
	switch {
	case c.Contradicted():
		p.blockOn(doubt)
	case c.Override != nil && p.belowStore():
		p.leapPastStore()
	case c.Override != nil:
		testified := p.takeTestimony(c.Generation)
		p.override(p.evidence(), testified && !stale, nil)
	default:
		var testified bool
		pending := p.putBack()
		if !pending {
			testified = p.takeTestimony(p.sealInDoubt())
			p.sealOutrun()
		}
		if stale {
			p.blockOn(doubt)
			return
		} else if !testified && c.Blocked != nil {
			p.blockOn(c.Blocked)
			return
		}
		all := p.evidence()
		verdict := evidence.Foresee(all)
		offer := evidence.Blocked(all, verdict, p.Backup)
		offer.Why, offer.Cause, offer.Missing, offer.Need = doubt.Why, doubt.Cause, doubt.Missing, doubt.Need
		// The survivors may be serving. What they go on to commit is kept too, and changes no plan.
		if offer.Source != "" && !offer.Superseded {
			offer.Plan, offer.Reach = "s", fleet.Position{}
		}
		offer.Plan = doubt.Plan + offer.Plan
		p.blockOn(&offer)
	}
}

// sealInDoubt is the generation to seal while the record is unproved, or zero.
func (p *planner) sealInDoubt() fleet.Generation {
	if c := p.Cluster; c.Phase == fleet.Closing && c.Hold.Seals() {
		return c.Generation
	}
	return 0
}

// sealOutrun stops each member that runs on, though another copy has shown a later generation, or a commit that no voter has.
func (p *planner) sealOutrun() {
	c := p.Cluster
	latest := max(c.Opened, c.Sighted.Later)
	if p.Backup != nil {
		latest = max(latest, p.Backup.Applied.Term.Generation())
	}
	lacksCommit := c.Sighted.Committed.Index != 0 && !slices.ContainsFunc(c.Members, func(m fleet.Member) bool {
		t := p.Volumes[m.Volume].testimony()
		return t == nil || t.Disk == nil || t.Disk.Log.Holds(c.Sighted.Committed)
	})
	for _, m := range c.Members {
		agent := p.Volumes[m.Volume].Agent
		if agent == nil || !agent.Running || agent.Identity.UID != c.UID || agent.Identity.Volume != m.Volume {
			continue
		}
		g := agent.Identity.Generation()
		if outrun := g < latest || lacksCommit && g == c.Sighted.Committed.Term.Generation(); outrun && agent.SealedThrough < g && p.sealInDoubt() < g {
			p.out.Steps = slices.DeleteFunc(p.out.Steps, func(s Step) bool { return s.Volume == m.Volume && s.Testify != nil })
			p.testify(m.Volume, g, admission.Down)
		}
	}
}

func (p *planner) blockOn(b *fleet.Block) {
	p.out.Verdict, p.out.Block = Blocked, b
	p.conclude("The cluster is blocked: %s.", b.Why)
}

// begin makes a cluster's first generation, or makes it again from nothing. An old ledger may take one
// that has opened for one that failed, so no volume that could show that is given up unread.
func (p *planner) begin() {
	c := p.Cluster
	made := p.members(func(m fleet.Member) bool { return p.Volumes[m.Volume].Where.Version != 0 })
	missing := slices.DeleteFunc(slices.Clone(made), func(m fleet.Member) bool { return p.Volumes[m.Volume].atHand() })
	unread := slices.DeleteFunc(slices.Clone(missing), func(m fleet.Member) bool { return p.gone(m.Volume) })
	witnessed := slices.ContainsFunc(made, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return s.atHand() && s.Agent.Identity == c.Identity(m) && s.Agent.Starts > 0
	})
	if len(missing) < fewestCopies {
		unread = nil
	}
	if len(unread) > 0 && !witnessed {
		for _, m := range unread {
			p.bring(m, admission.Repair)
		}
		p.conclude("Generation %d failed, and the cluster begins again once one of its volumes shows that it never opened.", c.Generation)
		return
	}
	p.decide(fleet.Case{UID: c.UID}, fleet.Origin{Backup: c.Spec.Seed, MinRevision: max(c.History, c.LeapPast)}, "the cluster is new", nil)
	for i, r := range p.next.Retired {
		p.next.Retired[i].Keep = r.Keep || slices.ContainsFunc(unread, func(m fleet.Member) bool { return m.Volume == r.Volume })
	}
}

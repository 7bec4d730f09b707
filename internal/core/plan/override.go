package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
)

// override carries out a recorded override, once the members that it gives up on can no longer
// answer anyone (rule 11).
func (p *planner) override(c fleet.Case, testified bool, coming []fleet.Member) {
	o := *p.Cluster.Override
	if evidence.Overtaken(c, o.Block) {
		p.next.Override = nil
		p.conclude("The override has lapsed: the cluster has committed more since plan %s was accepted.", o.Plan)
		return
	}
	for _, m := range coming {
		p.bring(m, admission.Down)
	}
	p.next.FenceThrough = p.Cluster.NextGeneration() - 1 // for good, even if the override lapses
	f := p.fence(o.ConfirmedStopped)
	holds := p.waitForFence(f)
	overdue := p.wait(p.watchOf(awaited, "", testified && len(coming) > 0, blockGrace))
	if !testified || len(coming) > 0 && !overdue {
		p.conclude("The override waits for the remaining volumes to be sealed and read.")
		return
	}
	origin, refusal := evidence.Overridden(c, o)
	void := p.wait(p.watchOf(failing, "", refusal != nil, replaceGrace))
	cramped := false
	if refusal == nil && f.Kind != fence.NeedsWord && holds && p.stillServing() == "" {
		cramped = p.waitForMachines(origin.Source)
	}
	switch {
	case void:
		p.next.Override = nil
		if p.next.Dissenter(o.Keep) != nil {
			p.next.Dissenter(o.Keep).Differs = nil // so that it is not offered again
		}
		p.conclude("The override is void: %s.", refusal.Detail)
	case refusal != nil:
		p.conclude("The override waits: %s.", refusal.Detail)
	case f.Kind == fence.NeedsWord:
		// Only a person or a missing volume ends this wait, so it must not pass for a recovery under way.
		p.out.Verdict, p.out.Block = Blocked, &o.Block
		p.conclude("The override waits: %s. Once those are off, override again with --confirm-stopped.", f.Why)
	case holds && p.stillServing() != "":
		p.conclude("The override waits: %s, which it gives up, still serves. Stop it, or bring its agent back.", p.stillServing())
	case cramped:
		p.conclude("The override waits for machines: it opens on two voters, and too few live ones have room. It is withdrawn if the cluster can be recovered first.")
	case holds:
		p.decide(c, origin, "overridden by "+o.By+": "+o.Block.Why, &o)
	}
}

// waitForMachines waits while an override lacks them, and a moment longer: a host is seen to be live before its volumes answer.
func (p *planner) waitForMachines(source fleet.VolumeID) (waiting bool) {
	lack, lacks := Condition{timer: cramped, Generation: p.Cluster.Generation}, p.lacksMachines(source)
	if !lacks && !p.ran(lack) {
		return false
	}
	p.startTimer(lack)
	settled := p.wait(p.watchOf(roomy, "", !lacks, settleGrace))
	return !settled
}

// lacksMachines reports whether an override from a volume, or else from a backup, could not open. Its loss is then
// left undecided, since the missing members may return before a client gains anything by it.
func (p *planner) lacksMachines(source fleet.VolumeID) bool {
	able := map[fleet.MachineID]bool{}
	for v, s := range p.Volumes {
		// The place of a volume that was never used comes free.
		m := p.next.Member(v)
		unused := m != nil && m.Fresh || slices.ContainsFunc(p.next.Retired, func(r fleet.Retired) bool { return r.Volume == v && r.Fresh && !r.Keep })
		if v == source || unused && s.atHand() {
			able[s.Where.Machine] = true
		}
	}
	for id, m := range p.Machines {
		if len(able) >= fewestCopies {
			break
		} else if m.hasRoom() {
			able[id] = true
		}
	}
	return len(able) < fewestCopies
}

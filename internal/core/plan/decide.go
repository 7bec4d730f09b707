package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/recovery"
)

// closing seals and hears the volumes of a closed generation until they prove a source.
func (p *planner) closing() {
	c := p.Cluster
	if c.Opened == 0 {
		p.begin()
		return
	}
	if c.Unopened() && c.Origin.Backup != nil && !c.Origin.FromArchive() && c.Override == nil {
		p.decide(p.evidence(), c.Origin, "the backup that the override chose is restored again", nil)
		return
	}
	p.noteDown()
	if c.Blocked == nil { // a pass that has no verdict yet can't tell whether a keeper is needed
		p.observe(watch{Condition: p.keeperWait(), holds: unknown})
	}
	testified := p.takeTestimony(c.Generation)
	evidenceNow, verdict, premature := p.judgeClosed(testified)
	if c.Override != nil && !c.Override.GivesWay() {
		verdict, premature = evidence.Verdict{Need: len(c.Members) + 1}, false // no majority speaks for copies that differ
	}
	waiting := false
	if verdict.Origin != nil {
		waiting = p.waitForKeeper(evidenceNow, testified)
	}
	if waiting {
		p.noteStandIns(evidenceNow) // a keeper that has answered may not last the wait
		p.conclude("Generation %d is closed, and waits for a mirror, which would show if a volume has gone back.", c.Generation)
		return
	}
	if verdict.Origin != nil {
		waiting = p.waitForWitness(*verdict.Origin)
	}
	if verdict.Origin != nil && !waiting {
		p.decide(evidenceNow, *verdict.Origin, verdict.Why, nil)
		return
	}
	coming := p.coming(verdict)
	switch {
	case verdict.Origin != nil:
		p.conclude("Generation %d is closed, and waits a moment for one more log to be read.", c.Generation)
	case !testified && c.Blocked == nil:
		p.gather(coming, 0) // as hedges: one of those at hand may hang, or be too full to seal
		p.conclude("Generation %d is closed, and its volumes are being sealed and read.", c.Generation)
	case len(coming) >= verdict.Need:
		p.gather(coming, verdict.Need)
	case premature:
		p.conclude("Generation %d is closed, and a volume that failed is tried again once the others have been read.", c.Generation)
	case c.Override != nil:
		p.override(evidenceNow, testified, coming)
	default:
		p.block(verdict, testified)
	}
}

// judgeClosed says whether a closed generation can go on with no loss, from its volumes or else from the store.
func (p *planner) judgeClosed(testified bool) (_ fleet.Case, _ evidence.Verdict, premature bool) {
	found, verdict, premature := p.judge(testified)
	if testified {
		found, verdict = p.orFromArchive(found, verdict, evidence.Judge)
	}
	return found, verdict, premature
}

// coming are the volumes that could be brought to testify. Retired ones are fetched only for want of a base.
func (p *planner) coming(verdict evidence.Verdict) []fleet.Member {
	all := slices.Clone(p.next.Members)
	if verdict.NoBase {
		all = append(all, p.olderVolumes()...)
	}
	return slices.DeleteFunc(all, func(m fleet.Member) bool { return m.Fresh || !p.movable(m.Volume) })
}

func (p *planner) noteDown() { p.startTimer(Condition{timer: down}) }

// startUnknown goes by what was known when the outage was first dated.
func (p *planner) startUnknown() bool {
	if p.Cluster.DownSince.IsZero() {
		return p.Outage.StartUnknown
	}
	return p.Cluster.StartUnknown
}

func (p *planner) bytesOf(origin fleet.Origin) int64 {
	if origin.FromArchive() {
		return p.Archive.Bytes
	}
	if origin.Backup != nil {
		return origin.Backup.Bytes
	}
	if t := p.Volumes[origin.Source].testimony(); t != nil && t.Disk != nil {
		return t.Disk.Bytes
	}
	return 0
}

// decide begins the next generation (rule 5). Package recovery does that, but for the choice of machines.
func (p *planner) decide(c fleet.Case, origin fleet.Origin, why string, override *fleet.Override) {
	facts := p.facts(p.resting)
	d := facts.Begin(&p.next, recovery.Choice{
		Case: c, Origin: origin, Why: why, Override: override, Bytes: p.bytesOf(origin), At: p.Now, By: p.Operator,
		DownSince: cmp.Or(p.Cluster.DownSince, p.Outage.Began(p.before[Condition{timer: down}])), StartUnknown: p.startUnknown(),
	})
	if p.Cluster.Opened == 0 {
		p.recruitFirst()
		d.Origin.Source = p.firstLeader()
	} else if d.Origin.Source == "" {
		fresh := p.recruit("")
		d.Origin.Source = fresh.Volume
	}
	certificate := facts.Certify(&p.next, d)
	p.out.Certificate, p.out.Steps = &certificate, nil
	source := *p.next.Member(d.Origin.Source)
	p.mirrorSource(source)
	if origin.Hot { // it needs no look first
		p.do(source.Volume, admission.Down, p.carry(source))
	}
	p.conclude("Generation %d begins from %s: %s.", p.next.Generation, source.Volume, why)
}

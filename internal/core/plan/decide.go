package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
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

func (p *planner) floor(m fleet.Member) fleet.Floor {
	return p.Floors[p.Cluster.Identity(m).FloorKey()].Merge(fleet.Floor{Starts: m.Starts})
}

func (p *planner) noteDown() { p.startTimer(Condition{timer: down}) }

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

// renumber makes a member a joiner of the generation that is being decided.
func (p *planner) renumber(m *fleet.Member) {
	p.next.Serial++
	m.ID, m.Role, m.Starts = fleet.NewMemberID(p.next.Generation, p.next.Serial), fleet.Joining, 0
}

// recall makes a member again of a source that had been retired.
func (p *planner) recall(source fleet.VolumeID) {
	i := slices.IndexFunc(p.next.Retired, func(r fleet.Retired) bool { return r.Volume == source })
	if i < 0 {
		return
	}
	r := p.next.Retired[i]
	m := fleet.Member{Volume: source, Findings: fleet.Findings{Short: true, Failed: r.Failed}, Unwanted: r.Unwanted} // it is a base, and no evidence
	p.renumber(&m)
	p.next.Members, p.next.Retired = append(p.next.Members, m), slices.Delete(p.next.Retired, i, i+1)
}

// mayBeRebuilt reports whether a member is the source of a rebuild from the archive, and is not known to be blank.
// The record calls it fresh until it has run, and it has every write from its rewrite on.
func (p *planner) mayBeRebuilt(m fleet.Member) bool {
	o, s := p.Cluster.Origin, p.Volumes[m.Volume]
	blank := s.Where.Version == 0 || p.gone(m.Volume) || s.atHand() && s.Agent.Identity == fleet.Identity{} && s.Agent.Fault == nil
	return o.FromArchive() && m.Volume == o.Source && !blank
}

// keepRetired sets every retired volume aside, since an override deletes none: one that was replaced before
// the outage may be the only copy of some writes. It returns those of which the loss can be told.
func (p *planner) keepRetired() (setAside []fleet.VolumeID) {
	unproved := p.Cluster.Unproved != nil // any may then have writes that a forgotten override gave up
	for i, r := range p.next.Retired {
		if r.Keep || !unproved && (r.Fresh || r.Deleting || p.gone(r.Volume)) {
			continue
		}
		p.next.Retired[i].Keep = true
		if !unproved {
			setAside = append(setAside, r.Volume)
		}
	}
	return setAside
}

// noteVoters tells a salvage how many volumes it can do without, if the record shows who voted. A source that
// is not sound may lack writes that it once had, and so counts as unread.
func (p *planner) noteVoters(source fleet.VolumeID, sound bool) {
	old := p.Cluster
	loss := &p.next.Losses[slices.IndexFunc(p.next.Losses, func(l fleet.Loss) bool { return l.Opened == old.Opened })]
	if !old.Unopened() && old.Unproved == nil && old.Proposal == nil {
		loss.Voters = slices.DeleteFunc(slices.Clone(loss.Voters), func(v fleet.VolumeID) bool { return old.Member(v) == nil || old.Member(v).Role != fleet.Voter })
		loss.Spare = fleet.Majority(len(loss.Voters)) - 1
	}
	if !sound && !slices.Contains(loss.Unsound, source) {
		loss.Unsound, loss.Spare = append(slices.Clip(loss.Unsound), source), loss.Spare-1
	}
}

// decide begins the next generation (rule 5).
func (p *planner) decide(c fleet.Case, origin fleet.Origin, why string, override *fleet.Override) {
	old, next := p.Cluster, &p.next
	next.Begin()
	p.noteProvisional(origin, override)
	// Other volumes can rejoin only if the source's history carries on unchanged.
	carriesOn := origin.Kind() == fleet.SameHistory && origin.Log.Last.Index > 0
	problems := evidence.Judge(c).Problems
	if origin.Backup != nil {
		origin.Source = ""
	}
	origin.Bytes = p.bytesOf(origin)
	origin.After = old.Opened
	for _, m := range old.Members {
		if !carriesOn && m.Volume != origin.Source {
			p.retire(m, why, old.Unproved != nil || old.Opened != 0 && !m.Fresh && (override != nil || m.Former != 0) || override != nil && p.mayBeRebuilt(m))
			continue
		}
		kept := next.Member(m.Volume)
		if t := p.Volumes[m.Volume].testimony(); origin.Hot && m.Volume == origin.Source {
			next.Lineage, kept.Machine, kept.Starts = t.Identity.LineageOf(), t.Machine, t.Starts
		} else {
			p.renumber(kept)
		}
		if !old.Unopened() {
			kept.Former = m.ID
		}
		if problems[m.Volume] == nil && (m.Evict == nil || !m.Evict.Unwell) {
			kept.Evict = nil // it is sound and at hand, and the cluster needs it now; it can move later
		}
	}
	p.recall(origin.Source)
	var setAside []fleet.VolumeID
	if override != nil {
		setAside = p.keepRetired()
	}
	if origin.FromArchive() {
		p.makeWay(problems)
	}
	if old.Opened == 0 {
		p.recruitFirst()
		origin.Source = p.firstLeader()
	} else if origin.Source == "" {
		fresh := p.recruit("")
		origin.Source = fresh.Volume
	}
	origin.Source = cmp.Or(origin.Source, next.Members[0].Volume)
	source := next.Member(origin.Source)
	source.Role, source.Evict = fleet.Voter, nil
	next.Origin, p.out.Steps = origin, nil
	if origin.Kind() == fleet.NewHistory {
		next.ClearedBy = 0 // its log is new
		next.History, next.LeapPast = max(old.History, origin.MinRevision), 0
	}
	p.sortMirrors(override != nil)
	p.noteBaseless(origin)
	p.mirrorSource(*source)
	p.out.Certificate = &fleet.Certificate{
		Rules:   evidence.Rules,
		Cluster: old.Spec.Name, Generation: next.Generation, At: p.Now, By: p.Operator,
		DownSince: cmp.Or(old.DownSince, p.Outage.Began(p.before[Condition{timer: down}])), Case: withoutHints(c), Origin: origin, Why: why, Override: override,
	}
	next.Losses = old.Losses.After(*p.out.Certificate, setAside...)
	if override != nil {
		p.noteVoters(origin.Source, problems[origin.Source] == nil)
	}
	if origin.Hot { // it needs no look first
		p.do(source.Volume, admission.Down, p.carry(*source))
	}
	p.conclude("Generation %d begins from %s: %s.", next.Generation, origin.Source, why)
}

package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/evidence"
	"requorum/internal/fleet"
)

// closing seals and hears the volumes of a closed generation until they prove a source.
func (p *planner) closing() {
	c := p.Cluster
	if c.Opened == 0 {
		p.decide(fleet.Case{UID: c.UID}, fleet.Origin{Backup: c.Spec.Seed}, "the cluster is new", nil)
		return
	}
	if c.Generation != c.Opened && c.Origin.Backup != nil {
		p.decide(p.evidence(), c.Origin, "the backup that the override chose is restored again", nil)
		return
	}
	p.downSince()
	evidenceNow, verdict, premature := p.judge()
	if verdict.Origin != nil {
		p.decide(evidenceNow, *verdict.Origin, verdict.Why, nil)
		return
	}
	testified := p.takeTestimony(c.Generation)
	coming := p.members(func(m fleet.Member) bool { return !m.Fresh && p.movable(m.Volume) })
	switch {
	case !testified && c.Blocked == nil:
		p.gather(coming, 0) // as hedges: one of those at hand may hang, or be too full to seal
		p.conclude("Generation %d is closed, and its volumes are being sealed and read.", c.Generation)
	case len(coming) >= verdict.Need:
		p.gather(coming, verdict.Need)
	case premature:
		p.conclude("Generation %d is closed, and a volume that failed is about to be tried again.", c.Generation)
	case c.Override != nil:
		p.override(evidenceNow, testified, coming)
	default:
		p.block(verdict, testified)
	}
}

// evidence assembles the case. Among equally fresh logs the first wins, so the volumes that could
// start soonest come first.
func (p *planner) evidence() fleet.Case {
	c := p.Cluster
	all := fleet.Case{UID: c.UID, Opened: c.Opened, Closing: c.Generation, MinRevision: c.MinRevision, Floors: fleet.Floors{}}
	if c.Generation != c.Opened {
		all.Earlier = &c.Origin
	}
	for id, floor := range p.Floors {
		if id.Generation() == c.Opened {
			all.Floors[id] = floor
		}
	}
	rank := func(m fleet.Member) int {
		if m.Evict != nil {
			return 2
		}
		return min(p.progress(m.Volume), 1)
	}
	for _, m := range slices.SortedStableFunc(slices.Values(c.Members), func(a, b fleet.Member) int { return cmp.Compare(rank(a), rank(b)) }) {
		if m.Fresh && m.Role == fleet.Joining {
			continue // it was never proposed as a member, so waiting for it could not help
		}
		w := fleet.Witness{Volume: m.Volume, Member: m.Former, Unsound: m.Evict != nil && m.Evict.Unsound, Testimony: p.Volumes[m.Volume].testimony()}
		if w.Crashing, w.Gone = slices.Contains(p.resting, m), p.gone(m.Volume); w.Crashing {
			w.Failure = p.Volumes[m.Volume].RewriteFailed
		}
		if c.Generation == c.Opened {
			w.Member, all.Floors[m.ID] = m.ID, p.floor(m)
		}
		all.Witnesses = append(all.Witnesses, w)
	}
	return all
}

func (p *planner) floor(m fleet.Member) fleet.Floor {
	return p.Floors[m.ID].Merge(fleet.Floor{Starts: m.Starts})
}

func (p *planner) downSince() time.Time { return p.since(Condition{Name: "down"}) }

// override carries out a recorded override, once the members that it gives up on can no longer
// answer anyone (rule 11).
func (p *planner) override(c fleet.Case, testified bool, coming []fleet.Member) {
	o := *p.Cluster.Override
	for _, m := range coming {
		p.bring(m, admission.Down)
	}
	fenced, needsWord := p.fenced(c, o.ConfirmedStopped, testified)
	if !testified || len(coming) > 0 && !p.lasted("short", "", true, blockGrace) {
		p.conclude("The override waits for the remaining volumes to be sealed and read.")
		return
	}
	origin, refusal := evidence.Overridden(c, o)
	switch {
	case refusal != nil && p.lasted("void", "", true, replaceGrace):
		p.next.Override = nil
		p.conclude("The override is void: %s.", refusal.Detail)
	case refusal != nil:
		p.conclude("The override waits: %s.", refusal.Detail)
	case needsWord:
		// Only a person or a missing volume ends this wait, so it must not pass for a recovery under way.
		p.out.Verdict, p.out.Block = Blocked, &o.Block
	case fenced:
		p.decide(c, origin, "overridden by "+o.By+": "+o.Block.Why, &o)
	}
}

// fenced reports whether no member of the closed generation can answer a client any more, and
// if not, whether waiting is no use.
func (p *planner) fenced(c fleet.Case, confirmed, testified bool) (fenced, needsWord bool) {
	if c.Earlier != nil && c.Earlier.MinRevision != 0 {
		return true, false // by an earlier override
	}
	problems := evidence.Judge(c).Problems
	allStopped, anchor := true, fleet.VolumeID("")
	for _, m := range p.Cluster.Members {
		t := p.Volumes[m.Volume].testimony()
		stopped := t != nil && t.SealedThrough >= c.Closing && p.current(m, *t, problems[m.Volume])
		allStopped = allStopped && (stopped || m.Role == fleet.Joining && m.Former.Generation() != c.Opened)
		// A voter is marked for eviction before its removal is proposed, so one without the mark
		// is in every membership that may be in force, and no challenge succeeds without it.
		if stopped && m.Role == fleet.Voter && m.Evict == nil {
			anchor = m.Volume
		}
	}
	switch {
	case allStopped || confirmed && testified:
		// A member that was cut off from its disk may be alive, with a reply in hand.
		p.conclude("The override waits a moment, until no member that lost its disk can still reply.")
		return p.lasted("stopped", "", true, withDrift(api.ProofLife)), false
	case c.Earlier != nil:
		// A sealed majority has ended its commits, and so its renewals, but not its replies.
	case anchor == "":
		p.conclude("The override waits: no voter can be sealed, so it needs word that the missing members are stopped (override again with --confirm-stopped).")
		return false, true
	}
	wait := withDrift(p.Policy.Lease) - p.Now.Sub(p.since(Condition{Name: "fenced", Generation: c.Closing}))
	p.conclude("The override waits %s more for the missing members' leases to run out.", wait.Round(time.Second))
	return wait <= 0, false
}

// withDrift adds a tenth to a wait, for clocks that run at different rates.
func withDrift(d time.Duration) time.Duration { return d + d/10 }

// current reports whether sealing the volume stopped its member, and not just some copy of it. Bad
// data doesn't matter on the member's own machine, or under the manifest of its last start.
func (p *planner) current(m fleet.Member, t fleet.Testimony, problem *fleet.Refusal) bool {
	return problem == nil || t.Machine == m.Machine ||
		problem.Reason == fleet.Damaged && t.Identity == p.Cluster.Identity(m) && t.Starts >= p.floor(m).Starts
}

// decide begins the next generation (rule 5).
func (p *planner) decide(c fleet.Case, origin fleet.Origin, why string, override *fleet.Override) {
	old, next := p.Cluster, &p.next
	next.Generation, next.Phase, next.Proposal, next.Override = old.Generation+1, fleet.Opening, nil, nil
	// Other volumes can rejoin only if the source's history carries on unchanged.
	carriesOn := origin.MinRevision == 0 && origin.Log.Last.Index > 0
	problems := evidence.Judge(c).Problems
	origin.Copies = len(c.Witnesses) - len(problems)
	if origin.Backup != nil {
		origin.Source = ""
	}
	for _, m := range old.Members {
		if !carriesOn && m.Volume != origin.Source {
			p.retire(m, why, old.Opened != 0 && !m.Fresh && (override != nil || m.Former != 0))
			continue
		}
		next.Serial++
		kept := next.Member(m.Volume)
		kept.Copied = m.Copied || m.Role == fleet.Joining && m.Former == 0 // it has no keys yet
		kept.ID, kept.Role, kept.Starts = fleet.NewMemberID(next.Generation, next.Serial), fleet.Joining, 0
		if old.Generation == old.Opened {
			kept.Former = m.ID
		}
		if problems[m.Volume] == nil {
			kept.Evict = nil // it is sound and at hand, and the cluster needs it now; it can move later
		}
	}
	if origin.Backup != nil && next.Dispute != "" {
		next.EndDispute() // none of the copies that differed is used
	}
	if old.Opened == 0 {
		p.recruitFirst()
	} else if origin.Source == "" {
		p.recruit("")
	}
	origin.Source = cmp.Or(origin.Source, next.Members[0].Volume)
	source := next.Member(origin.Source)
	source.Role, source.Evict = fleet.Voter, nil
	next.Origin, next.MinRevision, p.out.Steps = origin, max(old.MinRevision, origin.MinRevision), nil
	p.out.Certificate = &fleet.Certificate{
		Cluster: old.Spec.Name, Generation: next.Generation, At: p.Now, By: p.Operator,
		DownSince: cmp.Or(old.DownSince, p.before[Condition{Name: "down"}]), Case: c, Origin: origin, Why: why, Override: override,
	}
	p.conclude("Generation %d begins from %s: %s.", next.Generation, origin.Source, why)
}

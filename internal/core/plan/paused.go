package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A paused cluster is neither recovered nor repaired. This file has the six things that go on all the same:
//
//   - A will that took effect before the pause runs its course, since its heir may be serving. None is contested.
//   - An override lapses if the cluster serves again. It would otherwise wait for the next outage.
//   - A cluster that is held behind the store is sealed, since its voters would renew each other's leases.
//   - A mirror that holds its member up is released. It is the fleet's own doing, and must not shut a cluster whose voters run.
//   - Members are told the spec's limits and clientCA. A person has asked for those, and may be shutting somebody out.
//   - The record says whether the cluster is down or blocked, so that people see which will not come back when the pause ends.

// pausedGrace is how long a paused cluster must be down before its volumes are read, and its record says so.
const pausedGrace = 5 * time.Second

// DueInPause reports whether any of those may be needed, going by the record and the reports.
func DueInPause(c *fleet.Cluster, reports detect.Survey, sight detect.Sight) bool {
	runs := func(m fleet.Member) bool {
		seen := sight(m.Machine, m.Volume)
		return seen.Known && seen.Running && !seen.Sealed
	}
	switch {
	case c.Will.At(fleet.WillInEffect) && c.Hold == nil:
		return true
	case c.Deleting:
		return false
	case c.Override != nil:
		return lapsesInPause(c, reports)
	case c.Hold != nil:
		return c.BehindStore() && slices.ContainsFunc(c.Members, runs)
	}
	return mayBeDown(c, reports) || reports.Stalled || reports.Misadmits
}

// lapsesInPause goes by the reports, which is enough to veto a step (rule 1). A cluster whose copies differ has a
// quorum all along, and so may one that a person restores.
func lapsesInPause(c *fleet.Cluster, reports detect.Survey) bool {
	return c.Override.GivesWay() && c.Dispute == "" && !reports.Down()
}

func mayBeDown(c *fleet.Cluster, reports detect.Survey) bool {
	return c.Blocked != nil || !c.DownSince.IsZero() || c.Phase != fleet.Open || reports.Down() || reports.Barred
}

// nextInPause is Next for a paused cluster. It keeps only its own timer, since no wait for a recovery runs in a pause.
func nextInPause(o Observation, memory Memory) Decision {
	p := &planner{Observation: o, before: Memory{}, next: o.Cluster.Clone(), out: Decision{Memory: Memory{}, Verdict: None}}
	p.Volumes = withoutLeaving(o.Volumes)
	if since, isDown := memory[Condition{timer: down}]; isDown {
		p.before[Condition{timer: down}] = since
	}
	p.conclude("The cluster is paused.")
	switch c := &p.Cluster; {
	case c.Will.At(fleet.WillInEffect) && c.Hold == nil:
		p.awaitHeir()
	case c.Deleting:
	case c.Override != nil && lapsesInPause(c, o.Reports):
		p.next.Override, p.next.Blocked = nil, c.Hold.Block()
		p.conclude("The override has lapsed, since the paused cluster serves again.")
	case c.Override != nil:
	case c.BehindStore():
		p.sealBehindStore(func(m fleet.Member) bool {
			agent := p.Volumes[m.Volume].Agent
			return agent != nil && agent.Running && agent.SealedThrough < c.Generation
		})
	case c.Hold == nil:
		p.unstall()
		p.tellWhomToAdmit(admission.Background)
		p.noteDownInPause(o)
	}
	return p.decision()
}

// unstall releases mirrors as a pass with no quorum does. One that holds back a start still needs the proof of a
// quorum, since no recovery can read it instead.
func (p *planner) unstall() {
	if p.Cluster.Phase == fleet.Open && p.Reports.Stalled && !p.Reports.Stricken() {
		p.confirmMirrors()
		p.adjustMirrors(nil, p.alone)
	}
}

// noteDownInPause puts on record what the first pass after the pause would find.
func (p *planner) noteDownInPause(o Observation) {
	c, reports, isDown := &p.Cluster, p.Reports, Condition{timer: down}
	noted := c.Blocked != nil || !c.DownSince.IsZero()
	overdue := p.wait(watch{isDown, answerOf(mayBeDown(c, reports)), pausedGrace})
	if !overdue && !noted {
		return
	}
	o.Paused = false
	would := Next(o, nil)
	if would.Verdict == Recover || would.Verdict == Blocked {
		p.readInPause()
	}
	p.out.WantsArchive = would.WantsArchive
	if would.Block != nil {
		p.out.Verdict, p.out.Block = Blocked, would.Block
	}
	if would.Block == nil || c.Blocked == nil || would.Block.Plan != c.Blocked.Plan {
		p.next.Blocked = would.Block
	}
	switch {
	case would.Block == nil && c.Phase == fleet.Open && c.Dispute == "" && !reports.Down() && !reports.Barred:
		p.next.EndOutage(p.Outage)
	case c.DownSince.IsZero() && (would.Block != nil || !reports.MayServe() || reports.Barred):
		p.next.DownSince = p.Outage.Began(p.began(isDown))
	}
}

// readInPause takes testimony, and leaves the volumes otherwise alone: none is sealed, scrubbed or put back.
func (p *planner) readInPause() {
	asked := len(p.out.Steps)
	p.takeTestimony(0)
	for _, s := range p.out.Steps[asked:] {
		if s.Testify != nil {
			*s.Testify = message.TestifyRequest{VolumeRef: s.Testify.VolumeRef}
		}
	}
}

// sealBehindStore stops some members of a cluster that is held behind the store. With no look, it goes by the record's machines.
func (p *planner) sealBehindStore(wanted func(fleet.Member) bool) {
	for _, m := range p.members(wanted) {
		seal := &message.TestifyRequest{VolumeRef: message.VolumeRef{UID: p.Cluster.UID, Volume: m.Volume}, Seal: p.Cluster.Generation}
		p.do(m.Volume, admission.Down, Step{Machine: p.machineOf(m), Testify: seal})
	}
}

package plan

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A hot recovery freezes the running survivor, tops it up, and carries it into the next generation in
// the same process (rules 13 and 14). Any trouble abandons that generation, and the next begins cold.

const (
	// witnessGrace: the evidence would do for a cold start, and a member that could keep running has yet to testify.
	witnessGrace = time.Second
	// carryGrace: the source has not committed. It outlasts the replay of a tail of 100,000 entries.
	carryGrace = 20 * time.Second
	// carryRetryGrace: each try at carrying it fails, with no finding.
	carryRetryGrace = 2 * time.Second
)

// mayFreeze reports whether a volume's member is worth keeping alive through its seal.
func (p *planner) mayFreeze(v fleet.VolumeID) bool {
	c, m := p.Cluster, p.Cluster.Member(v)
	mayLead := m != nil && m.Role != fleet.Joining && !m.Short && !p.givenUp(*m)
	return (mayLead || p.mayReturnRunning(v)) && (c.Generation == c.Opened || c.Will != nil && c.Hold == nil) && c.Override == nil && !c.Deleting && c.Dispute == ""
}

// waitForWitness holds a verdict that would do, for testimony that is on its way.
func (p *planner) waitForWitness(origin fleet.Origin) (waiting bool) {
	for _, w := range p.testimonyDue(origin) {
		over := p.wait(w)
		if !over {
			return true
		}
	}
	return false
}

func (p *planner) testimonyDue(origin fleet.Origin) (due []watch) {
	for _, m := range p.Cluster.Members {
		s := p.Volumes[m.Volume]
		unheard := s.testimony() == nil || s.testimony().SealedThrough < p.Cluster.Generation
		if !origin.Hot && s.atHand() && s.Agent.Running && p.mayFreeze(m.Volume) && unheard {
			due = append(due, p.watchOf(untestified, m.Volume, true, witnessGrace))
		}
	}
	// A lone voter's volume is a majority, and its mirror the only other disk that would show it to have gone back.
	lone := slices.ContainsFunc(origin.Memberships, func(m fleet.Membership) bool { return len(m.Voters()) == 1 })
	for _, mirror := range p.Cluster.InForce(p.Cluster.Opened) {
		// A volume that lacks the tail must be known to be short or not, in case that tail is never fetched.
		t := p.Volumes[mirror.Of.Volume].testimony()
		behind := t != nil && !t.Running && t.Disk != nil && t.Disk.Log.Last.Compare(origin.Log.Last) < 0
		if (lone || behind) && p.heard(mirror) && p.mirrorTestimony(mirror) == nil && !p.Machines[mirror.Keeper].Suspect {
			due = append(due, p.silenceOfMirror(mirror, hungGrace))
		}
	}
	// A survivor that is being put back after a lapsed override can then rejoin with its data.
	for _, m := range p.Cluster.Members {
		if p.toPutBack(m.Volume) != 0 && p.Volumes[m.Volume].testimony() == nil {
			due = append(due, p.watchOf(untestified, m.Volume, true, hungGrace))
		}
	}
	return due
}

// carrying takes a frozen source into its generation.
func (p *planner) carrying() {
	c := p.Cluster
	m := p.source()
	p.observe(p.carryFailure(m), p.carryStall(m))
	if why := p.uncarried(m); why != "" {
		if p.tooSlow(m) {
			p.next.Member(m.Volume).Failed = c.Generation
		}
		p.close(why)
		return
	}
	p.do(m.Volume, admission.Down, p.carry(m))
	p.conclude("Generation %d waits for its source, %s, to be topped up and lead.", c.Generation, m.Volume)
}

func (p *planner) carry(source fleet.Member) Step {
	c := p.next
	to := c.Identity(source)
	return Step{Carry: &message.CarryRequest{From: to.In(c.Opened, c.Lineage), To: to, Origin: c.Origin, Mirrors: p.mirrorNotes(source)}}
}

// uncarried returns why the source can't be expected to lead in the same process, or "".
func (p *planner) uncarried(m fleet.Member) string {
	s := p.Volumes[m.Volume]
	failed := s.RewriteFailed
	switch {
	case p.silent(m.Volume) && s.Member == nil, s.Where.Machine != m.Machine:
		return fmt.Sprintf("%s fell silent before the cluster opened", m.Volume)
	case s.Agent != nil && (!s.Agent.Running || s.Agent.Starts != m.Starts):
		return fmt.Sprintf("The process of %s ended before the cluster opened", m.Volume)
	case failed != nil && (definite(failed.Reason) || failed.Reason == fleet.Mismatch), p.lasted(p.carryFailure(m)):
		return fmt.Sprintf("%s could not be carried on (%v)", m.Volume, failed)
	case p.lasted(p.carryStall(m)):
		return fmt.Sprintf("%s did not come to lead", m.Volume)
	}
	return p.tailLost()
}

func (p *planner) carryFailure(m fleet.Member) watch {
	return p.watchOf(failing, m.Volume, p.Volumes[m.Volume].RewriteFailed != nil, p.unlessFull(m, carryRetryGrace))
}

func (p *planner) carryStall(m fleet.Member) watch {
	return p.watchOf(stalled, m.Volume, !p.fillsMirror(m) && !p.atLongEntry(m), carryGrace)
}

// lacksTail reports whether the source may still need the logs that its tail comes from.
func (p *planner) lacksTail() bool {
	c := p.Cluster
	if c.Phase != fleet.Opening || len(c.Origin.Tail) == 0 {
		return false
	}
	source := p.source()
	return source.Volume != "" && !p.holds(source) && (c.Origin.Hot || p.unbornSource(source))
}

// donates reports whether a volume must stay as and where it is, until its part of the tail has been read.
func (p *planner) donates(m fleet.Member) bool {
	return p.lacksTail() && slices.ContainsFunc(p.Cluster.Origin.Tail, func(s fleet.Stretch) bool { return s.Volume == m.Volume })
}

// tailLost returns why the source can't get its tail, or "".
func (p *planner) tailLost() string {
	if !p.lacksTail() {
		return ""
	}
	for _, s := range p.Cluster.Origin.Tail {
		if p.Machines[s.Machine].Silent || s.Volume != "" && p.Volumes[s.Volume].Where.Machine != s.Machine {
			return fmt.Sprintf("The entries after %v were lost with %s before the source had them", s.After, s.Machine)
		}
		if t, said := p.Mirrors[s.Mirror]; said && !gives(t, s) {
			return fmt.Sprintf("Mirror %s can no longer give the entries after %v", s.Mirror, s.After)
		}
	}
	return ""
}

// gives reports whether a mirror's keeper would hand a stretch over. One whose disk has gone back has lost the seal at least.
func gives(t fleet.MirrorTestimony, s fleet.Stretch) bool {
	has := func(l fleet.Log) bool { return l.Has(s.After) && l.Has(s.Last) }
	return t.Sealed && t.Disk != nil && (has(t.Disk.Log) || slices.ContainsFunc(t.Earlier, has))
}

package plan

import (
	"fmt"
	"slices"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
)

// On machines that their tenants fill, members that a cluster can do without start in turn (package headroom).

// waitForHeadroom holds back the start of a joiner, or of a voter that has been moved. It never holds back a member
// that a cluster needs for its quorum, or its second copy.
func (p *planner) waitForHeadroom(m fleet.Member) (waiting bool) {
	s := p.Volumes[m.Volume]
	arrives := s.placed() && !s.Agent.Running && (m.Role == fleet.Joining || m.Machine != s.Where.Machine)
	second := m.Volume == p.secondCopy() || m.Role == fleet.Learner && len(votersOf(p.Cluster)) == 1
	if len(p.Line) == 0 || !arrives || p.Cluster.Phase != fleet.Open || p.quorum() == nil || second {
		return false
	}
	turn := p.Line.TurnOf(m.Volume, machinesFor(&p.Cluster, m, s.Where.Machine, func(v fleet.Member) bool { return !p.Machines[v.Machine].Silent }))
	overdue := p.wait(p.watchOf(inLine, m.Volume, turn.Paced, headroom.LongestInLine))
	rested := p.wait(p.watchOf(firstInLine, m.Volume, turn.Come, turn.Wait()))
	if !turn.Paced || overdue || rested {
		return false
	}
	p.heldBack = fmt.Sprintf("%s waits for headroom, since clients keep its machines busy", m.Volume)
	return true
}

// keepPlaceInLine lets a member's waits run on until it starts. On a machine that is full, many passes find no quorum in
// time or see the turn with another, and a wait that began again after each would never end.
func (p *planner) keepPlaceInLine(m fleet.Member) {
	if agent := p.Volumes[m.Volume].Agent; agent != nil && agent.Running {
		return
	}
	for _, t := range []timer{inLine, firstInLine} {
		p.observe(watch{Condition: Condition{timer: t, Volume: m.Volume, Generation: p.Cluster.Generation}, holds: unknown})
	}
}

// machinesFor lists the machines that a new member adds work to.
func machinesFor(c *fleet.Cluster, m fleet.Member, at fleet.MachineID, lives func(fleet.Member) bool) []fleet.MachineID {
	machines := []fleet.MachineID{at}
	for _, other := range c.Members {
		if other.Role == fleet.Voter && other.Volume != m.Volume && lives(other) {
			machines = append(machines, other.Machine)
		}
	}
	return machines
}

// Newcomers lists a cluster's members that are on their way to vote, by the reports. find gives a volume's machine.
func Newcomers(c *fleet.Cluster, find func(fleet.VolumeID) fleet.MachineID, sight detect.Sight) (all []headroom.Newcomer) {
	survey := detect.SurveyOf(*c, sight)
	if c.Phase != fleet.Open || c.Deleting || survey.Down() {
		return nil
	}
	var commit fleet.Index
	for _, m := range c.Members {
		commit = max(commit, sight(m.Machine, m.Volume).Floor.Commit.Index)
	}
	alone := !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role == fleet.Learner }) && survey.Voters == 1
	var warm []headroom.Newcomer
	for _, m := range c.Members {
		at := find(m.Volume)
		seen := sight(at, m.Volume)
		// A learner that has caught up may stay one for long, and a voter that restarts in place adds nothing.
		settled := m.Role == fleet.Learner && seen.Floor.Commit.Index+catchUpSlack >= commit || m.Role == fleet.Voter && (seen.Serving || m.Machine == at)
		// A joiner that runs may wait for long, and even for a member that waits for its turn. Its copy has a queue of its own.
		started := m.Role == fleet.Joining && seen.Running
		if settled || started || m.Evict != nil || !seen.Known || seen.Volume == "" || seen.Fault != "" {
			continue
		}
		all = append(all, headroom.Newcomer{
			Volume: m.Volume, Begun: seen.Running || alone, Voters: survey.Serving, Priority: c.Spec.Priority,
			Machines: machinesFor(c, m, at, func(v fleet.Member) bool { return sight(v.Machine, "").State != detect.Silent }),
		})
		if m.Role != fleet.Joining || m.Former != 0 {
			warm = append(warm, all[len(all)-1])
		}
	}
	// An empty joiner waits for one that has the data (nextLearner), so it need not start before that one.
	if len(warm) > 0 {
		return warm
	}
	return all
}

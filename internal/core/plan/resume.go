package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// checkResumption checks a majority that is about to be started against every member's floor, and not only each against
// its own, which may have stood still (rule 7). A sound majority always has the highest committed entry. unsure
// is set while a log that may hold it is being read.
func (p *planner) checkResumption(majority []fleet.Member) (sound, unsure bool) {
	var highest fleet.Position
	for key, floor := range p.Floors {
		if key.Generation() == p.Cluster.Generation && floor.Commit.Index > highest.Index {
			highest = floor.Commit
		}
	}
	stopped := func(m fleet.Member) bool { return p.Volumes[m.Volume].atHand() && !p.Volumes[m.Volume].Agent.Running }
	if !slices.ContainsFunc(majority, stopped) || slices.ContainsFunc(majority, func(m fleet.Member) bool { return p.shows(m, highest) }) {
		return true, false
	}
	for _, m := range majority {
		s := p.Volumes[m.Volume]
		overdue := p.wait(p.watchOf(untestified, m.Volume, s.testimony() == nil, hungGrace))
		if s.testimony() != nil || overdue {
			continue
		}
		unsure = true
		if s.atHand() {
			p.do(m.Volume, admission.Down, Step{Testify: &message.TestifyRequest{VolumeRef: message.VolumeRef{UID: p.Cluster.UID, Volume: m.Volume}}})
		}
	}
	return false, unsure
}

// shows reports whether a member has a committed entry, or else will be refused its start.
func (p *planner) shows(m fleet.Member, entry fleet.Position) bool {
	t := p.Volumes[m.Volume].testimony()
	return recovery.FloorOf(&p.Cluster, p.Floors, m).Commit.Index >= entry.Index || t != nil && t.Fault == nil && t.Disk != nil && t.Disk.Log.Holds(entry)
}

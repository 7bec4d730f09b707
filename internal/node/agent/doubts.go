package agent

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// doubtsApart is the least time between two calls that pass the members' doubts on. When a zone dies, most members have one at
// once. A dead machine's members have peers on many machines, so it hardly matters if one agent leaves a doubt out.
const doubtsApart = detect.Beat / 2

// passOnDoubts tells every operator when a member has begun to miss a peer. It needs agent.mu.
func (a *agent) passOnDoubts(p *process, earlier []fleet.MemberID) {
	isNew := slices.ContainsFunc(p.state.Misses, func(id fleet.MemberID) bool { return !slices.Contains(earlier, id) })
	if !isNew || time.Since(a.doubtsPassed) < doubtsApart || time.Since(p.toldDown) < detect.Beat {
		return
	}
	a.doubtsPassed = time.Now()
	missed := map[fleet.VolumeID][]fleet.MemberID{}
	for id, s := range a.slots {
		if s.proc != nil && len(s.proc.state.Misses) > 0 {
			missed[id] = s.proc.state.Misses
		}
	}
	a.operators.TellDoubts(a.life, missed)
}

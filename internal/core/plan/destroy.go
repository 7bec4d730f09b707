package plan

import (
	"cmp"
	"fmt"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// A volume's name does not say whose data it holds, since people exchange directories. So no volume is destroyed
// unread: each order names the cluster whose data it is for, and the volume's agent checks that first (rule 18).

// destroy orders the deletion of a volume that is at hand.
func (p *planner) destroy(v fleet.VolumeID, class admission.Class) {
	owner := cmp.Or(p.Volumes[v].DeletedLog, p.Cluster.UID)
	if held := p.Volumes[v].Agent.Identity; held.UID != "" && p.anothers(v) == "" {
		owner = held.UID
	}
	p.do(v, class, Step{Schedule: scheduling.Delete, Owner: owner})
}

// anothers says whose data a volume at hand holds, if no order to delete this cluster's would cover that.
func (p *planner) anothers(v fleet.VolumeID) string {
	s, c := p.Volumes[v], p.Cluster
	if !s.atHand() {
		return ""
	}
	held := s.Agent.Identity
	own := held.UID == "" || held.UID == c.UID || !c.KnowsUID() && held.Volume == v
	if own || s.OwnerDeleted {
		return ""
	}
	return fmt.Sprintf("%s holds the data of %s", v, held.Volume)
}

// spared is anothers, or else the reason for which the agent last refused: it reads the log too.
func (p *planner) spared(v fleet.VolumeID) string {
	if why := p.anothers(v); why != "" {
		return why
	}
	if s := p.Volumes[v]; s.atHand() && s.DeletedLog == "" && s.DeleteRefused != nil && s.DeleteRefused.Reason == fleet.Foreign {
		return s.DeleteRefused.Detail
	}
	return ""
}

// destroyOnceRead goes on with a deletion that is decided. It waits for a volume with another cluster's data to be emptied.
func (p *planner) destroyOnceRead(r *fleet.Retired) {
	s := p.Volumes[r.Volume]
	switch {
	case s.Agent == nil:
		p.bring(fleet.Member{Volume: r.Volume}, admission.Background)
	case !s.Agent.Mounted && s.Where.Local: // its machine has no such directory, so only the scheduler's record goes
		p.do(r.Volume, admission.Background, Step{Schedule: scheduling.Delete})
	case s.Agent.Mounted && p.anothers(r.Volume) == "":
		r.Deleting = true
		p.destroy(r.Volume, admission.Background)
	}
}

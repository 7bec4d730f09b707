package plan

import "requorum/internal/core/fleet"

// fewClusters can hold their elections at once, and not slow each other.
const fewClusters = 8

// firstLeader picks a new cluster's source, which then leads it and is given most of its clients. If that were always the first
// of its layout, the loss of one zone would take every leader of a fleet. A place that has a majority commits alone, and so gets the lead.
func (p *planner) firstLeader() fleet.VolumeID {
	members, beside := p.next.Members, map[string][]fleet.VolumeID{}
	if p.Policy.Clusters <= fewClusters {
		return members[0].Volume
	}
	for _, m := range members {
		beside[m.Want] = append(beside[m.Want], m.Volume)
		if len(beside[m.Want]) == fleet.Majority(len(members)) {
			return beside[m.Want][0]
		}
	}
	return members[hash(string(p.Cluster.Spec.Name))%len(members)].Volume
}

package admin

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

const maxUnblockers = 5

// groupByCause puts the largest group first.
func groupByCause(blocked []fleet.Cluster) []api.BlockedGroup {
	byPriority := slices.SortedStableFunc(slices.Values(blocked), func(a, b fleet.Cluster) int { return cmp.Compare(b.Spec.Priority, a.Spec.Priority) })
	byCause := map[fleet.Reason][]fleet.ClusterName{}
	for _, c := range byPriority {
		cause := fleet.Unchecked
		if c.Blocked != nil {
			cause = c.Blocked.Cause
		} else if fate := c.StandbyCluster.Fate; fate.Binds() {
			cause = fate.Cause()
		}
		byCause[cause] = append(byCause[cause], c.Spec.Name)
	}
	var groups []api.BlockedGroup
	for cause, clusters := range byCause {
		groups = append(groups, api.BlockedGroup{Cause: cause, Clusters: clusters})
	}
	slices.SortFunc(groups, func(a, b api.BlockedGroup) int {
		return cmp.Or(cmp.Compare(len(b.Clusters), len(a.Clusters)), cmp.Compare(a.Cause, b.Cause))
	})
	return groups
}

// awaitedMachine is the one whose return would let a missing volume count. For one that is short of its mirror, that is the keeper.
func awaitedMachine(c fleet.Cluster, v fleet.VolumeID) fleet.MachineID {
	member := c.Member(v)
	if member == nil {
		return ""
	}
	for _, m := range c.Mirrors {
		if member.Short && m.Awaited() && m.Of.Volume == v && m.Of.Generation() == c.Opened {
			return m.Keeper
		}
	}
	return member.Machine
}

// unblockers ranks places by how many clusters their missing volumes would unblock. A volume serves
// one cluster, so what helps many at once is the machine, rack or zone that the volumes were in.
func unblockers(blocked []fleet.Cluster, machines []api.MachineView) []api.Unblocker {
	around, parent := map[fleet.MachineID][]fleet.Place{}, map[fleet.Place]fleet.Place{}
	for _, m := range machines {
		in := m.Site().Places()
		around[m.ID], parent[in[2]], parent[in[1]] = in[:], in[1], in[0]
	}
	places := map[fleet.Place]api.Unblocker{}
	for _, c := range blocked {
		if c.Blocked == nil {
			continue
		}
		missingIn := map[fleet.Place][]fleet.VolumeID{}
		for _, volume := range c.Blocked.Missing {
			for _, place := range around[awaitedMachine(c, volume)] {
				missingIn[place] = append(missingIn[place], volume)
			}
		}
		for place, volumes := range missingIn {
			if len(volumes) >= c.Blocked.Need {
				places[place] = api.Unblocker{Place: place.Name(), Unblocks: places[place].Unblocks + 1, Volumes: append(places[place].Volumes, volumes...)}
			}
		}
	}
	// A wider place is worth naming only if it does more than every part of it.
	useful := maps.Clone(places)
	for place, u := range places {
		if places[parent[place]].Unblocks == u.Unblocks {
			delete(useful, parent[place])
		}
	}
	ranked := slices.SortedFunc(maps.Values(useful), func(a, b api.Unblocker) int {
		return cmp.Or(cmp.Compare(b.Unblocks, a.Unblocks), cmp.Compare(len(a.Volumes), len(b.Volumes)), cmp.Compare(a.Place, b.Place))
	})
	return ranked[:min(len(ranked), maxUnblockers)]
}

package agent

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

const (
	// maxDeparted bounds the clusters whose floors are kept with no volume on the machine. A volume
	// that has just been lost is the one whose floor matters most.
	maxDeparted = 64
	// maxFloors bounds one cluster's floors. Those that say least go first.
	maxFloors = 64
)

// clusterFloors is what an agent keeps for one cluster.
type clusterFloors struct {
	Floors fleet.Floors `json:"floors"`
	// Opened is the newest generation known to have opened. Earlier floors no longer matter.
	Opened fleet.Generation `json:"opened,omitempty"`
	// Agents are those to share floors with, kept so that sharing goes on with no operator.
	Agents []string `json:"agents,omitempty"`
	// Changed orders the clusters by their last news.
	Changed uint64 `json:"changed"`
}

type floorBook struct {
	Clusters map[fleet.ClusterUID]clusterFloors `json:"clusters"`
	Changes  uint64                             `json:"changes"`
}

// floors are all the floors that this agent has heard of (rule 7).
type floors struct{ file stateFile[floorBook] }

func loadFloors(path string, owner fleet.MachineID) (*floors, error) {
	f := new(floors)
	err := f.file.load(path, owner)
	if f.file.value.Clusters == nil {
		f.file.value.Clusters = map[fleet.ClusterUID]clusterFloors{}
	}
	return f, err
}

// update changes one cluster's record, if change reports that it did.
func (f *floors) update(uid fleet.ClusterUID, change func(*clusterFloors) bool) {
	f.file.mu.Lock()
	defer f.file.mu.Unlock()
	book := &f.file.value
	c := book.Clusters[uid]
	if c.Floors == nil {
		c.Floors = fleet.Floors{}
	}
	if change(&c) {
		book.Changes++
		c.Changed = book.Changes
		book.Clusters[uid], f.file.dirty = c, true
	}
}

// raise merges a member's floor with what is known. It needs only the identity's cluster and member.
func (f *floors) raise(id fleet.Identity, floor fleet.Floor) {
	f.update(id.UID, func(c *clusterFloors) bool {
		old := c.Floors[id.FloorKey()]
		floor = old.Merge(floor)
		if floor == old || id.Generation() < c.Opened {
			return false
		}
		if _, known := c.Floors[id.FloorKey()]; !known && len(c.Floors) >= maxFloors {
			delete(c.Floors, slices.MinFunc(slices.Collect(maps.Keys(c.Floors)), func(a, b fleet.FloorKey) int {
				return c.Floors[a].Commit.Compare(c.Floors[b].Commit)
			}))
		}
		c.Floors[id.FloorKey()] = floor
		return true
	})
}

// opened records that the member's generation is open, and who else has members of it.
func (f *floors) opened(id fleet.Identity, agents []string) {
	f.update(id.UID, func(c *clusterFloors) bool {
		if id.Generation() < c.Opened || id.Generation() == c.Opened && slices.Equal(agents, c.Agents) {
			return false
		}
		c.Opened, c.Agents = id.Generation(), agents
		maps.DeleteFunc(c.Floors, func(m fleet.FloorKey, _ fleet.Floor) bool { return m.Generation() < c.Opened })
		return true
	})
}

func (f *floors) of(uid fleet.ClusterUID) fleet.Floors {
	f.file.mu.Lock()
	defer f.file.mu.Unlock()
	return maps.Clone(f.file.value.Clusters[uid].Floors)
}

func (f *floors) member(id fleet.Identity) fleet.Floor {
	f.file.mu.Lock()
	defer f.file.mu.Unlock()
	return f.file.value.Clusters[id.UID].Floors[id.FloorKey()]
}

func (f *floors) agents(uid fleet.ClusterUID) []string {
	f.file.mu.Lock()
	defer f.file.mu.Unlock()
	return f.file.value.Clusters[uid].Agents
}

// save forgets the departed clusters that are over the bound, and makes the rest durable.
func (f *floors) save(here map[fleet.ClusterUID]bool) error {
	f.file.mu.Lock()
	clusters := f.file.value.Clusters
	departed := slices.DeleteFunc(slices.Collect(maps.Keys(clusters)), func(uid fleet.ClusterUID) bool { return here[uid] })
	slices.SortFunc(departed, func(a, b fleet.ClusterUID) int { return cmp.Compare(clusters[b].Changed, clusters[a].Changed) })
	for _, uid := range departed[min(len(departed), maxDeparted):] {
		delete(clusters, uid)
	}
	f.file.mu.Unlock()
	return f.file.save()
}

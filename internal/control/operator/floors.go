package operator

import (
	"maps"
	"sync"

	"requorum/internal/core/fleet"
)

// floors has the highest floor that this replica has heard of for each member.
type floors struct {
	mu        sync.Mutex // taken before a floor's
	byCluster map[fleet.ClusterUID]map[fleet.FloorKey]*floor
}

type floor struct {
	mu sync.Mutex
	fleet.Floor
	// dropped is set once it is no longer in byCluster.
	dropped bool
}

// raise returns where the member's floor is kept. Passing that in the next time, for the same member,
// saves looking it up: every busy member's floor rises twice a second.
func (f *floors) raise(at *floor, uid fleet.ClusterUID, id fleet.FloorKey, to fleet.Floor) *floor {
	if id.Generation() == 0 {
		return nil
	}
	for at == nil || !at.raise(to) {
		at = f.find(uid, id)
	}
	return at
}

func (at *floor) raise(to fleet.Floor) (kept bool) {
	at.mu.Lock()
	defer at.mu.Unlock()
	at.Floor = at.Merge(to)
	return !at.dropped
}

func (f *floors) find(uid fleet.ClusterUID, id fleet.FloorKey) *floor {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byCluster == nil {
		f.byCluster = map[fleet.ClusterUID]map[fleet.FloorKey]*floor{}
	}
	if f.byCluster[uid] == nil {
		f.byCluster[uid] = map[fleet.FloorKey]*floor{}
	}
	if f.byCluster[uid][id] == nil {
		f.byCluster[uid][id] = new(floor)
	}
	return f.byCluster[uid][id]
}

func (f *floors) drop(uid fleet.ClusterUID, unwanted func(fleet.FloorKey) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.byCluster[uid], func(id fleet.FloorKey, at *floor) bool {
		at.mu.Lock()
		defer at.mu.Unlock()
		at.dropped = unwanted(id)
		return at.dropped
	})
	if len(f.byCluster[uid]) == 0 {
		delete(f.byCluster, uid)
	}
}

func (h *hints) mergeFloors(uid fleet.ClusterUID, floors fleet.Floors) {
	for id, floor := range floors {
		h.floors.raise(nil, uid, id, floor)
	}
}

func (h *hints) floorsOf(uid fleet.ClusterUID) fleet.Floors {
	h.floors.mu.Lock()
	defer h.floors.mu.Unlock()
	floors := fleet.Floors{}
	for id, at := range h.floors.byCluster[uid] {
		at.mu.Lock()
		floors[id] = at.Floor
		at.mu.Unlock()
	}
	return floors
}

// pruneFloors drops the floors of generations before the one that last opened.
func (h *hints) pruneFloors(c fleet.Cluster) {
	h.floors.drop(c.UID, func(id fleet.FloorKey) bool { return id.Generation() < c.Opened })
}

func (h *hints) forgetFloors(uid fleet.ClusterUID) {
	h.floors.drop(uid, func(fleet.FloorKey) bool { return true })
	h.archived.forget(uid)
}

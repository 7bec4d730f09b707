package operator

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// custody says what an agent may speak for. A floor never falls, and a member that the ledger lacks
// stops its cluster, so neither is taken from a machine that has nothing to do with the volume.
type custody interface {
	// has reports whether the scheduler or the record puts the volume on the machine.
	has(fleet.MachineID, fleet.VolumeID) bool
	// belongs reports whether the volume was made for the cluster with that UID.
	belongs(fleet.VolumeID, fleet.ClusterUID) bool
	// informed is false until the scheduler has been listed.
	informed() bool
}

func (o *Operator) has(machine fleet.MachineID, v fleet.VolumeID) bool {
	if o.inventory.holds(machine, v) {
		return true
	}
	r, _ := o.store.Peek(v.Cluster())
	m := r.Member(v)
	return m != nil && m.Machine == machine
}

func (o *Operator) belongs(v fleet.VolumeID, uid fleet.ClusterUID) bool {
	if v != v.Short() {
		return v == v.Of(uid)
	}
	r, known := o.store.Peek(v.Cluster())
	return known && r.UID == uid
}

// clusterOf returns the UID of a volume's cluster, or "". Certificates must be renewed with no ledger too.
// The agent's word then stands, as far as the volume's name can be held against it.
func (o *Operator) clusterOf(v fleet.VolumeID, claimed fleet.ClusterUID) fleet.ClusterUID {
	select {
	case <-o.store.Ready():
		if r, _ := o.store.Peek(v.Cluster()); r.Member(v) != nil || r.HasRetired(v) {
			return r.UID
		}
	default:
		if v == v.Short() || v == v.Of(claimed) {
			return claimed
		}
	}
	return ""
}

func (o *Operator) informed() bool {
	o.inventory.mu.RLock()
	defer o.inventory.mu.RUnlock()
	return !o.inventory.listed.IsZero()
}

// credit takes a hint's floor, if its machine has the volume or was once known to have it with this
// member. Otherwise it is kept for later, since an agent often hears of a move first. It needs m.mu.
func (h *hints) credit(m *report, v *held) {
	if v.Member == 0 {
		return
	}
	if !v.credited {
		v.credited = h.custody.has(m.id, v.Volume) && h.custody.belongs(v.Volume, v.UID)
		if !v.credited {
			m.uncredited.Store(true)
			return
		}
	}
	v.floor = h.floors.raise(v.floor, v.UID, v.Identity().FloorKey(), v.Floor)
	if v.archived != v.Archived {
		v.archived, v.end = v.Archived, h.archived.raise(v.end, v.Identity(), v.Archived)
	}
}

// show tells the ledger of a member. An operator that has yet to hear the scheduler passes on every
// one, since its record may be old, and it is about to grant leases on it.
func (h *hints) show(m *report, v *held) {
	if v.Member != 0 && (v.credited || !h.custody.informed() || h.custody.has(m.id, v.Volume)) {
		h.observe(v.Identity())
	}
}

// review weighs again the hints that were kept for later. With all set it shows every member anew,
// for a ledger that may have gone back in time.
func (h *hints) review(all bool) {
	h.mu.RLock()
	reports := slices.Collect(maps.Values(h.reports))
	h.mu.RUnlock()
	for _, m := range reports {
		if !m.uncredited.Swap(false) && !all {
			continue
		}
		m.mu.Lock()
		for _, v := range m.volumes {
			if all || !v.credited {
				h.credit(m, v)
				h.show(m, v)
			}
		}
		m.mu.Unlock()
	}
}

// succeed returns what is held of a hint that has news. was may be nil.
func succeed(was *held, v api.VolumeHint) *held {
	if was != nil && was.Identity() == v.Identity() {
		return &held{VolumeHint: v, floor: was.floor, end: was.end, credited: was.credited, followed: true}
	}
	return &held{VolumeHint: v}
}

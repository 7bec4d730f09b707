package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// wish is the new members that a command would make. What can't fit is refused at once, where it would otherwise wait for good.
type wish struct {
	machines []api.MachineView
	clusters []fleet.ClusterName
	demands  []room.Demand
}

// add leaves out the machines of the members that stay.
func (w *wish) add(name fleet.ClusterName, count int, databaseBytes int64, staying []fleet.Member) {
	if count > 0 {
		w.clusters = append(w.clusters, name)
		w.demands = append(w.demands, room.Demand{Count: count, Each: room.ForMember(databaseBytes), Barred: func(i int) bool {
			return slices.ContainsFunc(staying, func(m fleet.Member) bool { return m.Machine == w.machines[i].ID })
		}})
	}
}

func (w *wish) check(p room.Purpose) error {
	rooms := make([]room.Machine, len(w.machines))
	for i, m := range w.machines {
		rooms[i] = m.Room
	}
	short := room.Lack(rooms, w.demands, p)
	if short == nil || len(rooms) == 0 { // an operator that has just started may know of no machine yet
		return nil
	}
	of, need, have := "disk", short.Need.Disk, short.Have.Disk
	if need <= have {
		of, need, have = "memory", short.Need.Memory, short.Have.Memory
	}
	who, where := "that", "the machines"
	if short.Demand >= 0 {
		who, where = fmt.Sprint("each new member of ", w.clusters[short.Demand]), "too few machines have that. The next best"
	}
	return fleet.Refuse(fleet.Busy, "%s needs %s of %s, and %s can spare %s, which is %s too little: add machines, or make room on some",
		who, inBytes(need), of, where, inBytes(have), inBytes(need-have))
}

func inBytes(n int64) string { return humanize.IBytes(uint64(n)) }

func sizesOf(view api.Overview) map[fleet.ClusterName]int64 {
	sizes := make(map[fleet.ClusterName]int64, len(view.Clusters))
	for _, c := range view.Clusters {
		sizes[c.Name] = c.Bytes
	}
	return sizes
}

// checkBytesToApply goes by what the new members will hold at once. A quota is a limit, and reserves nothing.
func checkBytesToApply(specs map[fleet.ClusterName]fleet.Spec, records []fleet.Cluster, view api.Overview, drained []fleet.MachineID) error {
	w, sizes, existing := wish{machines: placesLeft(view, drained)}, sizesOf(view), map[fleet.ClusterName]*fleet.Cluster{}
	for i, c := range records {
		existing[c.Spec.Name] = &records[i]
	}
	if bringsData(specs, records) {
		w.addUnplaced(records, sizes)
	}
	for _, name := range slices.Sorted(maps.Keys(specs)) {
		switch spec, c := specs[name], existing[name]; {
		case c != nil:
			w.add(name, spec.Members-c.Spec.Members, sizes[name], c.Members)
		case spec.Seed != nil:
			w.add(name, spec.Members, spec.Seed.Bytes, nil)
		default:
			w.add(name, spec.Members, sizes[name], nil) // it has a size if it comes from another pool
		}
	}
	return w.check(room.Choice)
}

// bringsData reports whether any of the specs is that of a new cluster with a seed.
func bringsData(specs map[fleet.ClusterName]fleet.Spec, records []fleet.Cluster) bool {
	for name, spec := range specs {
		if spec.Seed != nil && spec.Seed.Bytes > 0 && !slices.ContainsFunc(records, func(c fleet.Cluster) bool { return c.Spec.Name == name }) {
			return true
		}
	}
	return false
}

// addUnplaced adds the members of seeded clusters that no machine's room counts yet. That counts a member once it is on
// record and its cluster has reported a size. A cluster that does not fit is left out, or it would have every other refused.
func (w *wish) addUnplaced(records []fleet.Cluster, sizes map[fleet.ClusterName]int64) {
	for _, c := range records {
		if c.Spec.Seed == nil || c.Generation > 1 || c.Deleting || c.Blocked != nil {
			continue
		}
		with, size, counted := *w, sizes[c.Spec.Name], c.Members
		if size == 0 {
			size, counted = c.Spec.Seed.Bytes, nil
		}
		lacks := c.Spec.Members - len(counted)
		if with.add(c.Spec.Name, lacks, size, counted); lacks > 0 && with.check(room.Choice) == nil {
			*w = with
		}
	}
}

// checkBytesToDrain leaves out members on silent machines, and those that are being replaced: they need a new place anyway.
func checkBytesToDrain(records []fleet.Cluster, view api.Overview, drained []fleet.MachineID, req api.DrainRequest) error {
	leaving := map[fleet.MachineID]bool{}
	for _, m := range view.Machines {
		leaving[m.ID] = !req.Undo && !m.Silent && slices.Contains(req.Machines, m.ID)
	}
	w, sizes := wish{machines: livePlacesLeft(view, slices.Concat(drained, req.Machines))}, sizesOf(view)
	for _, c := range records {
		count := 0
		for _, m := range c.Members {
			count += oneIf(leaving[m.Machine] && m.Evict == nil && !c.Deleting)
		}
		w.add(c.Spec.Name, count, sizes[c.Spec.Name], c.Members)
	}
	return w.check(room.Choice)
}

func checkBytesToRestore(c fleet.Cluster, from fleet.Backup, view api.Overview, drained []fleet.MachineID) error {
	w := wish{machines: livePlacesLeft(poolView(c.Spec.Pool, view), drained)}
	w.add(c.Spec.Name, c.Spec.Members, from.Bytes, nil)
	return w.check(room.Recovery)
}

func livePlacesLeft(view api.Overview, drained []fleet.MachineID) []api.MachineView {
	return slices.DeleteFunc(placesLeft(view, drained), func(m api.MachineView) bool { return m.Silent })
}

// withBytesFor returns those of some machines that a cluster could recover on, but no more than it has members.
func withBytesFor(members int, databaseBytes int64, machines []api.MachineView) (fit []api.MachineView) {
	for i := 0; i < len(machines) && len(fit) < members; i++ {
		if machines[i].Room.Fits(room.ForMember(databaseBytes), room.Recovery) {
			fit = append(fit, machines[i])
		}
	}
	return fit
}

// shortMachines are the live ones that have no room for as much again as they hold of some cluster. The
// small clusters of a laptop, whose disk something else has nearly filled, are in no danger.
func shortMachines(view api.Overview, records []fleet.Cluster) (short []fleet.MachineID) {
	sizes, largest := sizesOf(view), map[fleet.MachineID]int64{}
	for _, c := range records {
		for _, m := range c.Members {
			largest[m.Machine] = max(largest[m.Machine], sizes[c.Spec.Name])
		}
	}
	for _, m := range view.Machines {
		if !m.Silent && m.Room.Short() && !m.Room.Fits(room.ForMember(largest[m.ID]), room.Choice) {
			short = append(short, m.ID)
		}
	}
	return short
}

// foreseeBytes adds up what the members of the lost machines would need, and what the others can spare.
func foreseeBytes(req api.WhatIfRequest, records []fleet.Cluster, view api.Overview, volumes []scheduling.Volume, drained []fleet.MachineID) (need, spare room.Need) {
	alive, zoneLives, movable, sizes := map[fleet.MachineID]bool{}, map[fleet.Zone]bool{}, map[fleet.VolumeID]bool{}, sizesOf(view)
	for _, m := range view.Machines {
		alive[m.ID] = !m.Silent && !slices.ContainsFunc(req.Lose, m.Site().In)
		zoneLives[m.Zone] = zoneLives[m.Zone] || alive[m.ID]
	}
	for _, m := range placesLeft(view, drained) {
		spare = spare.Plus(oneIf(alive[m.ID]), m.Room.Spare(room.Regrowth))
	}
	for _, v := range volumes {
		movable[v.ID] = !v.Local && !req.WithVolumes && v.Status == scheduling.Available && (v.Zone == "" || zoneLives[v.Zone])
	}
	for _, c := range records {
		for _, m := range c.Members {
			each := room.ForMember(sizes[c.Spec.Name])
			if movable[m.Volume] {
				each.Disk = 0
			}
			need = need.Plus(oneIf(m.Role == fleet.Voter && !alive[m.Machine] && c.Opened != 0 && !c.Deleting), each)
		}
	}
	return need, spare
}

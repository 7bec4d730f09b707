package admin

import (
	"slices"

	"requorum/internal/core/cover"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// terrain is what it takes to say which losses a cluster would outlive.
type terrain struct {
	machines map[fleet.MachineID]plan.Machine
	floors   func(fleet.ClusterUID) fleet.Floors
	// archived has the clusters whose logs reach the backup store, which is then a base for them.
	archived map[fleet.ClusterName]bool
}

func terrainOf(view api.Overview, floors func(fleet.ClusterUID) fleet.Floors) terrain {
	t := terrain{make(map[fleet.MachineID]plan.Machine, len(view.Machines)), floors, make(map[fleet.ClusterName]bool, len(view.Clusters))}
	for _, row := range view.Clusters {
		t.archived[row.Name] = !row.Unarchived && !row.ArchiveOff
	}
	for _, m := range view.Machines {
		t.machines[m.ID] = plan.Machine{Machine: scheduling.Machine{ID: m.ID, Zone: m.Zone, Rack: m.Rack}, Silent: m.Silent}
	}
	return t
}

// coverOf describes a cluster with only those mirrors that a recovery could use now.
func (t terrain) coverOf(c fleet.Cluster) ([]cover.Member, []cover.Voters) {
	o := plan.Observation{Cluster: c, Machines: t.machines}
	if len(c.Mirrors) > 0 {
		o.Floors = t.floors(c.UID)
	}
	return plan.Cover(o, t.archived[c.Spec.Name])
}

// expose fills in, for each cluster that has a quorum, the places whose loss with their disks would
// block it. It is left out of the overview, which a drill asks for several times a second.
func (t terrain) expose(rows []message.Summary, records []fleet.Cluster) {
	byName := make(map[fleet.ClusterName]*message.Summary, len(rows))
	for i := range rows {
		byName[rows[i].Name] = &rows[i]
	}
	for _, c := range records {
		row := byName[c.Spec.Name]
		if row == nil || c.Phase != fleet.Open || c.Deleting || !slices.Contains([]message.State{message.Healthy, message.Degraded, message.Full}, row.State) {
			continue
		}
		row.Exposed = t.exposed(c)
	}
}

// exposed leaves out a place that holds a narrower one, and one that holds the whole fleet.
func (t terrain) exposed(c fleet.Cluster) (places []string) {
	members, memberships := t.coverOf(c)
	losses := cover.Exposed(members, memberships...) // the narrowest first
	for i, loss := range losses {
		wider := slices.ContainsFunc(losses[:i], func(part cover.Loss) bool { return loss.Takes(part.Place) })
		if !wider && t.anyOutside(loss) {
			places = append(places, [...]string{cover.Machine: "machine ", cover.Rack: "rack ", cover.Zone: "zone "}[loss.Scope]+loss.String())
		}
	}
	return places
}

func (t terrain) anyOutside(loss cover.Loss) bool {
	for _, m := range t.machines {
		if !loss.Takes(cover.Place{Zone: m.Zone, Rack: m.Rack, Machine: m.ID}) {
			return true
		}
	}
	return false
}

// countWills returns how many clusters have a will, and how many lack one though one place holds most of their members.
func (t terrain) countWills(records []fleet.Cluster) (made, lacking int) {
	for i := range records {
		made, lacking = made+oneIf(records[i].Will.At(fleet.WillMade)), lacking+oneIf(plan.LacksWill(&records[i], t.machines))
	}
	return made, lacking
}

// countMirrors sums up the rows, once they have been through expose.
func countMirrors(rows []message.Summary) (n api.MirrorCounts) {
	for _, row := range rows {
		n.InForce += row.Mirrors
		n.Clusters += oneIf(row.Mirrors > 0)
		n.Due += oneIf(row.MirrorsDue)
		if len(row.Exposed) > 0 {
			n.Exposed = append(n.Exposed, row.Name)
		}
	}
	slices.Sort(n.Exposed)
	return n
}

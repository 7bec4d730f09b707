package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
)

// A slow machine still does all that it is asked, so the planner only prefers the others. It gives up no cover and no spread
// to avoid one. Leaders and clients leave it by themselves, and far sooner (core/strain/aside.go).

// slowCost is one among the costs of choosing a machine.
func (m Machine) slowCost() int {
	if m.Pace.Slow {
		return 1
	}
	return 0
}

// unsteadyCost is the last of them.
func (m Machine) unsteadyCost() int {
	if m.Unsteady {
		return 1
	}
	return 0
}

// bySteadiness puts the member first whose machine is not unsteady.
func (p *planner) bySteadiness(a, b fleet.Member) int {
	return cmp.Compare(p.Machines[p.machineOf(a)].unsteadyCost(), p.Machines[p.machineOf(b)].unsteadyCost())
}

// byPace puts the member first whose machine is not slow.
func (p *planner) byPace(a, b fleet.Member) int {
	return cmp.Compare(p.Machines[p.machineOf(a)].slowCost(), p.Machines[p.machineOf(b)].slowCost())
}

// offSlowMachine moves a member off a machine that has long been slow, to the emptiest one of its zone that is as well spread.
func (t Topology) offSlowMachine(c fleet.Cluster, members spread, fit func(fleet.MachineID) bool) *Relocation {
	for _, m := range c.Members {
		at := t.machines[m.Machine]
		if !at.Pace.Lasting {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(t.zones[at.Zone.Place()]), func(id fleet.MachineID) bool {
			return !fit(id) || !members.staysSpread(at, t.machines[id])
		})
		if len(others) == 0 {
			continue
		}
		load := func(id fleet.MachineID) int {
			return t.machines[id].Volumes + t.machines[id].Room.Load() + jitter(m.Volume, id)
		}
		to := slices.MinFunc(others, func(a, b fleet.MachineID) int { return cmp.Or(cmp.Compare(load(a), load(b)), cmp.Compare(a, b)) })
		return &Relocation{Volume: m.Volume, To: to.Place().Path(), Why: "its machine had long been slow"}
	}
	return nil
}

// needsSlowVoter reports whether each write waits for a slow machine, since the cluster has one voter there and none to spare.
// Only a further voter ends that.
func (p *planner) needsSlowVoter() bool {
	serving := p.members(p.serving)
	return len(serving) <= fleet.Majority(len(p.voters())) && slices.ContainsFunc(serving, func(m fleet.Member) bool { return p.Machines[p.machineOf(m)].Pace.Slow })
}

// willCouldBeQuicker reports whether a new will would rest on fewer slow machines than this one, or at least have its heir on none.
// An heir needs both of its standbys to open.
func (p *planner) willCouldBeQuicker() bool {
	slowIn := func(w *fleet.Will) []int {
		standbys := 0
		for _, s := range w.Standbys {
			standbys += p.Machines[s.Site.Machine].slowCost()
		}
		return []int{p.Machines[w.HeirsMachine()].slowCost(), standbys}
	}
	slow := slowIn(p.next.Will)
	if slices.Max(slow) == 0 {
		return false
	}
	next := p.draft(func(m fleet.Member) (fleet.Tenure, fleet.Starts) { return p.next.Will.Voter(m.Volume).Tenure, 0 })
	return next != nil && slices.Compare(slowIn(next), slow) < 0
}

package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
)

// checkSpread runs when a write is acknowledged. Two disks on one machine are lost together, so rule 15 counts machines.
func (w *world) checkSpread(p *process, e *entry) {
	voters := e.members.Voters()
	if p.detached || len(voters) == 1 {
		return
	}
	beside := filter(w.processes, func(other *process) bool {
		return other.machine == p.machine && !other.detached && other.id.Generation() == p.id.Generation() && slices.Contains(voters, other.id.Member)
	})
	if len(beside) >= fleet.Majority(len(voters)) {
		w.breach("every write is on two machines", "%v is a majority with %v, on %s", p, beside, p.machine.ID)
	}
}

// drainSpareMachines leaves a lost volume nowhere to go but beside another member.
func (w *world) drainSpareMachines() {
	for _, m := range filter(w.machines, func(m *machine) bool { return len(m.processes()) == 0 }) {
		w.upkeep.drained[m.host]++
		w.lasting("the lack of room", func() { w.upkeep.drained[m.host]-- })
	}
}

// crowdSurvivors kills a majority whose volumes can only be read on the survivors' machines.
func crowdSurvivors(w *world, leader *process) {
	w.drainSpareMachines()
	w.death(w.withFollowers(leader))
}

// crowdByAPause has a volume taken from a paused majority, the rest of which then wakes up.
func crowdByAPause(w *world, leader *process) {
	w.drainSpareMachines()
	w.pauseMachines(w.withFollowers(leader))
}

package seeded

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// A verdict on a place is only a hint, so the seeds give it to any operators, whether or not it is true.
// The echoes that lead to a real one are tested in package detect.

var verdicts = []fault{
	{"a place is called sick", func(w *world, at aim) bool { return w.callUnwell(detect.Sick, at) }},
	{"a zone is called failing", func(w *world, at aim) bool { return w.callUnwell(detect.Failing, at) }},
}

// opinion is a verdict on some machines, and the one operator that does not share it, if any.
type opinion struct {
	health detect.Health
	of     []*machine
	except fleet.OperatorID
}

func (w *world) callUnwell(health detect.Health, at aim) bool {
	if at.disk == nil || at.disk.on == nil {
		return false
	}
	w.upkeep.opinion = opinion{health: health, of: filter(w.machines, func(m *machine) bool { return m.Zone == at.disk.on.Zone })}
	if w.chance(0.5) { // few layouts have a majority in one zone
		onMajority(func(w *world, machines []*machine) bool { w.upkeep.opinion.of = machines; return true })(w, at)
	}
	if w.chance(0.3) {
		w.upkeep.opinion.except = pick(w, w.operators).id
	}
	w.until("the verdict", func() { w.upkeep.opinion = opinion{} })
	return true
}

func (o *operator) healthOf(m *machine) detect.Health {
	if o.w.upkeep.opinion.except == o.id || !slices.Contains(o.w.upkeep.opinion.of, m) {
		return detect.Well
	}
	return o.w.upkeep.opinion.health
}

// needsSickPlace reports whether a pass was told of sick voters, without which too few are heard for a quorum.
func (p *pass) needsSickPlace() bool {
	voters, sick, well := 0, 0, 0
	for _, m := range p.Cluster.Members {
		if m.Role != fleet.Voter {
			continue
		}
		voters++
		if at := p.Machines[cmp.Or(p.Volumes[m.Volume].Where.Machine, m.Machine)]; at.Health == detect.Sick {
			sick++
		} else if !at.Silent {
			well++
		}
	}
	return sick > 0 && well < fleet.Majority(voters)
}

// ignore loses a leader's messages for long enough that Raft's own timer starts an election.
func (p *process) ignore(leader fleet.MemberID, reply func(*fleet.Refusal)) {
	w := p.w
	w.count("leader ignored")
	for _, other := range filter(w.processes, func(other *process) bool { return other.id.Member == leader && p.leader == leader }) {
		w.after(nil, 3*time.Second, w.net.cut([]host{other.host}, []host{p.host}))
	}
	p.poll(w.now+3*time.Second, func() bool { return p.leader != leader && p.leader != 0 }, func() { reply(nil) })
}

package seeded

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

const (
	reportEvery = 500 * ms
	steadyAfter = 30 * time.Second
	// The first restart is immediate. Later ones wait twice as long each, between these bounds.
	minBackOff, maxBackOff = 250 * ms, 10 * time.Second
	// crashLimit stands for the shift that would overflow.
	crashLimit = 16
)

// machine is a machine and its agent.
type machine struct {
	orchestrator.Machine
	w    *world
	host host
	off  bool
	// lease is how long a lease really lasts by this machine's clock, which runs fast or slow.
	lease time.Duration

	agent *actor
	slots []*slot
	// The agent's own seals are durable at once, and its floors a moment later.
	seals               map[fleet.VolumeID]fleet.Generation
	floors, savedFloors fleet.Floors
	renewAt, renewRetry time.Duration
}

// slot is what an agent keeps for one volume.
type slot struct {
	disk    *disk
	process *process
	// watch is the permit for a restart after a crash.
	watch   *api.Permit
	crashes int
	// doubted is set once there is a reason to read the whole database.
	doubted bool
	// fault is why the permit refused was.
	fault   *fleet.Refusal
	refused api.Permit
	// locked is set during a verb that takes more than one step.
	locked bool
}

func (w *world) addMachine(zone, rack int) {
	id := fmt.Sprintf("z%dr%d", zone, rack)
	m := &machine{
		Machine: orchestrator.Machine{ID: fleet.MachineID(id), Zone: id[:2], Rack: id + "-", Capacity: 39, Ready: true},
		w:       w, host: host(len(w.machines)), lease: w.between(w.mix.lease*96/100, w.mix.lease*104/100),
		seals: map[fleet.VolumeID]fleet.Generation{}, savedFloors: fleet.Floors{},
	}
	w.machines = append(w.machines, m)
	m.startAgent()
}

func (w *world) machine(id fleet.MachineID) *machine {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return m.ID == id }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

// startAgent begins a new life of the agent, which adopts the members that outlived the last.
func (m *machine) startAgent() {
	if m.off || m.agent != nil && !m.agent.dead {
		return
	}
	m.agent, m.slots, m.floors = &actor{host: m.host}, nil, maps.Clone(m.savedFloors)
	for _, p := range m.processes() {
		m.slot(p.disk).supervise(p)
	}
	m.w.every(m.agent, reportEvery, m.tend)
}

func (m *machine) processes() []*process {
	return filter(m.w.processes, func(p *process) bool { return p.machine == m })
}

// powerOff loses whatever was not synced.
func (m *machine) powerOff() {
	m.off, m.agent.dead = true, true
	for _, p := range m.processes() {
		p.exit("power loss")
	}
}

func (m *machine) powerOn() {
	m.off = false
	m.startAgent()
}

func (m *machine) slot(d *disk) *slot {
	i := slices.IndexFunc(m.slots, func(s *slot) bool { return s.disk == d })
	if i < 0 {
		i, m.slots = len(m.slots), append(m.slots, &slot{disk: d})
	}
	return m.slots[i]
}

func (s *slot) supervise(p *process) {
	s.process, s.watch = p, &api.Permit{Identity: p.id, Starts: p.starts, Tuning: p.tuning}
}

// ended restarts a member that crashed under the agent's watch.
func (m *machine) ended(p *process) {
	s := m.slot(p.disk)
	if s.process != p {
		return
	}
	s.process = nil
	watch := s.watch
	if watch == nil {
		return
	}
	backOff := ms
	if s.crashes++; s.crashes > 1 {
		backOff = min(minBackOff<<min(s.crashes-2, crashLimit), maxBackOff)
	}
	m.w.after(m.agent, backOff, func() {
		if s.watch == watch {
			s.watch = nil
			m.run(s.disk, *watch, nil, func(*fleet.Refusal) {})
		}
	})
}

// tend is the agent's periodic work: it guards its members, reports, and renews their lease.
func (m *machine) tend() {
	running := false
	for _, s := range m.slots {
		if s.fault != nil && !s.locked && m.w.chance(0.2) {
			m.noteFault(s, s.refused, m.vet(s.disk, s.refused))
		}
		p := s.process
		if p == nil {
			continue
		}
		if (m.w.mix.guarded || m.w.calm != 0) && (!p.attached() || p.files.damage == damagedManifest) {
			if !m.mounts(s.disk) {
				s.watch = nil
			}
			p.exit("it no longer writes to its volume")
			continue
		}
		if p.awake() {
			p.raiseFloor()
			m.floors[p.id.Member] = m.floors[p.id.Member].Merge(p.floor)
		}
		if p.node != nil && m.w.now-p.born > steadyAfter {
			s.crashes = 0
		}
		running = true
	}
	m.report(running)
	if running && m.w.now >= m.renewAt {
		m.renewAll()
	}
}

// renewAll asks one operator, and after a failure all of them, ever more slowly. A member that is
// refused waits for the next renewal, or for the operator's call.
func (m *machine) renewAll() {
	w, asked, operators := m.w, m.w.now, m.w.operators
	if m.renewRetry == 0 {
		operators = []*operator{pick(w, operators)}
	}
	m.renewRetry = min(max(2*m.renewRetry, 500*ms), w.mix.lease/6)
	m.renewAt = asked + m.renewRetry
	for _, o := range operators {
		m.renew(o, m.processes(), func() { m.renewAt, m.renewRetry = asked+w.mix.lease/6, 0 })
	}
}

// report gives the floors of the machine's own members to every operator and the other agents.
func (m *machine) report(running bool) {
	w := m.w
	for _, o := range w.operators {
		if o.awake() && w.net.carries(m.host, o.host) {
			o.heard[m.host] = w.now
			m.hint(o)
		}
	}
	if !running {
		return
	}
	maps.Copy(m.savedFloors, m.floors)
	for _, s := range m.slots {
		if s.process == nil {
			continue
		}
		id := s.process.id.Member
		floor := m.floors[id]
		tell := func(to *actor, floors fleet.Floors) {
			if w.net.chaotic > 0 {
				w.send(m.host, to, func() { floors[id] = floors[id].Merge(floor) })
			} else if to.awake() && w.net.carries(m.host, to.host) {
				floors[id] = floors[id].Merge(floor)
			}
		}
		for _, o := range w.operators {
			tell(o.actor, o.floors)
		}
		for _, p := range w.processes {
			tell(p.machine.agent, p.machine.floors)
		}
	}
}

// renew asks an operator for a lease, which runs from now (rule 11).
func (m *machine) renew(o *operator, members []*process, done func()) {
	w, asked, agent := m.w, m.w.now, m.agent
	w.send(m.host, o.actor, func() {
		if !o.hasLedger() {
			return
		}
		covered := filter(members, func(p *process) bool { return w.ledger.covers(p.id) })
		record := w.ledger.record
		w.send(o.host, agent, func() {
			for _, p := range covered {
				w.after(p.actor, 0, func() {
					p.obey(record.Ruling(*record.Member(p.id.Volume)))
					p.extendLease(asked)
					p.dropFormers(asked)
				})
			}
			done()
		})
	})
}

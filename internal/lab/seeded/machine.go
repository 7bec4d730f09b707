package seeded

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/agent"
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
	scheduling.Machine
	w    *world
	host host
	off  bool
	ownClock
	sickness
	holder
	leaseholder

	agent *actor
	slots []*slot
	// The agent's own seals are durable at once, and its floors a moment later.
	seals               map[fleet.VolumeID]fleet.Generation
	floors, savedFloors fleet.Floors
	notes               map[fleet.Identity]fleet.MirrorNotes
	kept                []*kept
	// promises outlast the agent, and not the power.
	promises map[fleet.VolumeID]message.Promised
}

// slot is what an agent keeps for one volume.
type slot struct {
	disk    *disk
	process *process
	// identity is what the agent takes the process for, and entering the generation that it is being carried into.
	identity fleet.Identity
	entering fleet.Generation
	// watch is the permit for a restart after a crash.
	watch   *message.Permit
	crashes int
	// booting answers the permits that wait for the process to boot.
	booting []func(*fleet.Refusal)
	// promised is the highest promise that an operator has brought.
	promised message.Promised
	// doubted is set once there is a reason to read the whole database.
	doubted bool
	// fault is why the permit refused was.
	fault   *fleet.Refusal
	refused message.Permit
	// opened is the member whose generation an operator has said to be open, and pushed the last to get a lease.
	opened fleet.Identity
	pushed pushed
	wills  heir.Memory
	// locked is set during a verb that takes more than one step.
	locked bool
}

func (w *world) addMachine(zone, rack int) {
	id := fmt.Sprintf("z%dr%d", zone, rack)
	m := &machine{
		Machine: scheduling.Machine{ID: fleet.MachineID(id), Zone: fleet.Zone(id[:2]), Rack: fleet.Rack(id + "-"), Capacity: 39, Ready: true, Agent: id},
		w:       w, host: host(len(w.machines)), ownClock: ownClock{rate: 0.96 + 0.08*w.rand.Float64()},
		seals: map[fleet.VolumeID]fleet.Generation{}, savedFloors: fleet.Floors{}, notes: map[fleet.Identity]fleet.MirrorNotes{},
		promises: map[fleet.VolumeID]message.Promised{},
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
	m.dropLease()
	for _, p := range m.processes() {
		m.adopt(p)
	}
	m.reopenKeeper()
	m.w.every(m.agent, reviewEvery, m.review)
	m.w.every(m.agent, reportEvery, m.tend)
	m.w.every(m.agent, detect.Beat, m.beat)
}

// adopt spares a process that a seal covers only if its manifest shows that it was frozen or carried.
func (m *machine) adopt(p *process) {
	s, sealed := m.slot(p.disk), m.seals[p.disk.id]
	if s.supervise(p); sealed < s.identity.Generation() {
		return
	}
	m.catchUp(s)
	if manifest, _ := m.glance(p.disk); manifest.Identity == s.identity && manifest.Sealed() {
		m.forbid(p.disk, sealed)
	} else {
		m.fence(p.disk, sealed)
	}
}

// astray reports whether a process may not go on with its volume as it is now.
func (m *machine) astray(s *slot) bool {
	p := s.process
	return !p.attached() || p.files.damage == damagedManifest || agent.MayGoOn(s.identity, p.starts, p.files.manifest, m.seals[s.disk.id]) != nil
}

func (m *machine) processes() []*process {
	return filter(m.w.processes, func(p *process) bool { return p.machine == m })
}

// powerOff loses whatever was not synced.
func (m *machine) powerOff() {
	m.off, m.agent.dead = true, true
	clear(m.promises)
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
	s.process, s.identity, s.watch = p, p.bornAs, &message.Permit{Identity: p.bornAs, Starts: p.starts, Tuning: p.tuning}
	s.renewTenure(p.w)
}

// ended restarts a member that crashed under the agent's watch.
func (m *machine) ended(p *process) {
	s := m.slot(p.disk)
	if s.process != p {
		return
	}
	if s.entering != 0 {
		m.catchUp(s)
	}
	s.process, s.entering = nil, 0
	s.wills.Renew("")
	s.endBoot(fleet.Refuse(fleet.Unchecked, "it ended before it had booted"))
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
		if m.catchUp(s); (m.w.mix.guarded || m.w.calm != 0) && m.astray(s) {
			if !m.mounts(s.disk) {
				s.watch = nil
			}
			p.exit("it no longer writes to its volume")
			continue
		}
		if m.retell(s); p.awake() && p.id == s.identity {
			p.raiseFloor()
			m.floors[p.id.FloorKey()] = m.floors[p.id.FloorKey()].Merge(p.floor)
		}
		if p.node != nil && m.w.now-p.born > steadyAfter {
			s.crashes = 0
		}
		running = true
	}
	m.report(running)
	m.tendLease()
}

// report gives the floors of the machine's own members to every operator and the other agents.
func (m *machine) report(running bool) {
	w := m.w
	if !running {
		return
	}
	maps.Copy(m.savedFloors, m.floors)
	for _, s := range m.slots {
		if s.process == nil {
			continue
		}
		id := s.identity.FloorKey()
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

package seeded

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/agent"
	"requorum/internal/node/volume"
)

// The agent's verbs. They take package agent's steps in its order, and make its own checks.

var errLocked = fleet.Refuse(fleet.Busy, "the volume is locked")

func (m *machine) mounts(d *disk) bool { return d.on == m && d.unmounted == 0 }

func (m *machine) address(d *disk) (none fleet.Address) {
	if d.on != m {
		return none
	}
	return d.where().Address
}

// glance reads the manifest, which is zero if there is none.
func (m *machine) glance(d *disk) (none volume.Manifest, _ *fleet.Refusal) {
	switch {
	case !m.mounts(d):
		return none, nil
	case d.unreadable > 0 || d.hangs():
		return none, fleet.Refuse(fleet.Unchecked, "input/output error")
	case d.damage == damagedManifest:
		return none, fleet.Refuse(fleet.Damaged, "the manifest does not match its checksum")
	}
	return d.manifest, nil
}

func ref(d *disk) message.VolumeRef { return message.VolumeRef{UID: uid, Volume: d.id} }

func (m *machine) look(d *disk) *message.VolumeState {
	s := m.slot(d)
	manifest, fault := m.glance(d)
	if fault == nil {
		fault = s.fault
	}
	var tuning fleet.Tuning
	if s.process != nil {
		tuning = s.process.tuning
	}
	var opened fleet.Generation
	if manifest.Identity.UID != "" {
		opened = d.opened()
	}
	return &message.VolumeState{
		Tenure: s.wills.Tenure(), Opened: opened, Aside: d.asideIdentity(),
		Mounted: m.mounts(d), Address: m.address(d), Identity: manifest.Identity, Starts: manifest.Starts, SealedThrough: manifest.SealedThrough,
		Running: s.process != nil || s.watch != nil, Crashes: s.crashes, Fault: fault, Tuning: tuning,
		Mirrors: manifest.Mirrors.Merge(m.notes[manifest.Identity]),
	}
}

// owned reports whether the volume has a manifest of its own, to check or to mark.
func (m *machine) owned(d *disk) bool {
	manifest, fault := m.glance(d)
	return fault == nil && agent.Owns(manifest, ref(d)) && agent.Owns(d.settled(), ref(d))
}

func (m *machine) read(d *disk) fleet.Testimony {
	manifest, fault := m.glance(d)
	t := fleet.Testimony{Volume: d.id, Machine: m.ID, Identity: manifest.Identity, Starts: manifest.Starts, SealedThrough: m.seals[d.id], Fault: fault}
	switch {
	case m.owned(d):
		t.Identity, t.SealedThrough = d.settled().Identity, manifest.SealedThrough
		t.Certificate = d.certificateOf(t.Identity)
		if t.Disk, t.Fault = d.read(); d.damage == damagedPage && m.slot(d).doubted && m.w.mix.scrubs {
			t.Disk, t.Fault = nil, fleet.Refuse(fleet.Damaged, "a page of the database is corrupt")
		}
		if t.Fault == nil {
			t.Undone = m.undone(d, t.Identity)
		}
		if t.Fault == nil && d.damage == damagedRow && (m.slot(d).doubted || d.accused) {
			t.Disk, t.LogOnly, t.Fault = nil, t.Disk, fleet.Refuse(fleet.Damaged, "a row does not match its checksum")
		}
	case fault != nil && fault.Reason == fleet.Unchecked:
		t.SealedThrough = 0
	case fault == nil && t.Identity == fleet.Identity{}:
		t.Fault = fleet.Refuse(fleet.Empty, "it is not mounted, or has no manifest")
	case fault == nil:
		t.Fault = fleet.Refuse(fleet.Foreign, "it holds the data of %s", t.Identity.Volume)
	}
	return t
}

// forbid keeps the volume's members up to a generation from starting on this machine.
func (m *machine) forbid(d *disk, through fleet.Generation) {
	s := m.slot(d)
	m.seals[d.id] = max(m.seals[d.id], through)
	if s.watch != nil && s.watch.Identity.Generation() <= through {
		s.watch = nil
	}
}

// fence keeps them from running too. One that is being carried past the seal is left alone.
func (m *machine) fence(d *disk, through fleet.Generation) {
	m.forbid(d, through)
	if s := m.slot(d); s.process != nil && max(s.identity.Generation(), s.entering) <= through {
		s.process.exit("sealed")
	}
}

// then takes a verb's next step, holding the volume's lock. Any fault can come in between.
func (m *machine) then(d *disk, step string, reply func(*fleet.Refusal), do func()) {
	s, open, life := m.slot(d), d.files, m.agent
	s.locked = true
	m.w.reached(step, d, nil)
	m.w.after(life, m.w.pace(m.w.between(ms, 15*ms)), func() {
		if s.locked = false; !m.mounts(d) || d.files != open || d.unreadable > 0 || d.hangs() {
			reply(fleet.Refuse(fleet.Unchecked, "the volume was detached, or can't be written"))
			return
		}
		do()
		open.remember()
	})
}

func (m *machine) testify(d *disk, req message.TestifyRequest, reply func(fleet.Testimony, *fleet.Refusal)) {
	if refusal := m.slot(d).wills.Admits(req); refusal != nil {
		reply(fleet.Testimony{}, refusal)
		return
	}
	m.hearPromise(d, req.Promised)
	m.freeze(d, req, func(t fleet.Testimony) { reply(t, nil) }, func() { m.sealAndRead(d, req, reply) })
}

func (m *machine) sealAndRead(d *disk, req message.TestifyRequest, reply func(fleet.Testimony, *fleet.Refusal)) {
	seal := req.Seal
	if m.slot(d).doubted = m.slot(d).doubted || req.Thorough; seal != 0 {
		m.fence(d, seal)
	}
	refuse := func(refusal *fleet.Refusal) { reply(fleet.Testimony{}, refusal) }
	p := m.slot(d).process
	frozen := p != nil && m.owned(d) && d.manifest.Sealed()
	if m.slot(d).locked || m.slot(d).entering != 0 || frozen && p.syncedTerm < (p.through+1).FirstTerm()-1 {
		refuse(errLocked)
	} else if seal == 0 || !m.owned(d) {
		t := m.read(d)
		t.Running = frozen
		reply(t, nil)
	} else if refusal := agent.MaySeal(d.settled(), ref(d), seal); refusal != nil {
		refuse(refusal)
	} else {
		m.then(d, "stopped", refuse, func() {
			d.manifest = d.settled().Seal(seal)
			m.putBack(d, req)
			m.then(d, "sealed", refuse, func() { reply(m.read(d), nil) })
		})
	}
}

func (m *machine) rewrite(d *disk, req message.RewriteRequest, reply func(*fleet.Refusal)) {
	s := m.slot(d)
	_, refusal := m.glance(d)
	switch {
	case s.locked || s.entering != 0:
		refusal = errLocked
	case !m.mounts(d):
		refusal = fleet.Refuse(fleet.Empty, "it is not mounted")
	}
	if refusal != nil {
		reply(refusal)
		return
	}
	held := agent.Contents{HasData: d.last != nil, TargetRan: m.floors[req.To.FloorKey()].Starts > 0}
	if done, refusal := agent.MayRewrite(d.settled().Seal(m.seals[d.id]), held, req); done || refusal != nil {
		if done {
			d.manifest = d.settled()
		}
		reply(refusal)
		return
	}
	if p := s.process; p != nil && d.manifest.Becoming == (fleet.Identity{}) && agent.MayRejoin(s.facts(), m.seals[d.id], req) {
		m.rejoin(d, req, reply)
		return
	}
	m.fence(d, req.To.Generation()-1)
	if s.watch != nil && agent.Readmits(req, s.watch.Identity) {
		s.watch = nil
	}
	if s.process != nil && agent.Readmits(req, s.identity) {
		s.process.exit("its volume joins again")
	}
	d.manifest = agent.Intend(d.settled(), req.To)
	m.then(d, "intended", reply, func() {
		rewritten, refusal := m.w.rewritten(&d.contents, req)
		if d.full > 0 {
			refusal = fleet.Refuse(fleet.Unchecked, "no space left on device")
		}
		if refusal != nil {
			d.manifest = d.settled()
			reply(refusal)
			return
		}
		if d.member >= req.To.Member || d.member.Generation() == req.To.Generation() && !m.w.hasLeft(d.member) {
			m.w.breach("a late command changes nothing", "%s goes back from %v to %v", d.id, d.member, req.To.Member)
		}
		d.setAside(req)
		if d.data = rewritten; d.damage == damagedLog {
			d.damage = intact
		}
		m.w.count("rewrite as " + string(req.Kind))
		m.then(d, "swapped", reply, func() {
			d.manifest, d.tail, s.fault, s.crashes = d.settled(), tail{}, nil, 0
			reply(nil)
		})
	})
}

// vet makes the checks of rules 1 and 7 before a start.
func (m *machine) vet(d *disk, permit message.Permit) *fleet.Refusal {
	if m.seals[d.id] >= permit.Identity.Generation() {
		if m.owned(d) && !m.slot(d).locked && m.slot(d).process == nil && agent.Unmarked(d.manifest, permit.Identity) {
			d.manifest = d.manifest.Seal(permit.Identity.Generation())
			d.remember()
		}
		return fleet.Refuse(fleet.Sealed, "this agent has sealed it")
	}
	if !m.owned(d) {
		return m.read(d).Fault
	}
	if refusal := agent.MayRun(d.settled(), permit); refusal != nil {
		return refusal
	}
	t := m.read(d)
	if refusal := evidence.Sound(t, permit.Identity, permit.Floor.Merge(m.floors[permit.Identity.FloorKey()])); refusal != nil {
		return refusal
	}
	return agent.MayResume(permit.Identity, *t.Disk)
}

func (m *machine) noteFault(s *slot, permit message.Permit, refusal *fleet.Refusal) {
	if refusal != nil && (refusal.Reason == fleet.Sealed || refusal.Reason == fleet.Mismatch) {
		if reflect.DeepEqual(s.refused, permit) {
			s.fault = nil
		}
		return // the permit is at fault, not the volume
	}
	s.fault, s.refused = refusal, permit
}

// run spends a permit. known are the floors that its issuer had, for the checker alone.
func (m *machine) run(d *disk, permit message.Permit, known fleet.Floors, reply func(*fleet.Refusal)) {
	w, s, address := m.w, m.slot(d), m.address(d)
	m.hearPromise(d, permit.Promised)
	switch {
	case !s.locked && s.process != nil && s.identity == permit.Identity:
		s.awaitBoot(reply)
		return
	case s.locked || s.process != nil:
		reply(errLocked)
		return
	case address == fleet.Address{} || d.stopped >= permit.Identity.Generation():
		reply(fleet.Refuse(fleet.NotPlaced, "it is not placed here"))
		return
	case m.readOnly:
		reply(errReadOnly)
		return
	}
	refusal := m.vet(d, permit)
	if m.noteFault(s, permit, refusal); refusal != nil {
		w.log("%s refuses to start %s: %v", m.ID, d.id, refusal)
		w.count("start refused: " + string(refusal.Reason))
		reply(refusal)
		return
	}
	id := permit.Identity
	w.trusted(&d.contents, known[id.FloorKey()].Merge(m.floors[id.FloorKey()]))
	w.keptPromise(&d.contents, m.notedPromise(id))
	w.starting(d, id)
	m.notes[id] = m.notes[id].Merge(d.settled().Mirrors).Merge(permit.Mirrors)
	d.manifest = agent.Started(d.settled(), permit, m.notes[id])
	starts := d.manifest.Starts
	m.floors[id.FloorKey()] = m.floors[id.FloorKey()].Merge(permit.Floor).Merge(fleet.Floor{Starts: starts})
	maps.Copy(m.savedFloors, m.floors)
	m.then(d, "counted", reply, func() {
		if m.seals[d.id] >= id.Generation() || m.address(d) != address || d.stopped >= id.Generation() {
			reply(fleet.Refuse(fleet.Sealed, "it was sealed or moved while it was being started"))
			return
		}
		p := &process{
			actor: &actor{host: m.host}, w: w, id: id, bornAs: id, manifest: d.manifest, port: port{open: id.Generation()}, starts: starts, address: address, url: address.PeerURL(),
			machine: m, disk: d, files: d.files, born: w.now, syncTime: pick(w, w.mix.syncTimes),
		}
		p.tuning, d.ranOn = permit.Tuning, m
		p.startFloor = m.floors[id.FloorKey()].Commit.Index
		p.uncompared, p.cameDiverged = d.db.revision > 1 && !slices.Contains(d.last.members.Voters(), id.Member), d.diverged
		p.state, w.processes = d.db, append(w.processes, p)
		if s.supervise(p); !permit.Unopened {
			m.renewAt = 0
		}
		w.log("%v starts", p)
		s.awaitBoot(reply)
		w.after(p.actor, w.pace(w.between(20*ms, 700*ms)), func() {
			defer p.crashOnPanic()
			if p.files.damage != intact && p.files.damage != damagedRow || d.crashing > 0 || !p.writable() {
				s.doubted = true
				p.exit("it can't open its data")
				return
			}
			if d.spins {
				return
			}
			p.load()
			p.joinMirrors(func() {
				p.boot()
				w.every(p.actor, time.Second, func() { p.keepLease(); p.compareAtStart() })
				s.endBoot(nil)
				w.reached("booted", d, nil)
			})
		})
	})
}

func (s *slot) awaitBoot(reply func(*fleet.Refusal)) {
	s.booting = append(s.booting, reply)
	if s.process.node != nil {
		s.endBoot(nil)
	}
}

func (s *slot) endBoot(refusal *fleet.Refusal) {
	for _, reply := range s.booting {
		reply(refusal)
	}
	s.booting = nil
}

// restart kills a member that hangs. Its watch then starts it again.
func (m *machine) restart(d *disk, permit message.Permit) {
	if s := m.slot(d); s.process != nil && s.identity == permit.Identity && s.process.starts == permit.Starts {
		if s.watch != nil && s.watch.Tuning != permit.Tuning {
			s.watch.Tuning, s.crashes = permit.Tuning, 0
		}
		m.w.count("restart")
		s.process.exit("restarted")
	}
}

package seeded

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// readAge is how old the scheduler's reads are.
const readAge = time.Second

// record is the scheduler's word on a volume, from some time on.
type record struct {
	scheduling.Volume
	since time.Duration
}

func (w *world) amend(d *disk, change func(*scheduling.Volume)) {
	v := d.where()
	change(&v)
	w.serial++
	v.Version = w.serial
	d.records = append(d.records, record{v, w.now})
}

// listed is what the scheduler's list says of a volume.
func (w *world) listed(id fleet.VolumeID) scheduling.Volume {
	if d := w.volume(id); d != nil {
		for _, r := range slices.Backward(d.records) {
			if r.since+readAge <= w.now {
				return r.Volume
			}
		}
	}
	return scheduling.Volume{ID: id}
}

// lookUp is what the scheduler says when it is asked for one volume.
func (w *world) lookUp(id fleet.VolumeID) scheduling.Volume {
	if d := w.volume(id); d != nil {
		return d.where()
	}
	w.serial++
	return scheduling.Volume{ID: id, Version: w.serial, Status: scheduling.Gone}
}

// schedule makes a call. It takes effect whatever becomes of the caller.
func (w *world) schedule(call scheduling.Call, reply func(scheduling.Volume)) {
	delay := w.pace(w.between(50*ms, w.mix.moveTime))
	if w.calm == 0 && w.chance(0.01) {
		delay = 30 * time.Second
	}
	arrive := func() {
		d := w.volume(call.Volume)
		if d == nil && call.Verb != scheduling.Create {
			reply(w.lookUp(call.Volume))
			return
		}
		if d == nil {
			d = w.create(call)
		}
		if d.where().Status == scheduling.Available && call.Expects(d.where()) {
			w.move(d, call)
		}
		reply(d.where())
		w.reached(string(call.Verb), d, nil)
	}
	if hold, d := w.holdDelete, w.volume(call.Volume); hold != nil && call.Verb == scheduling.Delete && d != nil {
		w.holdDelete = nil
		hold(d, arrive)
		return
	}
	w.after(nil, delay, arrive)
}

func (w *world) create(call scheduling.Call) *disk {
	w.serial++
	v := scheduling.Volume{ID: call.Volume, Version: w.serial, Status: scheduling.Available}
	if w.mix.zonal {
		v.Zone = w.machine(call.Machine).Zone
	}
	d := &disk{files: &files{}, id: call.Volume, records: []record{{v, w.now}}}
	d.remember()
	w.volumes = append(w.volumes, d)
	return d
}

func (w *world) move(d *disk, call scheduling.Call) {
	m, v := w.machine(call.Machine), d.where()
	switch {
	case call.Verb == scheduling.Delete && call.Owner != "" && d.mayDestroy(d.manifest, call.Owner) != nil:
		w.count("swapped volume spared")
		return
	case call.Verb == scheduling.Delete:
		w.deleted(d)
		for _, p := range filter(w.processes, func(p *process) bool { return p.disk == d && w.ledger.record.Deleting }) {
			p.cutOff()
		}
		d.deleted = true
		w.destroy(d)
	case call.Verb == scheduling.Detach && d.on == m:
		for _, p := range w.processes {
			if p.disk == d && !p.detached {
				w.count("detached under a live process")
				p.cutOff()
			}
		}
		d.on = nil
		w.amend(d, func(v *scheduling.Volume) { v.Machine, v.Address = "", fleet.Address{} })
	case call.Verb == scheduling.Attach && d.on == nil && (v.Zone == "" || v.Zone == m.Zone):
		if slices.ContainsFunc(w.volumes, func(other *disk) bool { return other.on == m && slices.Contains(call.Apart, other.id) }) {
			w.count("attach refused beside a sibling")
			return
		}
		d.on = m
		w.amend(d, func(v *scheduling.Volume) { v.Machine = m.ID })
	case call.Verb == scheduling.Start && d.on == m && v.Address == fleet.Address{}:
		address := w.freeAddress(m)
		w.amend(d, func(v *scheduling.Volume) { v.Address = address })
	default:
		return
	}
	w.log("scheduler: %s %s %s", call.Verb, call.Volume, call.Machine)
}

// freeAddress takes the lowest port that is not in use, so addresses are reused as soon as can be.
func (w *world) freeAddress(m *machine) fleet.Address {
	for port := 1; ; port++ {
		at := fmt.Sprintf("%s:%d", m.ID, port)
		address := fleet.Address{Client: at, Peer: at, Control: at}
		if !slices.ContainsFunc(w.volumes, func(d *disk) bool { return d.where().Address == address }) &&
			!slices.ContainsFunc(w.processes, func(p *process) bool { return p.address == address }) {
			return address
		}
	}
}

// destroy loses a volume. A process that has its files open goes on writing to them.
func (w *world) destroy(d *disk) {
	d.on, d.files = nil, &files{}
	w.amend(d, func(v *scheduling.Volume) { v.Status, v.Machine, v.Address = scheduling.Gone, "", fleet.Address{} })
}

// strand puts a volume out of the scheduler's reach, and returns what brings it back.
func (w *world) strand(d *disk) (restore func()) {
	add := func(delta int) {
		if d.unreachable += delta; d.exists() {
			w.amend(d, func(v *scheduling.Volume) {
				if v.Status = scheduling.Available; d.unreachable > 0 {
					v.Status = scheduling.Unreachable
				}
			})
		}
	}
	add(1)
	return func() { add(-1) }
}

package operator

import (
	"context"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// repairLine is whose turn it is on the machines that their tenants fill. It is replaced, never changed.
type repairLine struct {
	headroom.Line
	waiting int
}

// keepLine follows every operator's clusters. It reads no record while all machines have room.
func (o *Operator) keepLine(ctx context.Context) {
	var next time.Time
	every(ctx, bookEvery, func() {
		began := time.Now()
		if began.Before(next) {
			return
		}
		line := repairLine{Line: o.hints.busyMachines()}
		if len(line.Line) > 0 {
			line.waiting = line.Admit(o.newcomers(began))
		}
		o.line.Store(&line)
		next = began.Add(min(bookRest*time.Since(began), listSettled))
	})
}

func (o *Operator) newcomers(now time.Time) (all []headroom.Newcomer) {
	sight := o.hints.sightAt(now)
	find := func(v fleet.VolumeID) fleet.MachineID { return o.inventory.volume(v).Machine }
	for r := range o.store.Each {
		changing := slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter || find(m.Volume) != m.Machine })
		if changing && o.pauseOf(r.Cluster) == nil {
			all = append(all, plan.Newcomers(&r.Cluster, find, sight)...)
		}
	}
	return all
}

// busyMachines returns a line that has no turns yet.
func (h *hints) busyMachines() headroom.Line {
	line := headroom.Line{}
	for id, machine := range h.machines() {
		if machine.Silent || !headroom.Pressed(h.strains.of(id)) {
			continue
		}
		m := h.reportOf(id)
		m.mu.Lock()
		for v, hint := range m.volumes {
			line.Note(id, v.Cluster(), hint.Clients)
		}
		m.mu.Unlock()
	}
	return line
}

func (o *Operator) currentLine() repairLine {
	if line := o.line.Load(); line != nil {
		return *line
	}
	return repairLine{}
}

// describe is nil unless some member waits.
func (l repairLine) describe() *api.HeadroomWait {
	if l.waiting == 0 {
		return nil
	}
	return &api.HeadroomWait{Members: l.waiting, Machines: slices.Sorted(maps.Keys(l.Line))}
}

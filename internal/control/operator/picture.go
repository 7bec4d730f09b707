package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// picture is the fleet's machines at one moment. It is replaced, never changed.
type picture struct {
	machines       map[fleet.MachineID]plan.Machine
	zones          plan.Zones
	silent, cutOff int
	remainder      *plan.Remainder
	// listed has them in the scheduler's order.
	listed []fleet.MachineID
	// verdicts has mirrorsDue's, and is handed on to the next picture if no machine's state has changed.
	verdicts *sync.Map
	drained  []fleet.MachineID
	// grounds has the plan.Grounds of each pool that has been asked about. It is nil if every machine is in the shared pool.
	grounds *sync.Map
	// maintenance may have run out.
	maintenance *fleet.Maintenance
}

func (h *hints) publish() {
	listed, drained := h.o.inventory.loads(), h.o.store.CachedSettings().Drained
	p := &picture{machines: make(map[fleet.MachineID]plan.Machine, len(listed)), zones: plan.Zones{}, listed: make([]fleet.MachineID, len(listed)), drained: drained}
	last, now := h.picture.Load(), time.Now()
	for i := range listed {
		listed[i].Drained = listed[i].Site().Among(drained)
	}
	p.maintenance = h.o.store.CachedSettings().Maintenance
	markMaintained(listed, p.maintenance, now)
	h.weigh(now, listed)
	h.strains.judge(listed, last, now)
	judged := false
	same := last.verdicts != nil && len(last.machines) == len(listed)
	for i, m := range listed {
		standing := h.judge.Of(m.ID, now)
		m.Silent, m.Suspect, m.CutOff = standing.State == detect.Silent, standing.State >= detect.Suspect, standing.CutOff
		if m.Silent {
			h.endCalls(m.ID)
		}
		p.listed[i] = m.ID
		was := last.machines[m.ID]
		m.Health = cmp.Or(m.Health, h.judge.Verdict().Of(m.Site()))
		judged = judged || was.Health != m.Health || was.Pace != m.Pace
		same = same && was.ID != "" && was.Silent == m.Silent && was.Suspect == m.Suspect && was.CutOff == m.CutOff && was.Drained == m.Drained && was.Leaving == m.Leaving && was.Pool == m.Pool
		p.machines[m.ID] = m
		p.zones.Add(m)
		if m.Silent {
			p.silent++
		}
		if m.Pool != "" && p.grounds == nil {
			p.grounds = new(sync.Map)
		}
		if m.CutOff {
			p.cutOff++
		}
	}
	p.verdicts = last.verdicts
	if !same || judged {
		p.verdicts = new(sync.Map)
	}
	p.remainder = plan.RemainderOf(p.machines)
	h.picture.Store(p)
	if judged {
		go h.o.crew.wakeAll()
	}
}

// pictureWith returns the picture with those machines drained. A drain that was accepted before a
// cluster was made must bind its first members, and the next picture may be a second away.
func (h *hints) pictureWith(drained []fleet.MachineID) *picture {
	last := h.picture.Load()
	if slices.Equal(last.drained, drained) || last.verdicts == nil {
		return last
	}
	p := *last
	p.machines, p.zones, p.verdicts, p.drained = make(map[fleet.MachineID]plan.Machine, len(last.machines)), plan.Zones{}, new(sync.Map), drained
	if p.grounds != nil {
		p.grounds = new(sync.Map)
	}
	for _, id := range last.listed {
		m := last.machines[id]
		m.Drained = m.Site().Among(drained)
		p.machines[m.ID] = m
		p.zones.Add(m)
	}
	p.remainder = plan.RemainderOf(p.machines)
	h.picture.CompareAndSwap(last, &p)
	return &p
}

// groundsOf returns the machines as the clusters of a pool see them.
func (p *picture) groundsOf(pool fleet.Pool) plan.Grounds {
	switch {
	case p.grounds == nil && pool == "":
		return plan.Grounds{Machines: p.machines, Zones: p.zones, Remainder: p.remainder}
	case p.grounds == nil:
		return plan.GroundsOf(pool, p.machines)
	}
	kept, found := p.grounds.Load(pool)
	if !found {
		kept, _ = p.grounds.LoadOrStore(pool, plan.GroundsOf(pool, p.machines))
	}
	return kept.(plan.Grounds)
}

func (h *hints) machines() map[fleet.MachineID]plan.Machine { return h.picture.Load().machines }

func (h *hints) machine(id fleet.MachineID) plan.Machine { return h.machines()[id] }

// hearsAny reports whether any machine is in reach. An operator that hears none is itself cut off.
func (h *hints) hearsAny() bool {
	p := h.picture.Load()
	return p.silent < len(p.machines)
}

// cutOffFrom counts the live machines that this replica can't reach.
func (h *hints) cutOffFrom() int { return h.picture.Load().cutOff }

// whileHeard returns a context that ends when the machine is published as silent.
func (h *hints) whileHeard(id fleet.MachineID) context.Context {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heard == nil {
		m.heard, m.endHeard = context.WithCancel(context.Background())
	}
	return m.heard
}

func (h *hints) endCalls(id fleet.MachineID) {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heard != nil {
		m.endHeard()
		m.heard = nil
	}
}

package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
	shared "requorum/internal/wire/beat"
)

// The agent finds out how long work waits for a core by how late its own timer is. That shows a hypervisor, a quota and a crowded
// machine alike. It sets one every timeCloselyEvery while anything is synced or it has just been late, and otherwise on its beat.
const timeCloselyEvery = strain.Slice / 4

// While it is late, it reads the kernel's counters every countInTrouble, so that its first warning says whether the cores are busy.
const countInTrouble = 2 * strain.Slice

// strainGauge is how hard the machine is pressed.
type strainGauge struct {
	// disk is the device number of the volumes' disk.
	disk atomic.Uint64

	mu      sync.Mutex
	reading strain.Reading
}

// read returns the latest reading. Its shares are of the last second at most, and its waits of the last half.
func (g *strainGauge) read() strain.Reading {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.reading
}

func (g *strainGauge) set(r strain.Reading) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reading = r
}

// watchStrain measures the machine, and warns its members when it is slower than usual. It reads nothing from a disk.
func (a *agent) watchStrain() {
	var (
		delays       strain.Waits
		past         strain.Past
		shares       strain.Reading
		load         strain.Load
		late, warned api.Uptime
	)
	g, every := &a.gauges.strain, beat
	counters, counted, weighed := a.kernel.Counters(g.disk.Load()), api.Now(), api.Now()
	for {
		pause := shared.Until(every)
		due := api.Now().Add(pause)
		if !sleep(a.life, pause) {
			return
		}
		now := api.Now()
		delays.Add(min(due, now), now)
		if now.Sub(due) >= strain.LeastWait {
			late = now
		} else if now.Sub(weighed) < strain.Slice {
			continue
		}
		syncs, membersCPU := a.membersStrain()
		syncs = max(syncs, a.keeper.TypicalSync())
		if passed := now.Sub(counted); passed >= measureEvery || late == now && passed >= countInTrouble {
			next := a.kernel.Counters(g.disk.Load())
			shares, load = next.Since(counters, passed), next.LoadSince(counters, passed, membersCPU)
			counters, counted = next, now
		}
		reading := shares
		reading.Sync, reading.Delay = syncs, delays.Typical(now)
		reading.Trouble = past.Trouble(reading, load)
		g.set(reading)
		if w, due := past.Warning(reading, delays.Lasting(now), load); due && now.Sub(warned) >= strain.WarnEvery {
			warned = now
			a.warnMembers(w)
		}
		past, weighed, every = past.After(reading, load, now.Sub(weighed)), now, beat
		if syncs > 0 || now.Sub(late) < strain.WarnEvery {
			every = timeCloselyEvery
		}
	}
}

// membersStrain returns how long the middle member's syncs take, since one may have a slow volume of its own, or very large
// entries. It also returns how much of one core they use together.
func (a *agent) membersStrain() (sync time.Duration, cpu strain.Percent) {
	var syncs []time.Duration
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if p := s.proc; p != nil && time.Since(p.heard) < silentAfter {
			cpu += p.state.CPU
			if p.state.Sync > 0 {
				syncs = append(syncs, p.state.Sync)
			}
		}
	}
	return strain.Median(syncs), cpu
}

func (a *agent) warnMembers(w strain.Warning) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if p := s.proc; p != nil && p.state.Booted && p.state.Release >= fleet.Version02 {
			go func() {
				ctx, cancel := context.WithTimeout(a.life, pushTimeout)
				defer cancel()
				_, _ = api.Warn.Call(ctx, a.members, p.Address.Control, w) // it is warned again
			}()
		}
	}
}

package agent

import (
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
	shared "requorum/internal/wire/beat"
)

// The agent finds out how long work waits for a core by how late its own timer is. That shows a hypervisor, a quota and
// a crowded machine alike. It sets one every timeCloselyEvery while its members are syncing, and otherwise on its beat.
const timeCloselyEvery = strain.Slice / 4

// strainGauge is how hard the machine is pressed.
type strainGauge struct {
	// disk is the device number of the volumes' disk.
	disk atomic.Uint64

	mu      sync.Mutex
	reading strain.Reading
}

// read returns the latest reading. Its shares are of the last second, and its waits of the last half.
func (g *strainGauge) read() strain.Reading {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.reading
}

// watchStrain reads nothing from a disk.
func (a *agent) watchStrain() {
	g := &a.gauges.strain
	var delays strain.Waits
	var reading strain.Reading
	counters, counted, polled := a.kernel.Counters(g.disk.Load()), api.Now(), api.Now()
	for {
		every := beat
		if reading.Sync > 0 {
			every = timeCloselyEvery
		}
		pause := shared.Until(every)
		due := api.Now().Add(pause)
		if !sleep(a.life, pause) {
			return
		}
		now := api.Now()
		delays.Add(min(due, now), now)
		if passed := now.Sub(counted); passed >= measureEvery {
			next, syncs := a.kernel.Counters(g.disk.Load()), reading.Sync
			reading, counters, counted = next.Since(counters, passed), next, now
			reading.Sync = syncs
		}
		if now.Sub(polled) >= strain.Slice {
			reading.Sync, polled = a.typicalSync(), now
		}
		reading.Delay = delays.Typical(now)
		g.mu.Lock()
		g.reading = reading
		g.mu.Unlock()
	}
}

// typicalSync goes by the middle member, since one may have a slow volume of its own, or very large entries.
func (a *agent) typicalSync() time.Duration {
	var syncs []time.Duration
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if p := s.proc; p != nil && p.state.Sync > 0 && time.Since(p.heard) < silentAfter {
			syncs = append(syncs, p.state.Sync)
		}
	}
	return strain.Median(syncs)
}

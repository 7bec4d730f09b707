package agent

import (
	"sync/atomic"
	"time"

	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/node/limits"
	shared "requorum/internal/wire/beat"
)

const (
	measureEvery = time.Second
	// Free bytes are reported in steps of this, so that most reports can leave them out.
	reportedBytes = 1 << 20
)

// gauges are the last measurements of the machine. Each has a loop of its own, since a disk may hang.
type gauges struct {
	disk   atomic.Pointer[room.Disk]
	memory atomic.Pointer[room.Memory]
	strain strainGauge
}

func (g *gauges) read() (m room.Machine) {
	if disk := g.disk.Load(); disk != nil {
		m.Disk = *disk
	}
	if memory := g.memory.Load(); memory != nil {
		m.Memory = *memory
	}
	m.Disk.Free -= m.Disk.Free % reportedBytes
	m.Memory.Free -= m.Memory.Free % reportedBytes
	return m
}

func (a *agent) watchDisk() {
	for again := true; again; again = shared.Next(a.life, measureEvery) {
		a.gauges.strain.disk.Store(limits.DiskOf(a.Machine.Volumes()))
		a.gauges.disk.Store(new(durable.DiskOf(a.Machine.Volumes())))
	}
}

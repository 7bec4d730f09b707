package host

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
)

func limitPrefix(dir layout.Dir) string {
	sum := sha256.Sum256([]byte(dir))
	return fmt.Sprintf("requorum-%x-", sum[:6])
}

// JoinLimit holds a process that was not started by its machine's agent to the speed of that machine's volumes.
func JoinLimit(dir layout.Dir, machine string, pid int) error {
	return disk.JoinLimit(limitPrefix(dir)+machine, pid)
}

// limitSpeed holds a volume that is about to be attached to its own speed. Only a volume that has moved
// is read from the disk, and one that takes under a second is let off, so that small fleets need no root.
// The agent reads all of a machine's volumes, so they share one limit: the sum of theirs.
// Separate hosts have disks of their own, which are capped from outside.
func (h *host) limitSpeed(n *node, m wire.Move, shelved string) {
	rate, dir := m.Limits.VolumeRate, h.Dir.Machine(m.Machine)
	if rate == 0 || len(h.Hosts) > 1 || float64(disk.Size(shelved)) < rate {
		return
	}
	n.limited = slices.DeleteFunc(n.limited, func(v fleet.VolumeID) bool { return v == m.Volume || !exists(dir.Volume(v)) })
	n.limited = append(n.limited, m.Volume)
	running, err := proc.Select(h.Dir, func(p proc.Process) bool { return p.Machine == n.Name })
	if err == nil {
		pids := make([]int, len(running))
		for i, p := range running {
			pids[i] = p.PID
		}
		err = disk.LimitReads(limitPrefix(h.Dir)+n.Name, shelved, rate*float64(len(n.limited)), pids...)
	}
	if err != nil {
		slog.Warn("a volume is read at the host's full speed", "volume", m.Volume, "error", err)
		h.unlimited.Add(1)
	}
}

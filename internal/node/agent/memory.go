package agent

import (
	"log/slog"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/node/limits"
	"requorum/internal/platform/orchestrator"
)

// Memory is looked at again before members that take fastestGrowth each second could use up the margin, but no sooner than closestLook.
const fastestGrowth, closestLook = 4 << 30, 100 * time.Millisecond

// kernelOf is replaced by tests.
var kernelOf = func(orchestrator.MachineDir) limits.Kernel { return limits.Host }

// findLimits must be called before any member is started.
func (a *agent) findLimits() {
	var err error
	a.kernel = kernelOf(a.Machine)
	a.groups, err = a.kernel.Delegated()
	switch {
	case err != nil:
		slog.Warn("the members' control groups are not set up in full", "err", err)
	case a.groups != "":
		slog.Info("each member gets a control group", "under", a.groups)
	case os.Getenv("INVOCATION_ID") != "": // systemd started the agent
		slog.Warn("members get no control groups, so nothing limits one member's CPU or memory: that needs systemd 254, and control groups of version 2")
	}
}

// confine lets a member run even if it can't be given its limits.
func (a *agent) confine(s *slot, p *process) {
	if err := a.groups.Confine(string(s.id), p.pid, a.gauges.read().Memory.MemberLimit()); err != nil {
		slog.Warn("the member has no control group of its own", "volume", s.id, "err", err)
	}
}

func (a *agent) tidyGroups() {
	a.groups.Tidy(func(name string) (stays bool) {
		a.locked(func() { stays = a.slots[fleet.VolumeID(name)] != nil })
		return stays
	})
}

// watchMemory acts before the kernel does, which on Kubernetes ends the agent and every member together.
func (a *agent) watchMemory() {
	for again := true; again; {
		memory := a.kernel.Memory()
		a.gauges.memory.Store(&memory)
		if memory.Margin() < 0 {
			a.endLargest(memory)
		}
		lasts := time.Duration(float64(memory.Margin()) / fastestGrowth * float64(time.Second))
		again = sleep(a.life, min(max(lasts, closestLook), measureEvery))
	}
}

// endLargest counts as a crash, so the member is restarted, and replaced elsewhere if that keeps happening.
func (a *agent) endLargest(memory room.Memory) {
	var running []*process
	a.locked(func() {
		for _, s := range a.slots {
			if s.proc != nil {
				running = append(running, s.proc)
			}
		}
	})
	var largest *process
	var most int64
	for _, p := range running {
		if own := a.kernel.Own(p.pid); own > most {
			largest, most = p, own
		}
	}
	if largest == nil || !memory.Ends(most) {
		return
	}
	slog.Warn("killing the member", "volume", largest.Identity().Volume, "why", "the machine is nearly out of memory, and it has the most", "bytes", most, "free", memory.Free)
	largest.kill()
	select {
	case <-largest.ended: // only then is its memory free
	case <-time.After(diskPatience):
	case <-a.life.Done():
	}
}

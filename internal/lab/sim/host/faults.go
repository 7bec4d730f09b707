package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
)

// maxSilencing bounds the machines whose sockets the host has open at once.
const maxSilencing = 4

// Ending more than manyProcesses is work enough to slow the survivors, which real machines that die
// don't do. So it waits for survivorsFirst, while the processes are stopped and as silent as dead ones.
// Even then they end a few at a time, so as not to take every core.
const (
	manyProcesses  = 100
	survivorsFirst = time.Second
	endedAtOnce    = 4
)

// targets are the nodes that a fault hits, by name.
type targets map[string]*node

func (t targets) run(p proc.Process) bool { return t[p.Machine] != nil }

func (h *host) inflict(ctx context.Context, f wire.Fault) (struck time.Time, err error) {
	slog.Info("fault", "action", f.Action, "target", f.Target, "volumes", f.Volumes)
	if !f.At.IsZero() {
		struck, err = h.stopOnTime(ctx, f)
		if err != nil {
			return struck, err
		}
	}
	h.inflicting.Lock()
	defer h.inflicting.Unlock()
	hit := targets{}
	for name, n := range h.nodes {
		if n.In(f.Target) {
			n.still.Lock()
			defer n.still.Unlock()
			hit[name] = n
		}
	}
	switch f.Action {
	case wire.Kill:
		var swept time.Time
		swept, err = h.kill(hit, f)
		struck = cmp.Or(struck, swept)
	case wire.Revive:
		err = h.revive(hit)
	case wire.Pause:
		if f.At.IsZero() {
			_, struck, err = proc.Freeze(h.Dir, hit.run)
		}
		h.change(hit, func(c *wire.Condition) {
			c.Paused, c.Unreachable = !c.Dead, c.Unreachable || f.Volumes == wire.Unreachable
		})
	case wire.Resume:
		err = h.resume(hit)
	case wire.LosePackets:
		err = h.losePackets(hit, f.Percent, f.For)
	case wire.DelayStatus:
		for _, n := range hit {
			if n.relay != nil {
				n.relay.delay(f.By, f.For)
			}
		}
	default:
		err = fleet.Refuse(fleet.Invalid, "there is no fault called %q", f.Action)
	}
	h.mu.Lock()
	conditions := maps.Clone(h.conditions)
	h.mu.Unlock()
	return struck, errors.Join(err, layout.Write(h.Dir.Faults(), conditions))
}

// stopOnTime finds a fault's victims while it waits, since that takes a busy host up to a second.
func (h *host) stopOnTime(ctx context.Context, f wire.Fault) (time.Time, error) {
	victims, err := proc.Select(h.Dir, func(p proc.Process) bool { return h.nodes[p.Machine] != nil && h.nodes[p.Machine].In(f.Target) })
	if err != nil {
		return time.Time{}, err
	}
	first, last, err := proc.StopAt(ctx, f.At, victims)
	if err == nil {
		slog.Info("stopped", "processes", len(victims), "late", first.Sub(f.At), "took", last.Sub(first))
	}
	return first, err
}

func (h *host) change(hit targets, change func(*wire.Condition)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name := range hit {
		c := h.conditions[name]
		change(&c)
		h.conditions[name] = c
	}
}

// kill stops everything at one moment, and only then does the slower work of ending it.
func (h *host) kill(hit targets, f wire.Fault) (time.Time, error) {
	frozen, struck, err := proc.Freeze(h.Dir, hit.run)
	h.change(hit, func(c *wire.Condition) { c.Dead, c.Paused, c.Unreachable = true, false, f.Volumes == wire.Unreachable })
	if len(frozen) > manyProcesses {
		time.Sleep(survivorsFirst)
	}
	var silencing errgroup.Group
	silencing.SetLimit(maxSilencing)
	for name := range hit {
		silencing.Go(func() error {
			return h.holdSockets(name, slices.DeleteFunc(slices.Clone(frozen), func(p proc.Process) bool { return p.Machine != name }))
		})
	}
	err = errors.Join(err, silencing.Wait())
	for few := range slices.Chunk(frozen, endedAtOnce) {
		err = errors.Join(err, proc.Kill(few...))
	}
	err = errors.Join(err, proc.KillAll(h.Dir, hit.run))
	if f.Volumes == wire.Lose {
		for _, n := range hit {
			err = errors.Join(err, h.lose(n, f.Target))
		}
	}
	return struck, err
}

// holdSockets gives a machine's sockets to a process that never reads them. Its connections then
// hang when its own processes end, where the kernel would have reset them.
func (h *host) holdSockets(machine string, all []proc.Process) error {
	var sockets []int
	defer func() { closeAll(sockets) }()
	for _, p := range all {
		more, err := p.Sockets()
		sockets = append(sockets, more...)
		if err != nil {
			return fmt.Errorf("%s is dead, but its connections were reset: %w", machine, err)
		}
	}
	if len(sockets) == 0 {
		return nil
	}
	_, err := h.spawn(proc.Holder, h.simArgs(proc.Holder, machine), sockets...)
	return err
}

func closeAll(descriptors []int) {
	for _, fd := range descriptors {
		_ = unix.Close(fd) // copies, with nothing to flush
	}
}

func (h *host) lose(n *node, target string) error {
	if n.machine.ID == "" {
		if n.Name != target {
			return nil
		}
		disk := h.Dir.Operator(fleet.OperatorID(n.Name))
		return errors.Join(h.discard(disk), os.Mkdir(disk, 0o700))
	}
	dir := h.Dir.Machine(n.machine.ID)
	entries, err := os.ReadDir(dir.Volumes())
	for _, entry := range entries {
		volume := fleet.VolumeID(entry.Name())
		err = errors.Join(err, h.unplace(n, volume), h.discard(dir.Volume(volume)))
		h.change(targets{n.Name: n}, func(c *wire.Condition) { c.Lost = append(c.Lost, volume) })
	}
	// The machine's own disk goes too. Its members' logs are kept, for whoever studies the run.
	own, _ := os.ReadDir(dir.State()) // it may have been removed by hand
	for _, entry := range own {
		if entry.Name() != "logs" {
			err = errors.Join(err, h.discard(filepath.Join(dir.State(), entry.Name())))
		}
	}
	return err
}

func (h *host) revive(hit targets) error {
	err := proc.KillAll(h.Dir, func(p proc.Process) bool { return p.Role == proc.Holder && hit[p.Name] != nil })
	h.change(hit, func(c *wire.Condition) { *c = wire.Condition{Paused: c.Paused} })
	return err
}

func (h *host) resume(hit targets) error {
	h.change(hit, func(c *wire.Condition) { c.Paused, c.Unreachable = false, c.Unreachable && c.Dead })
	paused, err := proc.Select(h.Dir, hit.run)
	proc.Signal(unix.SIGCONT, paused...)
	return err
}

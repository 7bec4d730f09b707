package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
)

// Memory limits each machine's, page cache included. The zero value sets no limit.
type Memory struct {
	// Percent is of the size of the machine's databases, once they are loaded. It gets no less than Least.
	Percent int
	Least   int64
}

// For returns the limit of a machine whose databases have so many bytes.
func (m Memory) For(databases int64) int64 { return max(databases*int64(m.Percent)/100, m.Least) }

func readMemory(v value) (m Memory) {
	v.Mapping(fields{
		"percent": func(v value) { m.Percent = v.Integer(1, 1000) },
		"least":   func(v value) { m.Least = v.Size(minMemory, maxMemory) },
	})
	if m.Least == 0 {
		v.Fail("machineMemory needs `least`, for the machines whose databases are small")
	}
	return m
}

const minMemory, maxMemory = 256 << 20, 1 << 40

// limitsMemory is false for a fleet that was running already. Its hosts set the limits, as scripts/test-host does.
func (d *Drill) limitsMemory() bool { return d.scenario.Memory != Memory{} && !d.options.Attach }

// confine puts each machine's processes in a control group of its own, below the drill's. A page counts for the group
// that first used it, so this comes before the data is loaded, and again when machines have been revived.
func (d *Drill) confine(ctx context.Context) error {
	if !d.limitsMemory() {
		return nil
	}
	if d.groups == "" {
		own, err := ownMemoryGroup()
		if err == nil {
			d.groups, err = os.MkdirTemp(own, "requorum-")
		}
		if err != nil {
			return fleet.Refuse(fleet.Invalid, "limiting a machine's memory needs root, and control groups of version 1: %v", err)
		}
	}
	running, err := d.processes(ctx)
	for _, p := range running {
		if p.Role == AgentProcess || p.Role == MemberProcess {
			group := filepath.Join(d.groups, p.Machine)
			err = errors.Join(err, os.MkdirAll(group, 0o700))
			if failed := os.WriteFile(filepath.Join(group, "cgroup.procs"), []byte(strconv.Itoa(p.PID)), 0); !errors.Is(failed, syscall.ESRCH) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// confineRevived waits for the agents in a place to start. It then goes through the processes twice, since an
// agent may start a member after they have been listed and before it has been moved.
func (d *Drill) confineRevived(ctx context.Context, target string) error {
	if !d.limitsMemory() {
		return nil
	}
	err := d.poll(ctx, 10*time.Millisecond, func() error {
		running, err := d.processes(ctx)
		for _, place := range d.scenario.Fleet.Topology.Machines() {
			isAgent := func(p sim.Process) bool { return p.Role == AgentProcess && p.Machine == string(place.Machine) }
			if within(string(place.Machine), target) && !slices.ContainsFunc(running, isAgent) {
				err = fmt.Errorf("the agent of %s has not started", place.Machine)
			}
		}
		return err
	})
	return errors.Join(err, d.confine(ctx), d.confine(ctx))
}

func ownMemoryGroup() (string, error) {
	text, err := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		if _, group, found := strings.Cut(strings.TrimSpace(line), ":memory:"); found {
			return filepath.Join("/sys/fs/cgroup/memory", group), nil
		}
	}
	return "", errors.Join(err, errors.New("this process is in no memory group"))
}

// limitMemory is called once the data is loaded. The kernel evicts what is over each limit before it returns.
func (d *Drill) limitMemory() error {
	if !d.limitsMemory() {
		return nil
	}
	databases := map[string]int64{}
	for _, p := range d.original {
		if file, err := os.Stat(etcddir.DatabasePath(p.DataDir)); err == nil && p.Role == MemberProcess {
			databases[p.Machine] += file.Size()
		}
	}
	for _, place := range d.scenario.Fleet.Topology.Machines() {
		machine := string(place.Machine)
		limit := d.scenario.Memory.For(databases[machine])
		if err := os.WriteFile(filepath.Join(d.groups, machine, "memory.limit_in_bytes"), []byte(strconv.FormatInt(limit, 10)), 0); err != nil {
			return fmt.Errorf("the processes of %s don't fit in %d MiB of memory: %w", machine, limit>>20, err)
		}
	}
	return nil
}

// removeGroups is called once the fleet has stopped.
func (d *Drill) removeGroups() (err error) {
	if d.groups == "" {
		return nil
	}
	for _, place := range d.scenario.Fleet.Topology.Machines() {
		if failed := os.Remove(filepath.Join(d.groups, string(place.Machine))); !errors.Is(failed, os.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return errors.Join(err, os.Remove(d.groups))
}

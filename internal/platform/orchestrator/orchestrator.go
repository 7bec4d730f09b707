// Package orchestrator is everything that Requorum needs from a scheduler such as Kubernetes.
package orchestrator

import (
	"context"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// Scheduler is the orchestrator. Its listings may be a second old.
type Scheduler interface {
	// Do makes a call. It calls begun when the call leaves the scheduler's queue, and returns the
	// volume as the call left it, changed or not. A full queue is refused with fleet.Busy, to be
	// tried again a second later. After any other error the call may still take effect.
	Do(ctx context.Context, call scheduling.Call, begun func()) (scheduling.Volume, error)
	// VoidCalls returns once no call that was meant for the volumes as they are now can destroy one that is
	// in reach. A rebuild needs it: the lost ledger may have ordered a deletion that has yet to arrive.
	VoidCalls(ctx context.Context) error
	// Volume reads one volume as it is now. Only this, or a record that says so, shows that one is Gone.
	Volume(ctx context.Context, id fleet.VolumeID) (scheduling.Volume, error)
	// Volumes and Machines list everything, a page at a time. Nothing follows from a volume's absence.
	Volumes(ctx context.Context) ([]scheduling.Volume, error)
	Machines(ctx context.Context) ([]scheduling.Machine, error)
	// Watch returns how the listings have changed after a mark. It waits up to WatchWait for that.
	Watch(ctx context.Context, after Mark) (Changes, error)
	// Endpoint returns a cluster's stable client address as host:port, and makes it if need be.
	Endpoint(ctx context.Context, cluster fleet.ClusterName) (string, error)
}

// Move detaches a volume, if it is attached, and attaches it to a machine. It returns where that left it.
func Move(ctx context.Context, s Scheduler, v scheduling.Volume, to fleet.MachineID) (_ scheduling.Volume, err error) {
	if v.Machine != "" {
		if v, err = s.Do(ctx, v.Call(scheduling.Detach, v.Machine), func() {}); err != nil {
			return v, err
		}
	}
	return s.Do(ctx, v.Call(scheduling.Attach, to), func() {})
}

// Placement is what the orchestrator tells a machine of a member that may run on it.
type Placement struct {
	fleet.Address
	// Stable is the cluster's stable client address, as host:port.
	Stable string `json:"stable,omitempty"`
}

// MachineDir is the directory through which the orchestrator hands a machine its work.
type MachineDir string

// Volumes has one directory for each attached volume, named by its ID.
func (d MachineDir) Volumes() string { return filepath.Join(string(d), "volumes") }

// Volume is where a volume is mounted.
func (d MachineDir) Volume(v fleet.VolumeID) string { return filepath.Join(d.Volumes(), string(v)) }

// Placement is a JSON Placement that exists while the volume's member may run on the machine.
func (d MachineDir) Placement(v fleet.VolumeID) string {
	return filepath.Join(string(d), "placements", string(v)+".json")
}

// State is the agent's own directory.
func (d MachineDir) State() string { return filepath.Join(string(d), "agent") }

// Package orchestrator is everything that Requorum needs from a scheduler such as Kubernetes.
package orchestrator

import (
	"context"
	"path/filepath"

	"requorum/internal/fleet"
)

// Verb is a kind of call. The scheduler limits each by itself.
type Verb string

// The calls. Each is idempotent, and changes nothing if the volume is not as the call expects.
const (
	Create Verb = "create" // makes a detached volume that Machine can attach
	Detach Verb = "detach" // from Machine, by force: cuts its writes, and stops no process
	Attach Verb = "attach" // a detached volume to Machine
	Start  Verb = "start"  // places the member on Machine, which has its volume, and gives it an address
	Delete Verb = "delete" // destroys the volume, wherever it is
)

// Call is one request to the scheduler.
type Call struct {
	Verb    Verb            `json:"verb"`
	Volume  fleet.VolumeID  `json:"volume"`
	Machine fleet.MachineID `json:"machine,omitempty"`
}

// Status is the storage system's word on a volume.
type Status string

// The statuses.
const (
	Available   Status = "available"
	Unreachable Status = "unreachable" // can't be detached or attached for now
	Gone        Status = "gone"        // destroyed, deleted or never created
)

// Volume is the scheduler's record of a volume.
type Volume struct {
	ID fleet.VolumeID `json:"id"`
	// Version rises with every change, across deletions and restarts of the scheduler.
	Version uint64 `json:"version"`
	Status  Status `json:"status"`
	// Zone is the only zone where it can be attached; empty for a regional volume.
	Zone string `json:"zone,omitempty"`
	// Machine is where it is attached, if anywhere. Address is set once its member is placed there.
	Machine fleet.MachineID `json:"machine,omitempty"`
	Address fleet.Address   `json:"address,omitzero"`
}

// Machine is the scheduler's record of a machine that runs members.
type Machine struct {
	ID   fleet.MachineID `json:"id"`
	Zone string          `json:"zone"`
	Rack string          `json:"rack"`
	// Agent is its agent's host:port.
	Agent string `json:"agent"`
	// Capacity is the most volumes that it can attach.
	Capacity int `json:"capacity"`
	// Ready turns false long after a machine falls silent, dead or paused alike.
	Ready bool `json:"ready"`
}

// In reports whether the machine is, or is inside, the named machine, rack or zone.
func (m Machine) In(place string) bool {
	return place == string(m.ID) || place == m.Rack || place == m.Zone
}

// Scheduler is the orchestrator. Its reads may be a second old.
type Scheduler interface {
	// Do makes a call. It calls begun when the call leaves the scheduler's queue, and returns the
	// volume as the call left it, changed or not. A full queue is refused with fleet.Busy, to be
	// tried again a second later. After any other error the call may still take effect.
	Do(ctx context.Context, call Call, begun func()) (Volume, error)
	// Volumes and Machines list everything, a page at a time.
	Volumes(ctx context.Context) ([]Volume, error)
	Machines(ctx context.Context) ([]Machine, error)
	// Endpoint returns a cluster's stable client address as host:port, and makes it if need be.
	Endpoint(ctx context.Context, cluster fleet.ClusterName) (string, error)
}

// MachineDir is the directory through which the orchestrator hands a machine its work.
type MachineDir string

// Volumes has one directory for each attached volume, named by its ID.
func (d MachineDir) Volumes() string { return filepath.Join(string(d), "volumes") }

// Volume is where a volume is mounted.
func (d MachineDir) Volume(v fleet.VolumeID) string { return filepath.Join(d.Volumes(), string(v)) }

// Placement is a JSON fleet.Address that exists while the volume's member may run on the machine.
func (d MachineDir) Placement(v fleet.VolumeID) string {
	return filepath.Join(string(d), "placements", string(v)+".json")
}

// State is the agent's own directory.
func (d MachineDir) State() string { return filepath.Join(string(d), "agent") }

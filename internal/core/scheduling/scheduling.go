// Package scheduling has the scheduler's records, and the calls that change them. Its interface is in
// platform/orchestrator.
package scheduling

import (
	"requorum/internal/core/fleet"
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
	// Version is the volume's, as the caller last saw it. A call may come very late, from an operator
	// that was paused, and does nothing to a volume that has changed since. Create has none: it does
	// nothing to a volume that exists.
	Version uint64 `json:"version,omitempty"`
	// Apart are the cluster's other members that the caller does not know to be on Machine. Another operator may have
	// chosen it for one of them, so no call puts the volume there if one has arrived, or is on its way.
	Apart []fleet.VolumeID `json:"apart,omitzero"`
	// Owner is the cluster whose data a Delete is for. The machine checks that as it takes the volume away, and fails the call for another's.
	Owner fleet.ClusterUID `json:"owner,omitzero"`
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
	Zone fleet.Zone `json:"zone,omitempty"`
	// Local is set if it is on its machine's own disk, and can't be detached.
	Local bool `json:"local,omitempty"`
	// Machine is where it is attached, if anywhere. Address is set once its member is placed there.
	Machine fleet.MachineID `json:"machine,omitempty"`
	Address fleet.Address   `json:"address,omitzero"`
}

// Call returns a call that takes effect only if the volume is still as v says.
func (v Volume) Call(verb Verb, machine fleet.MachineID) Call {
	return Call{Verb: verb, Volume: v.ID, Machine: machine, Version: v.Version}
}

// Expects reports whether the call was meant for the volume as it now is.
func (c Call) Expects(now Volume) bool {
	if c.Verb == Create {
		return now.Status == Gone
	}
	return c.Version == now.Version
}

// Machine is the scheduler's record of a machine that runs members.
type Machine struct {
	ID   fleet.MachineID `json:"id"`
	Zone fleet.Zone      `json:"zone"`
	Rack fleet.Rack      `json:"rack"`
	Pool fleet.Pool      `json:"pool,omitzero"`
	// Agent is its agent's host:port.
	Agent string `json:"agent"`
	// Capacity is the most volumes that it can attach.
	Capacity int `json:"capacity"`
	// Ready turns false long after a machine falls silent, dead or paused alike.
	Ready bool `json:"ready"`
	// Leaving is set from when it is about to stop on purpose until it is back.
	Leaving bool `json:"leaving,omitzero"`
}

// Site is where the machine is.
func (m Machine) Site() fleet.Site { return fleet.Site{Zone: m.Zone, Rack: m.Rack, Machine: m.ID} }

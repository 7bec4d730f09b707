// Package plan turns one cluster's observed state into its next steps. It is pure: time comes in
// with the observation, and effects go out as steps.
package plan

import (
	"maps"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// Observation is one fresh look at a cluster. The record is read first, and the members after it.
type Observation struct {
	// Now must come from a clock that never steps.
	Now      time.Time
	Operator fleet.OperatorID
	Policy   Policy
	Cluster  fleet.Cluster
	// Volumes has the members' volumes and the retired ones.
	Volumes map[fleet.VolumeID]Seen
	// Floors are from the ledger, the reports and the agents that answered.
	Floors fleet.Floors
	// Machines is the whole fleet's. It is shared, and never changed.
	Machines map[fleet.MachineID]Machine
	// Zones indexes Machines, and is shared too. If nil, it is made when needed.
	Zones Zones
	// Backup is the newest one, if the cluster was blocked and the store has any.
	Backup *fleet.Backup
	Chores Chores
	// Comparison is the result of a Compare step, given once.
	Comparison *Comparison
}

// Policy is what an operator was configured with.
type Policy struct {
	// Lease is the longest lease that any operator grants.
	Lease time.Duration
	// Cold replaces surviving volumes with empty ones, where they could rejoin warm.
	Cold bool
}

// Machine is a machine and how it seems to be doing.
type Machine struct {
	orchestrator.Machine
	// Volumes counts those attached or on their way.
	Volumes int
	// Silent is set if its agent neither reports nor answers.
	Silent bool
	// CutOff is set if it is alive, and this operator's requests don't get through to its agent.
	CutOff  bool
	Drained bool
}

// hasRoom reports whether another volume may go to the machine.
func (m Machine) hasRoom() bool {
	return !m.Silent && !m.CutOff && !m.Drained && m.Volumes < m.Capacity
}

// Seen is all that is known of one volume.
type Seen struct {
	// Where is the scheduler's latest word. Its Version is zero if the scheduler has never named the
	// volume, and its Status is then Gone, or empty if the scheduler could not be asked.
	Where orchestrator.Volume
	// Agent is the answer of Where.Machine's agent, and Member that of the member; nil if none came.
	Agent  *api.VolumeState
	Member *api.MemberState
	// BadCertificate is set if either of them, or this operator, refused a certificate.
	BadCertificate bool
	// CertificateError says whose, and why.
	CertificateError string
	// Vouched is set if the agent's report, which is not overdue, says that the member serves.
	Vouched bool
	// Testimony is the latest that this operator took, and TestifiedAt is when.
	Testimony   *fleet.Testimony
	TestifiedAt time.Time
	// Latency and Bytes are the member's, as last reported.
	Latency time.Duration
	Bytes   int64
	// Moving is the scheduler call in flight.
	Moving *orchestrator.Call
	// RewriteFailed is why the last rewrite for the member's current ID failed.
	RewriteFailed *fleet.Refusal
}

// withoutLeaving leaves out what an agent says of a volume that is being detached. Its machine has
// come back, but the call can't be withdrawn, and would take down whatever was built on the volume.
func withoutLeaving(volumes map[fleet.VolumeID]Seen) map[fleet.VolumeID]Seen {
	volumes = maps.Clone(volumes)
	for v, s := range volumes {
		if s.Moving != nil && s.Moving.Verb == orchestrator.Detach {
			s.Agent = nil
			volumes[v] = s
		}
	}
	return volumes
}

// atHand reports whether an agent can read the volume now.
func (s Seen) atHand() bool { return s.Agent != nil && s.Agent.Mounted }

// placed reports whether its member may run where the volume is.
func (s Seen) placed() bool { return s.atHand() && s.Agent.Address != fleet.Address{} }

// address is the agent's word, or else the scheduler's. The record's is older than either.
func (s Seen) address() fleet.Address {
	if s.Agent != nil && s.Agent.Address != (fleet.Address{}) {
		return s.Agent.Address
	}
	return s.Where.Address
}

func (s Seen) booted() bool { return s.Member != nil && s.Member.Booted }

// testimony returns what the volume said on the machine where it is now.
func (s Seen) testimony() *fleet.Testimony {
	if s.Testimony == nil || s.Agent == nil || s.Testimony.Machine != s.Where.Machine {
		return nil
	}
	return s.Testimony
}

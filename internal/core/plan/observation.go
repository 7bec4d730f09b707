// Package plan turns one cluster's observed state into its next steps. It is pure: time comes in
// with the observation, and effects go out as steps.
package plan

import (
	"cmp"
	"maps"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/strain"
)

// Observation is one fresh look at a cluster. The record is read first, and the members after it.
type Observation struct {
	// Now must come from a clock that never steps.
	Now      time.Time
	Operator fleet.OperatorID
	Policy   Policy
	Wardens  Wardens
	Cluster  fleet.Cluster
	// Volumes has the members' volumes and the retired ones.
	Volumes map[fleet.VolumeID]Seen
	// Floors are from the ledger, the reports and the agents that answered.
	Floors fleet.Floors
	// Mirrors has the latest that each mirror's keeper said to this operator, in this generation.
	Mirrors map[fleet.MirrorID]fleet.MirrorTestimony
	// MirrorsAt has when each of them did.
	MirrorsAt map[fleet.MirrorID]time.Time
	// StandbysAsked are those whose keepers have been called. The call for any other has yet to get its turn.
	StandbysAsked []fleet.MirrorID
	// Nonce is random, and new for each observation: lower-case letters and digits.
	Nonce string
	// Machines is the whole fleet's. It is shared, and never changed.
	Machines map[fleet.MachineID]Machine
	// Zones indexes Machines, and is shared too. If nil, it is made from them.
	Zones Zones
	// Booked is the latest count of every cluster's bookings, and is shared too. If nil, no seat waits to be counted.
	Booked Bookings
	// Line says whose turn it is on the machines that their tenants fill, and is shared too. If nil, every machine has room.
	Line headroom.Line
	// Remainder is RemainderOf the Machines.
	Remainder *Remainder
	// Backup is the newest one, if the cluster was blocked and the store has any.
	Backup *fleet.Backup
	// Archive is how far the store can take the cluster, if a decision has asked.
	Archive *fleet.Archive
	// ArchiveListed is set if the store has answered, so that a nil Archive means that it has none.
	ArchiveListed bool
	// Archived is the same for a person who looks at a blocked cluster. No decision reads it.
	Archived *fleet.Archived
	// Archiving is how far the log has reached the store.
	Archiving Archiving
	// AwaitsBase is set while the store may have no snapshot of a history that has begun again.
	AwaitsBase bool
	// Outage is the latest time in which no voter served, as their agents timed it.
	Outage fleet.Span
	Chores Chores
	// Comparison is the result of a Compare step, given once.
	Comparison *Comparison

	// Paused is set while a person has paused the cluster or the fleet. Only then is Reports set, to what the agents' reports say.
	Paused  bool
	Reports detect.Survey
	// Finding, if set, is all that is decided on. The observation then needs only Now, Cluster and Paused besides.
	Finding Finding
}

// Policy is what an operator was configured with.
type Policy struct {
	// Version is the fleet's. Whatever an older release could not read or obey waits for it.
	Version fleet.Version
	// Lease is the longest lease that any operator grants.
	Lease time.Duration
	// Clocks says whether a lease runs out on a paused machine.
	Clocks fleet.Clocks
	// Mirror is the fleet's policy.
	Mirror fleet.MirrorPolicy
	// Retention is how far back the cluster can be restored.
	Retention time.Duration
	// LedgerZone is the zone that holds most of the operators, if one does.
	LedgerZone fleet.Zone
	// Rebalance lets a healthy member leave a zone or rack that holds a majority.
	Rebalance bool
	// Cold replaces surviving volumes with empty ones, where they could rejoin warm.
	Cold bool
	// Wills gives each exposed cluster a will (rule 23), which takes the ledger's three writes off the path of its recovery.
	Wills bool
	// Clusters is how many the fleet has.
	Clusters int
}

// Machine is a machine and how it seems to be doing.
type Machine struct {
	scheduling.Machine
	// Volumes counts those attached or on their way.
	Volumes int
	// Room is its disk and memory.
	Room room.Machine
	// Failing is set while the scheduler's calls to give it a volume keep failing.
	Failing bool
	// Silent is set if its agent neither reports nor answers.
	Silent bool
	// Suspect is set while its report is overdue, at this operator and at the others.
	Suspect bool
	// CutOff is set if it is alive, and this operator's requests don't get through to its agent.
	CutOff  bool
	Drained bool
	// Health is that of its rack or zone.
	Health detect.Health
	// Pace is whether it is far slower than the other machines.
	Pace strain.Verdict
	// Unsteady is set if it has lately been among the worst. That moves nothing, and only steers what has yet to be placed.
	Unsteady bool
}

// hasRoom reports whether another volume may go to the machine.
func (m Machine) hasRoom() bool {
	return !m.Silent && !m.CutOff && !m.Drained && !m.Leaving && m.Volumes < m.Capacity
}

func (m Machine) overdue() bool { return m.Silent || m.Suspect }

// shunned machines get no new mirror, and those that they keep are moved.
func (m Machine) shunned() bool { return m.Drained || m.Leaving || m.Health != detect.Well }

// Seen is all that is known of one volume.
type Seen struct {
	// Where is the scheduler's latest word. It is zero if the scheduler has said nothing of the volume.
	Where scheduling.Volume
	// WhereAge is how long ago the last listing that bears it out was asked for.
	WhereAge time.Duration
	// WhereDoubted is set while the scheduler is away, or has only just come back.
	WhereDoubted bool
	// Agent is the answer of Where.Machine's agent, and Member that of the member; nil if none came.
	Agent  *message.VolumeState
	Member *message.MemberState
	// Relayed is the member's answer to its agent. It stands in for Member only in what it says of mirrors: an
	// operator that reaches the agent alone can ask for no proof, but must still free a member from a dead keeper.
	Relayed *message.MemberState
	// Calls is as in Member, and is still known once the generation has closed.
	Calls int
	// BadCertificate is set if either of them, or this operator, refused a certificate.
	BadCertificate bool
	// CertificateError says whose, and why.
	CertificateError string
	// Vouched is set if the agent's report, which is not overdue, says that the member serves.
	Vouched bool
	// StillServes is set if an override gives its member up, and the member itself has said that it has a leader and a lease.
	StillServes bool
	// Alarm is set if that report, or the member itself, says that it hears no majority.
	Alarm bool
	// Busy is as in that report.
	Busy bool
	// MayStall is as in the judge's standing of its machine.
	MayStall bool
	// Testimony is the latest that this operator took, and TestifiedAt is when.
	Testimony   *fleet.Testimony
	TestifiedAt time.Time
	// Heir is its agent's latest reply to the word of a will.
	Heir *message.HeirReply
	// Likeness is the latest result of a CompareOld step in this generation.
	Likeness *Likeness
	// OwnerDeleted is set if the agent shows the data of another cluster, and a person has deleted that one.
	OwnerDeleted bool
	// DeletedLog is that cluster, if the volume has no manifest and only its log names it.
	DeletedLog fleet.ClusterUID
	// DeleteRefused is why the agent did not clear the last order to delete the volume.
	DeleteRefused *fleet.Refusal
	// Latency and Bytes are the member's, as last reported.
	Latency time.Duration
	Bytes   int64
	// Moving is the scheduler call in flight.
	Moving *scheduling.Call
	// RewriteFailed is why the last rewrite, or Carry, to the member's current identity failed.
	RewriteFailed *fleet.Refusal
	// StartFailed is the same for its last permit.
	StartFailed *fleet.Refusal
	// Fills counts the member's Fill steps that have had their turn, and Fed is set once a Feed step has ended, however they did.
	Fills int
	Fed   bool
	// backWhileLeaving is set if its agent answers, and is not heard because the volume is being detached.
	backWhileLeaving bool
}

// withoutLeaving leaves out what an agent says of a volume that is being detached. Its machine has
// come back, but the call can't be withdrawn, and would take down whatever was built on the volume.
func withoutLeaving(volumes map[fleet.VolumeID]Seen) map[fleet.VolumeID]Seen {
	volumes = maps.Clone(volumes)
	for v, s := range volumes {
		if s.Moving != nil && s.Moving.Verb == scheduling.Detach {
			s.Agent, s.backWhileLeaving = nil, s.Agent != nil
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

// fault is why the member does not start: its volume's fault, or else its machine's, as when that has no
// disk to put a log or a certificate on.
func (s Seen) fault() *fleet.Refusal {
	if s.Agent.Fault == nil && !s.Agent.Running && s.StartFailed != nil && s.StartFailed.Reason == fleet.Unchecked {
		return s.StartFailed
	}
	return s.Agent.Fault
}

// word is what the member says of its mirrors, or nil.
func (s Seen) word() *message.MemberState { return cmp.Or(s.Member, s.Relayed) }

func (s Seen) booted() bool { return s.Member != nil && s.Member.Booted }

// testimony returns what the volume said on the machine where it is now.
func (s Seen) testimony() *fleet.Testimony {
	if s.Testimony == nil || s.Agent == nil || s.Testimony.Machine != s.Where.Machine {
		return nil
	}
	if s.Testimony.Running && !s.Agent.Running { // it was a frozen member's word, and its volume must now be read
		return nil
	}
	return s.Testimony
}

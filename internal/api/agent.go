// Package api is the contract between the parts: every call, its types and who may make it.
package api

import (
	"time"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// An agent's verbs. Each is idempotent, runs under the volume's lock, and is refused if the volume
// is not as the request says. Work that has begun is finished even if the caller gives up.
var (
	// LookVolume answers from the manifest, placement and process as they are now. It never waits
	// for the volume's lock or for a hanging disk.
	LookVolume = rpc.New[VolumeRef, VolumeState]("agent/look", pki.Operator)
	// LookBoth is LookVolume, and then LookMember by the agent, which has a connection to it already.
	LookBoth = rpc.New[fleet.Identity, BothStates]("agent/look-both", pki.Operator)
	// Testify reads a volume, after sealing it if asked. Faults are in the testimony, not errors.
	Testify = rpc.New[TestifyRequest, fleet.Testimony]("agent/testify", pki.Operator)
	// Rewrite atomically makes a volume a member of a generation.
	Rewrite = rpc.New[RewriteRequest, rpc.None]("agent/rewrite", pki.Operator)
	// Run starts the member, and returns when its etcd has booted or its process has ended.
	Run = rpc.New[Permit, rpc.None]("agent/run", pki.Operator)
	// RenewNow makes the agent ask the calling operator for the members that have no lease, and
	// returns when they have it. This is how gates open.
	RenewNow = rpc.New[rpc.None, rpc.None]("agent/renew", pki.Operator)
	// AskReport returns a full report, from memory.
	AskReport = rpc.New[rpc.None, Report]("agent/report", pki.Operator)
	// Restart kills the process that has the permit's start count, and returns when it is dead. The
	// agent then restarts it as it does one that crashed, with the permit's tuning.
	Restart = rpc.New[Permit, rpc.None]("agent/restart", pki.Operator)
	// FollowFloors is another agent's stream, read with Open and a json.Decoder. It has the floors of
	// this machine's members of those clusters, at once and then every second that they change.
	FollowFloors = rpc.New[[]fleet.ClusterUID, map[fleet.ClusterUID]fleet.Floors]("agent/floors", pki.Agent)
)

// VolumeRef names a volume and the cluster that it should belong to.
type VolumeRef struct {
	UID    fleet.ClusterUID `json:"uid"`
	Volume fleet.VolumeID   `json:"volume"`
}

// VolumeState is an agent's view of a volume.
type VolumeState struct {
	// Mounted is false if the machine has no such directory.
	Mounted bool `json:"mounted"`
	// Address is set if the member is placed on this machine.
	Address fleet.Address `json:"address,omitzero"`
	// Identity, Starts and SealedThrough are zero if there is no manifest.
	Identity      fleet.Identity   `json:"identity,omitzero"`
	Starts        fleet.Starts     `json:"starts,omitempty"`
	SealedThrough fleet.Generation `json:"sealedThrough,omitempty"`
	// Running is set while there is a process, even a paused one, or the agent is about to restart it.
	Running bool `json:"running,omitempty"`
	// Tuning is what the running member was started with.
	Tuning fleet.Tuning `json:"tuning,omitzero"`
	// Crashes counts the member's exits since it last ran for a while.
	Crashes int `json:"crashes,omitempty"`
	// Fault is why the last start or restart was refused: Empty, Damaged, Foreign, RolledBack or
	// Unchecked. The agent checks again every few seconds, and clears it when it no longer holds.
	Fault *fleet.Refusal `json:"fault,omitempty"`
	// Floors are all that this agent has heard of for the cluster.
	Floors fleet.Floors `json:"floors,omitempty"`
}

// BothStates is a volume's state and its member's.
type BothStates struct {
	VolumeState
	// Member is nil unless the member that was named answered at once.
	Member *MemberState `json:"member,omitempty"`
}

// TestifyRequest asks what a volume holds.
type TestifyRequest struct {
	VolumeRef
	// Seal, unless zero, first kills the member and seals the volume through this generation. It is
	// refused if the volume belongs to a later one. Another cluster's or volume's manifest is left
	// as it is. With zero nothing changes, and the member may be running.
	Seal fleet.Generation `json:"seal,omitempty"`
	// Thorough reads the whole database too, unless it is very large. An override gives up every
	// volume but one, so that one had better boot.
	Thorough bool `json:"thorough,omitempty"`
}

// RewriteRequest makes a volume into the member To. It first seals the volume through the
// generation before To's. It does nothing if the volume is To already, and is refused if the volume
// is in, or sealed through, To's generation or a later one.
type RewriteRequest struct {
	Kind fleet.RewriteKind `json:"kind"`
	// From is the member that the volume must now be; zero if it must have no data.
	From fleet.MemberID `json:"from,omitempty"`
	To   fleet.Identity `json:"to"`
	// Origin is the generation's. A source with data must end exactly at Origin.Log.Last; with
	// Origin.MinRevision set, its log may be damaged after that.
	Origin fleet.Origin `json:"origin"`
	// PeerURL is the source's own.
	PeerURL string `json:"peerURL,omitempty"`
	// KeepFrom asks a source to keep the entries after this index, so that others can join warm.
	KeepFrom fleet.Index `json:"keepFrom,omitempty"`
	// Shared is the index up to which the data of a warm rewrite is known to have Origin's history. A
	// later commit is refused with fleet.Diverged unless Origin.Log still has that very entry.
	Shared fleet.Index `json:"shared,omitempty"`
}

// Permit allows one start. It is spent when the volume's start counter moves past Starts.
type Permit struct {
	Identity fleet.Identity `json:"identity"`
	Starts   fleet.Starts   `json:"starts"`
	// Floor is merged with the agent's own.
	Floor  fleet.Floor  `json:"floor"`
	Tuning fleet.Tuning `json:"tuning,omitzero"`
	// Unopened spares a request for a lease that would be refused.
	Unopened bool `json:"unopened,omitempty"`
}

// What an operator answers for agents.
var (
	// SendReport begins an agent's reports to an operator. Every operator gets one every ReportEvery.
	SendReport = rpc.New[Report, ReportAck]("operator/report", pki.Agent)
	// StreamReports carries those that follow an acknowledged one, each as a frame.
	StreamReports = rpc.New[Report, ReportAck]("operator/reports", pki.Agent)
	// RenewLease rests on a linearizable ledger read begun after the request arrived.
	RenewLease = rpc.New[LeaseRequest, LeaseGrant]("operator/lease", pki.Agent)
	// SignCertificate renews the caller's own certificate, or gives an agent one for a member whose
	// volume is on its machine. It needs no ledger quorum.
	SignCertificate = rpc.New[SignRequest, pki.Signed]("operator/sign", pki.Agent, pki.Admin, pki.Viewer, pki.Platform)
)

// ReportEvery is how often an agent reports, changes or not.
const ReportEvery = 250 * time.Millisecond

// Report is an agent's news. It is only ever a hint.
type Report struct {
	// Echo is the Stamp of the last acknowledgement plus the time since, which bounds this report's age
	// with no shared clock. It is zero before the first acknowledgement.
	Echo int64 `json:"echo,omitempty"`
	// Full says that Volumes has every volume, not only those changed since the last report.
	Full    bool             `json:"full,omitempty"`
	Volumes VolumeHints      `json:"volumes,omitempty"`
	Gone    []fleet.VolumeID `json:"gone,omitempty"`
}

// ReportAck answers a report, or the last one of a stream.
type ReportAck struct {
	Stamp int64 `json:"stamp"`
	// WantFull asks for a full report next.
	WantFull bool `json:"wantFull,omitempty"`
	// Rest, if set, asks for a report with no change in it only on every other beat.
	Rest bool `json:"rest,omitempty"`
}

// VolumeHint is the news of one volume. A change in Floor, Bytes or Latency alone is sent about
// twice a second at most.
type VolumeHint struct {
	Volume  fleet.VolumeID   `json:"volume"`
	UID     fleet.ClusterUID `json:"uid,omitempty"`
	Member  fleet.MemberID   `json:"member,omitempty"`
	Running bool             `json:"running,omitempty"`
	// Serving is set if the member answers its agent, is a voter, and has a leader and a lease. Its
	// gate is then open, unless it is Barred.
	Serving bool         `json:"serving,omitempty"`
	Barred  bool         `json:"barred,omitempty"`
	Leads   bool         `json:"leads,omitempty"`
	Sealed  bool         `json:"sealed,omitempty"`
	NoSpace bool         `json:"noSpace,omitempty"`
	Fault   fleet.Reason `json:"fault,omitempty"`
	Floor   fleet.Floor  `json:"floor,omitzero"`
	Bytes   int64        `json:"bytes,omitempty"`
	// Latency and Lagging are as in MemberState. Tuning is what the member was started with.
	Latency time.Duration `json:"latency,omitempty"`
	Lagging bool          `json:"lagging,omitempty"`
	Tuning  fleet.Tuning  `json:"tuning,omitzero"`
}

// Gist is the hint without the figures that change all the time.
func (h VolumeHint) Gist() VolumeHint {
	h.Floor, h.Bytes, h.Latency = fleet.Floor{}, 0, 0
	return h
}

// LeaseRequest names members on the calling machine.
type LeaseRequest struct {
	Members []fleet.Identity `json:"members"`
}

// LeaseGrant lets members serve for Duration, counted from when the agent asked.
type LeaseGrant struct {
	Duration time.Duration `json:"duration"`
	// Covers has the members whose generation is open, and that are still on record.
	Covers []fleet.Identity `json:"covers"`
	// Rulings has those of theirs that are not zero.
	Rulings map[fleet.VolumeID]fleet.Ruling `json:"rulings,omitempty"`
	// Agents has, for each of their clusters, the addresses of the agents to share floors with.
	Agents map[fleet.ClusterUID][]string `json:"agents,omitempty"`
}

// SignRequest asks for a certificate.
type SignRequest struct {
	PublicKey []byte `json:"publicKey"`
	// Volume is set by an agent that asks for a member.
	Volume fleet.VolumeID `json:"volume,omitempty"`
}

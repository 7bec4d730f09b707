// Package api is the contract between the parts: every call, its types and who may make it.
package api

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/core/strain"
	"requorum/internal/core/warden"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// An agent's verbs. Each is idempotent, runs under the volume's lock, and is refused if the volume
// is not as the request says. Work that has begun is finished even if the caller gives up.
var (
	// LookVolume answers from the manifest, placement and process as they are now. It never waits
	// for the volume's lock or for a hanging disk.
	LookVolume = rpc.New[message.VolumeRef, message.VolumeState]("agent/look", pki.Operator)
	// LookBoth is LookVolume, and then LookMember by the agent, which has a connection to it already.
	LookBoth = rpc.New[fleet.Identity, BothStates]("agent/look-both", pki.Operator)
	// LastPromise is what a member noted on this machine, even if its volume has left. It is zero if there is none.
	LastPromise = rpc.New[fleet.Identity, fleet.Promise]("agent/last-promise", pki.Operator)
	// Testify reads a volume, after sealing it if asked. Faults are in the testimony, not errors.
	Testify = rpc.New[message.TestifyRequest, fleet.Testimony]("agent/testify", pki.Operator)
	// Rewrite atomically makes a volume a member of a generation.
	Rewrite = rpc.New[message.RewriteRequest, rpc.None]("agent/rewrite", pki.Operator)
	// Run starts the member, and returns when its etcd has booted or its process has ended.
	Run = rpc.New[message.Permit, rpc.None]("agent/run", pki.Operator)
	// OpenGate says that a member's generation has opened, and returns when its gate has that and the machine's lease.
	OpenGate = rpc.New[Opening, rpc.None]("agent/open", pki.Operator)
	// AskReport returns a full report, from memory. It is for a machine whose line has gone quiet.
	AskReport = rpc.New[rpc.None, Report]("agent/report", pki.Operator).Version(2).Direct()
	// Restart kills the process that has the permit's start count, and returns when it is dead. The
	// agent then restarts it as it does one that crashed, with the permit's tuning.
	Restart = rpc.New[message.Permit, rpc.None]("agent/restart", pki.Operator)
	// FollowFloors is another agent's stream, read with Open and a json.Decoder. It has the floors of
	// this machine's members of those clusters, at once and then every second that they change.
	FollowFloors = rpc.New[[]fleet.ClusterUID, map[fleet.ClusterUID]fleet.Floors]("agent/floors", pki.Agent)
)

// BothStates is a volume's state and its member's.
type BothStates struct {
	message.VolumeState
	// Member is nil unless the member that was named answered at once.
	Member *message.MemberState `json:"member,omitempty"`
}

// What an operator answers for agents.
var (
	// SendReport is one report, where there can be no line. Every operator gets one every ReportEvery.
	SendReport = rpc.New[Report, ReportAck]("operator/report", pki.Agent).Version(2)
	// OpenLine opens the line that carries them. The agent's notes are frames, and the operator's are a ReportAck each.
	OpenLine = rpc.New[rpc.None, rpc.None]("operator/line", pki.Agent)
	// RenewLease rests on a linearizable ledger read begun after the request arrived.
	RenewLease = rpc.New[LeaseRequest, LeaseGrant]("operator/lease", pki.Agent)
	// SignCertificate renews the caller's own certificate, or gives an agent one for a member whose
	// volume is on its machine. It needs no ledger quorum.
	SignCertificate = rpc.New[SignRequest, pki.Signed]("operator/sign", pki.Agent, pki.Admin, pki.Viewer, pki.Platform)
	// ExtendCertificate renews the member's certificate that it is given. Only an operator that has never read the ledger
	// does so, since it may not know where any volume is.
	ExtendCertificate = rpc.New[[]byte, pki.Signed]("operator/extend", pki.Agent)
)

// ReportEvery is how often an agent reports, changes or not.
const ReportEvery = detect.Beat

// Report is an agent's news. It is only ever a hint.
type Report struct {
	// Echo is the Stamp of the last acknowledgement plus the time since, which bounds this report's age
	// with no shared clock. It is zero before the first acknowledgement.
	Echo int64 `json:"echo,omitempty"`
	// Full says that Volumes has every volume, not only those changed since the last report.
	Full    bool             `json:"full,omitempty"`
	Volumes VolumeHints      `json:"volumes,omitempty"`
	Gone    []fleet.VolumeID `json:"gone,omitempty"`
	// Room is the machine's disk and memory, or zero if they are as last reported. Only a line carries it: an
	// operator of release 0.1 would refuse a call that had it.
	Room room.Machine `json:"-"`
	// Strain is how hard the machine is pressed, if Measured is set. That is only when it is news, and only on a line.
	Strain   strain.Reading `json:"-"`
	Measured bool           `json:"-"`
}

// ReportAck answers a report. On a line, few are answered.
type ReportAck struct {
	Stamp int64 `json:"stamp"`
	// Run tells this start of the operator from any other.
	Run int64 `json:"run,omitzero"`
	// WantFull asks for a full report next.
	WantFull bool `json:"wantFull,omitempty"`
	// Rest, if set, asks for a report with no change in it only on every other beat.
	Rest bool `json:"rest,omitempty"`
	// Sick says that the machine's rack or zone is.
	Sick bool `json:"sick,omitempty"`
}

// VolumeHint is the news of one volume.
type VolumeHint = message.VolumeHint

// Opening is a LeaseGrant's word on one member, with no time.
type Opening struct {
	Identity fleet.Identity   `json:"identity"`
	Copy     fleet.RecordCopy `json:"copy"`
	Agents   []string         `json:"agents,omitempty"`
}

// Grant returns it in that form.
func (o Opening) Grant() LeaseGrant {
	id := o.Identity
	return LeaseGrant{
		Covers: []fleet.Identity{id}, Copies: map[fleet.VolumeID]fleet.RecordCopy{id.Volume: o.Copy}, Agents: map[fleet.ClusterUID][]string{id.UID: o.Agents},
	}
}

// LeaseRequest names the calling machine's list, and members on it.
type LeaseRequest struct {
	Has     warden.Stamp     `json:"has,omitzero"`
	Members []fleet.Identity `json:"members"`
	// Copies has the version of the record's copy on each one's volume; zero if it has none.
	Copies map[fleet.VolumeID]int64 `json:"copies,omitempty"`
}

// LeaseGrant is a machine's lease for Duration, counted from when its agent asked.
type LeaseGrant struct {
	Duration time.Duration `json:"duration"`
	// List is nil if the agent has it.
	List *warden.List `json:"list,omitempty"`
	// Covers has the members whose generation is open, and that are still on record.
	Covers []fleet.Identity `json:"covers"`
	// Unknown are those whose cluster is not on record. Its fence may have been lost with it.
	Unknown []fleet.Identity `json:"unknown,omitempty"`
	// Copies has the record for each of their volumes whose copy is older.
	Copies map[fleet.VolumeID]fleet.RecordCopy `json:"copies,omitempty"`
	// Agents has, for each of their clusters, the addresses of the agents to share floors with.
	Agents map[fleet.ClusterUID][]string `json:"agents,omitempty"`
	// Trust is the authority's last rotation.
	Trust pki.Trust `json:"trust,omitzero"`
	// Revoked is whom the agent and its members must turn away.
	Revoked pki.Revoked      `json:"revoked,omitempty"`
	Policy  fleet.PolicyCopy `json:"policy,omitzero"`
	// Rollout is the revision of the ledger's rollout, or zero if it has never had one.
	Rollout int64 `json:"rollout,omitzero"`
}

// SignRequest asks for a certificate.
type SignRequest struct {
	PublicKey []byte `json:"publicKey"`
	// Volume is set by an agent that asks for a member. UID is too, once the volume has a manifest.
	Volume fleet.VolumeID   `json:"volume,omitempty"`
	UID    fleet.ClusterUID `json:"uid,omitempty"`
}

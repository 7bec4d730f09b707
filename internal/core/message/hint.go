package message

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
)

// VolumeHint is the news of one volume. A change in Floor, Bytes, Latency or Archived alone is sent about
// twice a second at most.
type VolumeHint struct {
	Volume fleet.VolumeID   `json:"volume"`
	UID    fleet.ClusterUID `json:"uid,omitempty"`
	Member fleet.MemberID   `json:"member,omitempty"`
	// Carried and Lineage are as in fleet.Identity.
	Carried fleet.Generation `json:"carried,omitempty"`
	Lineage fleet.Generation `json:"lineage,omitempty"`
	Running bool             `json:"running,omitempty"`
	// Tenure is as in VolumeState.
	Tenure fleet.Tenure `json:"tenure,omitzero"`
	// Exited is set while the agent knows that no etcd runs there: the process has ended, and any that it began since has yet to boot.
	Exited bool `json:"exited,omitempty"`
	// Busy is set if the member is silent, or has just been, and the kernel shows that it is at work (detect.Effort).
	Busy bool `json:"busy,omitempty"`
	// Alarm and Frozen are as in MemberState. Stalled is set while a mirror holds the member up, or is full.
	Alarm   bool `json:"alarm,omitempty"`
	Frozen  bool `json:"frozen,omitempty"`
	Stalled bool `json:"stalled,omitempty"`
	// Overdue is set with Stalled if the member has just asked for that mirror to be replaced.
	Overdue bool `json:"overdue,omitempty"`
	// Starting is set with Stalled if the member has yet to boot.
	Starting bool `json:"starting,omitempty"`
	// LongBoot is set while the member answers its agent, and has been booting for long.
	LongBoot bool `json:"longBoot,omitzero"`
	// OutOfMirror is set while it refuses writes for that.
	OutOfMirror bool `json:"outOfMirror,omitempty"`
	// Unarchived is set while the member leads, and its log is not reaching the backup store.
	Unarchived bool `json:"unarchived,omitempty"`
	// ArchiveGap is set as soon as its agent finds one. With either, ArchivedAt is when the store last had all.
	ArchivedAt Stamp `json:"archivedAt,omitempty"`
	ArchiveGap bool  `json:"archiveGap,omitempty"`
	// ArchiveOff is set if this agent archives no log at all.
	ArchiveOff bool `json:"archiveOff,omitempty"`
	// Archived is the last entry that this agent has seen the store reach with no gap.
	Archived fleet.Index `json:"archived,omitzero"`
	// Serving is set if the member answers its agent, is a voter, and has a leader and a lease. Its
	// gate is then open, unless it is Barred because the copies differ.
	Serving bool         `json:"serving,omitempty"`
	Barred  bool         `json:"barred,omitempty"`
	Leads   bool         `json:"leads,omitempty"`
	Sealed  bool         `json:"sealed,omitempty"`
	NoSpace bool         `json:"noSpace,omitempty"`
	Fault   fleet.Reason `json:"fault,omitempty"`
	Floor   fleet.Floor  `json:"floor,omitzero"`
	Bytes   int64        `json:"bytes,omitempty"`
	// OutFrom and OutTo are the latest time that no member served on the volume, by the agent's clock.
	OutFrom Stamp `json:"outFrom,omitempty"`
	OutTo   Stamp `json:"outTo,omitempty"`
	// Found is set if the member did not come back at OutTo, but was serving when a new agent first saw it, or just before.
	Found bool `json:"found,omitempty"`
	// Tight and Bloated are as in MemberState.
	Tight   bool `json:"tight,omitempty"`
	Bloated bool `json:"bloated,omitempty"`
	// Latency and Lagging are as in MemberState. Tuning is what the member was started with.
	Latency time.Duration `json:"latency,omitempty"`
	Lagging bool          `json:"lagging,omitempty"`
	Tuning  fleet.Tuning  `json:"tuning,omitzero"`
	// Program is what the member runs, once it has booted.
	Program fleet.Program `json:"program,omitzero"`
	// During a rollout, Installed is its machine's own program, and KeepsLast says whether the machine has the last release too.
	Installed fleet.Program `json:"installed,omitzero"`
	KeepsLast bool          `json:"keepsLast,omitzero"`
	// Clients, Limits, ClientCA, CertificateEnds and LeaseBound are as in MemberState.
	Clients         headroom.Level    `json:"clients,omitzero"`
	Limits          fleet.Limits      `json:"limits,omitzero"`
	ClientCA        fleet.ClientCASum `json:"clientCA,omitempty"`
	CertificateEnds Stamp             `json:"certificateEnds,omitzero"`
	LeaseBound      time.Duration     `json:"leaseBound,omitzero"`
}

// Identity is whose data the volume holds.
func (h VolumeHint) Identity() fleet.Identity {
	return fleet.Identity{UID: h.UID, Volume: h.Volume, Member: h.Member, Carried: h.Carried, Lineage: h.Lineage}
}

// Gist is the hint without the figures that change all the time.
func (h VolumeHint) Gist() VolumeHint {
	h.Floor, h.Bytes, h.Latency, h.Archived = fleet.Floor{}, 0, 0, 0
	return h
}

package message

import (
	"time"

	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
)

// State is a cluster's condition in one word.
type State string

// The states.
const (
	Creating   State = "Creating"
	Healthy    State = "Healthy"
	Degraded   State = "Degraded" // writable, and short of voters
	Recovering State = "Recovering"
	Blocked    State = "Blocked"
	Disputed   State = "Disputed" // its copies differ, and none may answer
	Full       State = "Full"     // it has a quorum, and etcd's NOSPACE alarm refuses puts
	Deleting   State = "Deleting"
	Unknown    State = "Unknown" // no recent word of it
)

// Summary is one row of `requorum list`.
type Summary struct {
	Name fleet.ClusterName `json:"name"`
	// UID tells it from a namesake.
	UID        fleet.ClusterUID `json:"uid,omitempty"`
	State      State            `json:"state"`
	Generation fleet.Generation `json:"generation"`
	Members    int              `json:"members"`
	Voters     int              `json:"voters"`
	// Mirrors counts those in force. MirrorsDue is set while they are not those that the policy wants.
	Mirrors    int  `json:"mirrors"`
	MirrorsDue bool `json:"mirrorsDue,omitempty"`
	// OnTwoVoters is set while an open generation has only two, and so can't spare either's volume.
	OnTwoVoters bool `json:"onTwoVoters,omitempty"`
	// Exposed are the places whose loss, with their disks, would block it. Only a Status has them.
	Exposed []string `json:"exposed,omitempty"`
	// LastDown is when its latest outage ended, or began if it has not. Only a Status has it.
	LastDown time.Time `json:"lastDown,omitzero"`
	// CertificateEnds is set while a client uses one that ends soon. Only a Status has it.
	CertificateEnds time.Time `json:"certificateEnds,omitzero"`
	// Maintained is set while it is Degraded only by a place that is in maintenance.
	Maintained bool `json:"maintained,omitempty"`
	// Labels are its spec's. Only a Status has them.
	Labels fleet.Labels `json:"labels,omitempty"`
	// Releases are the programs that its voters run. Only a Status has them.
	Releases []fleet.Program `json:"releases,omitempty"`
	// Outdated counts the voters that have yet to be restarted after an upgrade.
	Outdated int `json:"outdated,omitempty"`
	// Bytes is the size of its database, and Quota the most that this may be.
	Bytes int64 `json:"bytes"`
	Quota int64 `json:"quota"`
	// NearQuota is set while a voter's database is over 80% of the quota.
	NearQuota bool `json:"nearQuota,omitempty"`
	// NoSpace is set while the cluster refuses puts because it is over its quota, or has outgrown a disk.
	NoSpace bool `json:"noSpace,omitempty"`
	// Unarchived is set while its log is not reaching the backup store.
	Unarchived bool `json:"unarchived,omitempty"`
	// BackupAge is then how long that has lasted, at least.
	BackupAge time.Duration `json:"backupAge,omitempty"`
	// ArchiveOff is set if a voter's agent was told not to archive.
	ArchiveOff bool `json:"archiveOff,omitempty"`
	// Standby is set if it follows a cluster of another fleet, and serves no client.
	Standby *StandbyRow `json:"standby,omitempty"`
	// Age is that of the oldest observation behind this row.
	Age time.Duration `json:"age"`
}

// StandbyRow is what a Summary has of a standby cluster.
type StandbyRow struct {
	// Lag is the time since it was last seen to have all that its source had archived.
	Lag time.Duration `json:"lag"`
}

// Assessment is the result of a fresh look at one cluster that changed nothing.
type Assessment struct {
	Summary Summary       `json:"summary"`
	Record  fleet.Cluster `json:"record"`
	// NewDispute is one that this look found, and that the record lacks.
	NewDispute string `json:"newDispute,omitzero"`
	// Verdict is none, repair, recover or blocked.
	Verdict string `json:"verdict"`
	// Conclusion is one sentence; for a cluster that waits, it says what for.
	Conclusion string `json:"conclusion"`
	// Steps are what would happen next, and Place is the first one's place in its queue, from 1.
	Steps   []string     `json:"steps,omitempty"`
	Place   int          `json:"place,omitempty"`
	Volumes []VolumeLine `json:"volumes"`
	// Destroyed are the retired volumes that are on record as kept, and no longer exist.
	Destroyed []fleet.VolumeID `json:"destroyed,omitempty"`
	// Mirrors has every mirror on record, of closed generations too.
	Mirrors []MirrorLine `json:"mirrors,omitempty"`
	// Block is set if the verdict is blocked. Backup is the newest, whether or not Block chose it.
	Block              *fleet.Block   `json:"block,omitempty"`
	Backup             *fleet.Backup  `json:"backup,omitempty"`
	GuaranteedIndex    fleet.Index    `json:"guaranteedIndex"`
	GuaranteedRevision fleet.Revision `json:"guaranteedRevision"`
	// Committed is how far a copy in reach can take the archive, if the cluster is blocked or disputed.
	Committed fleet.Floor `json:"-"`
	// Held goes with Block: it is what a deletion would destroy.
	Held Held `json:"-"`
	// LeaseWait is the most that is left of the wait after an override, in which the tenant gets no lease.
	LeaseWait time.Duration `json:"leaseWait,omitzero"`
	// Fence goes with Block: it is what would keep the missing members from answering after an override.
	Fence fence.Fence `json:"fence,omitzero"`
	// Unread goes with it too: the copies that may have more of the history, and have not been read.
	Unread []fleet.Copy `json:"unread,omitempty"`
	// LacksMachines goes with it too: an override would wait, since too few live machines have room for its two voters.
	LacksMachines bool `json:"lacksMachines,omitempty"`
	// ArchivedRevision goes with it too, unless an override is under way: it is the last that a restore could give.
	ArchivedRevision fleet.Revision `json:"archivedRevision,omitempty"`
	// BackupsUnchecked is set if the store could not be listed, so that it may have a fresher one.
	BackupsUnchecked bool `json:"backupsUnchecked,omitempty"`
}

// Held is what a blocked cluster's copies have of its history.
type Held struct {
	// Last is the latest entry in any that was read. It may have been acknowledged, though no copy knows it to be committed.
	Last fleet.Position
	// Unknown are those that are unread or damaged, and so may have later ones.
	Unknown []fleet.Copy
}

// VolumeLine is one volume's row in an assessment.
type VolumeLine struct {
	Volume  fleet.VolumeID  `json:"volume"`
	Member  fleet.MemberID  `json:"member"`
	Role    fleet.Role      `json:"role"`
	Machine fleet.MachineID `json:"machine,omitempty"`
	Leads   bool            `json:"leads,omitempty"`
	Sealed  bool            `json:"sealed"`
	Last    fleet.Position  `json:"last,omitzero"`
	Commit  fleet.Index     `json:"commit"`
	// Disputed is set for a running member of a disputed cluster.
	Disputed *DisputedCopy `json:"disputed,omitempty"`
	// Problem is nil for a volume that serves, or counts as evidence.
	Problem *fleet.Refusal `json:"problem,omitempty"`
}

// MirrorLine is one mirror's row in an assessment. Last and Commit are known only if its keeper testified.
type MirrorLine struct {
	fleet.Mirror
	Sealed bool           `json:"sealed"`
	Last   fleet.Position `json:"last,omitzero"`
	Commit fleet.Index    `json:"commit"`
	// Problem is nil for a mirror that keeps up with its member, or counts as evidence.
	Problem *fleet.Refusal `json:"problem,omitempty"`
}

// DisputedCopy is what a cluster would go on from, if a person kept this copy.
type DisputedCopy struct {
	// Whole is set if it has applied the alarm, and so every write that was acknowledged.
	Whole bool `json:"whole"`
	// Floor is what it holds on its disk, at least.
	Floor fleet.Floor `json:"floor"`
}

// Undisputed is the refusal of a command that needs a dispute on record, for a cluster that has none.
func (a Assessment) Undisputed() *fleet.Refusal {
	if a.Summary.State == Disputed {
		return fleet.Refuse(fleet.Busy, "%s is shut by an alarm, and its dispute is not on record yet. If it is paused, resume it first", a.Record.Spec.Name)
	}
	return fleet.Refuse(fleet.Mismatch, "the copies of %s are not in dispute", a.Record.Spec.Name)
}

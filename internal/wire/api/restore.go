package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// StandInFor is how long a follower's agent archives in place of the leader's, once it has been asked to.
const StandInFor = 30 * time.Second

var (
	// FlushArchive returns when the store has every entry that was committed before the call. The member must serve.
	// If it is a follower, its agent goes on archiving for StandInFor.
	FlushArchive = rpc.New[fleet.Identity, rpc.None]("agent/flush-archive", pki.Operator)
	// FillArchive uploads what a volume or a mirror has of a gap, and returns the entry at which the gap then ends.
	FillArchive = rpc.New[FillArchiveRequest, fleet.Position]("agent/fill-archive", pki.Operator)
	// CompareLog refuses unless a volume's log has both of the request's entries, and the store's last is the same as
	// its own. The member need not run.
	CompareLog = rpc.New[CompareLogRequest, rpc.None]("agent/compare-log", pki.Operator)
	// NoteArchived tells a member how far its cluster's log is in the store. It holds the rest back.
	NoteArchived = rpc.New[ArchivedRequest, ArchivedReply]("member/archived", pki.Agent)
	// Reconstruct has any agent replay a cluster's archive, and store the result as a snapshot to import.
	Reconstruct = rpc.New[message.ReconstructRequest, fleet.Backup]("agent/reconstruct", pki.Operator)

	// ListEras says what can be restored of a cluster, the oldest first.
	ListEras = rpc.New[message.ClusterRef, message.Restorable]("admin/eras", pki.Admin, pki.Viewer).Version(2)
	// Restore returns once the snapshot is made and the new cluster, or the override, is on record.
	Restore = rpc.New[message.RestoreRequest, fleet.Backup]("admin/restore", pki.Admin).Ordered()
)

// FillArchiveRequest names a volume or, with Mirror, a mirror of its member.
type FillArchiveRequest struct {
	UID    fleet.ClusterUID `json:"uid"`
	Volume fleet.VolumeID   `json:"volume"`
	Mirror fleet.MirrorID   `json:"mirror,omitzero"`
	Gap    fleet.ArchiveGap `json:"gap"`
}

// CompareLogRequest has the store's last entry, and one that the volume's cluster is known to have committed.
type CompareLogRequest struct {
	message.VolumeRef
	End       fleet.Position `json:"end"`
	Committed fleet.Position `json:"committed"`
}

// ArchivedRequest has a Through of zero if the agent has yet to read the store.
type ArchivedRequest struct {
	Identity fleet.Identity `json:"identity"`
	Through  fleet.Index    `json:"through"`
}

// ArchivedReply has the furthest that the member has heard of, from its agent or from an earlier leader.
type ArchivedReply struct {
	Through fleet.Index `json:"through"`
}

package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// TakeBackup has an agent snapshot its member into the backup store, and returns when the backup
	// is durable. It is refused with Busy while the machine takes another, with Mismatch if the member
	// does not run there, and with Behind unless it is serving. It stops if the caller gives up.
	TakeBackup = rpc.New[BackupRequest, fleet.Backup]("agent/backup", pki.Operator)
	// SnapshotMember is a member's call for its agent, read with Open. The stream is a snapshot file:
	// the database as of one transaction, and then its SHA-256.
	SnapshotMember = rpc.New[fleet.Identity, rpc.None]("member/snapshot", pki.Agent)
	// StreamBackup is SnapshotMember after a line with its BackupHeading. It gives way to the machine's copies, and
	// is cut short if the database grows too much meanwhile.
	StreamBackup = rpc.New[fleet.Identity, rpc.None]("member/backup", pki.Agent)
	// Vouch has a member compare itself with every other voter that answers soon. If one differs, it shuts the
	// cluster and refuses with Diverged.
	Vouch = rpc.New[fleet.Identity, fleet.Vouchers]("member/vouch", pki.Agent)
	// GetInventory lists every volume on an agent's machine, from the manifests as they are now.
	GetInventory = rpc.New[rpc.None, Inventory]("agent/inventory", pki.Operator, pki.Admin)
)

// BackupRequest names the member to back up.
type BackupRequest struct {
	Identity fleet.Identity `json:"identity"`
	// BytesPerSecond limits the upload; zero is 40 MB/s.
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
	// Keep is how many of the cluster's backups to retain afterwards; zero is 3.
	Keep int `json:"keep,omitempty"`
	// Retain keeps more, if it takes that to restore any moment so far back.
	Retain time.Duration `json:"retain,omitempty"`
	// Spare are generations of which nothing is deleted.
	Spare []fleet.Gap `json:"spare,omitempty"`
	// Routine lets the newest backup stand in for a new one, while its archive is cheaper to replay.
	Routine bool `json:"routine,omitempty"`
}

// Inventory is what one machine holds.
type Inventory struct {
	Machine fleet.MachineID `json:"machine"`
	// Volumes has what LookVolume would say of each. One with an unreadable manifest has a Fault.
	Volumes map[fleet.VolumeID]message.VolumeState `json:"volumes"`
	// BackupBytesRead is how much this agent has read from the backup store since it started.
	BackupBytesRead int64 `json:"backupBytesRead"`
}

// What any operator does with backups for an admin.
var (
	// BackUp returns when the store holds every write that was acknowledged before the call. It takes
	// as long as the upload does.
	BackUp = rpc.New[BackUpRequest, fleet.Backup]("admin/back-up", pki.Admin, pki.Provisioner)
	// ListBackups returns a cluster's backups, the freshest first. The cluster need not exist.
	ListBackups = rpc.New[message.ClusterRef, []fleet.Backup]("admin/backups", pki.Admin, pki.Provisioner).Harmless()
	// ListPredecessors returns the lost fleets' clusters that one was restored from, in turn, and that still have backups.
	ListPredecessors = rpc.New[message.ClusterRef, []fleet.ClusterUID]("admin/predecessors", pki.Admin, pki.Provisioner).Harmless()
	// IsStoreEncrypted is for those who may not see the store's URL.
	IsStoreEncrypted = rpc.New[rpc.None, bool]("admin/store-encrypted", pki.Admin, pki.Provisioner).Harmless()
	// Erase removes all that the store has of a cluster that is not on record, and counts the objects.
	Erase = rpc.New[EraseRequest, int]("admin/erase", pki.Admin)
)

// BackUpRequest names the cluster. With KeepAll, no older backup makes way for this one.
type BackUpRequest struct {
	message.ClusterRef
	KeepAll bool `json:"keepAll,omitempty"`
}

// BackupHeading is what the store's record needs to know of a snapshot.
type BackupHeading struct {
	Applied       fleet.Position `json:"applied"`
	Revision      fleet.Revision `json:"revision"`
	History       fleet.Revision `json:"history"`
	DatabaseBytes int64          `json:"databaseBytes"`
}

// EraseRequest names the cluster. ConfirmedStopped is needed for one that is not known to have been deleted.
type EraseRequest struct {
	message.ClusterRef
	ConfirmedStopped bool `json:"confirmedStopped,omitzero"`
}

package api

import (
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

var (
	// TakeBackup has an agent snapshot its member into the backup store, and returns when the backup
	// is durable. It is refused with Busy while the machine takes another, with Mismatch if the member
	// does not run there, and with Behind unless it is serving. It stops if the caller gives up.
	TakeBackup = rpc.New[BackupRequest, fleet.Backup]("agent/backup", pki.Operator)
	// SnapshotMember is a member's call for its agent, read with Open. The stream is a snapshot file:
	// the database as of one transaction, and then its SHA-256.
	SnapshotMember = rpc.New[fleet.Identity, rpc.None]("member/snapshot", pki.Agent)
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
}

// Inventory is what one machine holds.
type Inventory struct {
	Machine fleet.MachineID `json:"machine"`
	// Volumes has what LookVolume would say of each. One with an unreadable manifest has a Fault.
	Volumes map[fleet.VolumeID]VolumeState `json:"volumes"`
	// BackupBytesRead is how much this agent has read from the backup store since it started.
	BackupBytesRead int64 `json:"backupBytesRead"`
}

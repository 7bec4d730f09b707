package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// GetSetup returns what an operator was started with.
var GetSetup = rpc.New[rpc.None, Setup]("admin/setup", pki.Admin).Harmless()

// Setup is the settings that only a restart of the operators changes.
type Setup struct {
	Operators   fleet.OperatorZones `json:"operators"`
	Lease       time.Duration       `json:"lease"`
	BackupEvery time.Duration       `json:"backupEvery"`
	BackupKeep  int                 `json:"backupKeep"`
	BackupURL   string              `json:"backupURL"`
}

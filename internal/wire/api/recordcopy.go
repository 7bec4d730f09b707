package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// ReadRecordCopy returns the copy of its cluster's record that a volume keeps, or nil if it has none.
var ReadRecordCopy = rpc.New[fleet.VolumeID, *fleet.RecordCopy]("agent/record-copy", pki.Operator)

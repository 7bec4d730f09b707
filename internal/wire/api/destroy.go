package api

import (
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// ClearForDeletion comes just before the scheduler's call that destroys a volume. It succeeds only if no process has
// the volume, and neither its manifest nor its log names another cluster than the request's. It changes nothing.
var ClearForDeletion = rpc.New[message.VolumeRef, rpc.None]("agent/clear-for-deletion", pki.Operator)

// PackVolume is a stream, read with Open: a tar file of a volume that ClearForDeletion would pass.
var PackVolume = rpc.New[message.VolumeRef, rpc.None]("agent/pack", pki.Operator)

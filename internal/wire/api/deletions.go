package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// NoteDeletion has an agent remember a deletion that the backup store could not be told of.
var NoteDeletion = rpc.New[fleet.DeletedCluster, rpc.None]("agent/note-deletion", pki.Operator)

// ListDeletions returns those, for a rebuild of the ledger.
var ListDeletions = rpc.New[rpc.None, []fleet.DeletedCluster]("agent/deletions", pki.Operator)

// NoteDeletionOrder is NoteDeletion for one that has only begun.
var NoteDeletionOrder = rpc.New[fleet.DeletionOrder, rpc.None]("agent/note-deletion-order", pki.Operator)

// ListDeletionOrders returns those.
var ListDeletionOrders = rpc.New[rpc.None, []fleet.DeletionOrder]("agent/deletion-orders", pki.Operator)

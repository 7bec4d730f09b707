package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// ListStored lists every cluster that has data in the backup store, of whichever fleet.
	ListStored = rpc.New[rpc.None, []Stored]("admin/stored", pki.Admin, pki.Viewer)
	// VerifyBackups restores all that the store has of a cluster, and compares it with a member. It returns the revision that it reached.
	VerifyBackups = rpc.New[fleet.ClusterName, fleet.Revision]("admin/verify-backups", pki.Admin)
	// ListRestoredRows has an agent make that restore in its scratch space, and streams the result's rows for ReadRows.
	ListRestoredRows = rpc.New[message.ClusterRef, rpc.None]("agent/restored-rows", pki.Operator)
)

// Stored is a cluster in the backup store.
type Stored struct {
	Name           fleet.ClusterName `json:"name"`
	UID            fleet.ClusterUID  `json:"uid"`
	NewestRevision fleet.Revision    `json:"newestRevision"`
	NewestTime     time.Time         `json:"newestTime,omitzero"`
	State          StoredState       `json:"state"`
	// Spec is the fleet's, or else the last that the store was told.
	Spec fleet.Spec `json:"spec"`
	// Fleet is the one that it belongs to, if the store was told.
	Fleet fleet.ID `json:"fleet,omitempty"`
	// Successor is the cluster that was restored in its place.
	Successor fleet.ClusterUID `json:"successor,omitempty"`
	// Missing says what the store shows past NewestRevision, and can't restore.
	Missing string `json:"missing,omitempty"`
	// Unread says why the rest may be wrong or missing.
	Unread string `json:"unread,omitempty"`
}

// StoredState is what a stored cluster is to this fleet.
type StoredState string

// The states. A cluster is missing if this fleet could restore it under its own name, and a namesake if another has that right.
const (
	StoredLive     StoredState = "live"
	StoredMissing  StoredState = "missing"
	StoredDeleted  StoredState = "deleted"
	StoredNamesake StoredState = "namesake"
	// StoredContested is one that may be missing. A person must say which of its name to restore, if any.
	StoredContested StoredState = "contested"
	// StoredUnused stands for the snapshots of imports and restores that no cluster has opened on.
	StoredUnused  StoredState = "unused"
	StoredUnknown StoredState = "unknown"
)

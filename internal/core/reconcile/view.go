package reconcile

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// CheckpointEvery is how often an operator writes the floors in its view to the ledger.
const CheckpointEvery = 10 * time.Second

// View is what an operator knows without asking anyone, and shares among its clusters. No method may wait.
// What one returns is never changed afterwards, by either side, unless the method says otherwise.
type View interface {
	// Cached is the operator's copy of the cluster's record, which may be old. It is nil if there is none.
	Cached() *Record
	// Owns reports whether the cluster is this operator's to reconcile now.
	Owns(*fleet.Cluster) bool
	// Paused reports whether a person has paused the cluster, or the whole fleet.
	Paused(*fleet.Cluster) bool
	// Lives reports whether any cluster of that UID is on record, with no order to delete it.
	Lives(fleet.ClusterUID) bool
	// Load is how busy the operator is with all of its clusters.
	Load() Load
	Chores(*fleet.Cluster) plan.Chores
	// Floors returns a copy of those that the operator has heard of, for the caller to keep.
	Floors(fleet.ClusterUID) fleet.Floors
	// Surround adds what an observation has of the operator and the fleet.
	Surround(*plan.Observation)
	// MirrorsDue is plan.MirrorsDue or, if the policy has wills, plan.WillDue. AwaitsBase and Archiving are as in plan.Observation.
	MirrorsDue(*fleet.Cluster) bool
	AwaitsBase(*fleet.Cluster) bool
	Archiving(*fleet.Cluster) plan.Archiving

	// Volume is the scheduler's latest word, and Listed is as plan.Seen's WhereAge and WhereDoubted.
	Volume(fleet.VolumeID) scheduling.Volume
	Listed() (age time.Duration, doubted bool)

	// The rest is the failure detector's.

	Machine(fleet.MachineID) plan.Machine
	Sighting(fleet.MachineID, fleet.VolumeID) detect.Sighting
	// TimeFor returns how long a look waits for a machine, and how much of that is for its agent alone.
	TimeFor(fleet.MachineID) (limit, forAgent time.Duration)
	// Patience is the usual limit.
	Patience() time.Duration
}

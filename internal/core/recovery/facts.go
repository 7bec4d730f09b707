// Package recovery turns what was read of a closed generation into the next one. It has the two steps on either side
// of evidence.Judge, and whoever recovers a cluster takes them in this order:
//
//	Facts.Case     assembles the testimony and the record into the input of a verdict
//	evidence.Judge finds the origin, or says what is missing
//	Facts.Begin    moves the record to the next generation, and says what becomes of each volume
//	Facts.Certify  says what becomes of each mirror, and returns the certificate
//
// The package is pure, and knows nothing of machines, timers or the scheduler. The caller decides when enough has been
// read, makes a new volume between Begin and Certify if the origin needs one, and gives the source its mirrors.
package recovery

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Facts is all that is known of a cluster when its generation is judged. No method changes it.
type Facts struct {
	Cluster fleet.Cluster
	// Floors are the highest that anyone has reported.
	Floors fleet.Floors
	// Volumes has the members' volumes and the retired ones. One that is left out is out of reach.
	Volumes map[fleet.VolumeID]Volume
	// Mirrors has the testimony of each mirror whose keeper could still hand over its entries.
	Mirrors map[fleet.MirrorID]*fleet.MirrorTestimony
	// Resting is set if the volumes that have failed as the source can't be it again.
	Resting bool
	// Base is as in fleet.Case.
	Base fleet.VolumeID
}

// Volume is what is known of one volume.
type Volume struct {
	// Testimony is what it said on the machine where it is now, or nil.
	Testimony *fleet.Testimony
	// Gone is set if the storage system says that it is destroyed, and Memberless if its agent finds no member on it.
	Gone, Memberless bool
	// Untouched is set if it was never made, is gone, or has been read and holds nothing at all.
	Untouched bool
	// Placed is set if its member could run where it is, with no call to the scheduler.
	Placed bool
	// Calls is how many calls of clients its member holds.
	Calls int
	// Failed is the last generation that it failed to begin as the source, if the record does not say so yet.
	// Failure is why its last rewrite failed.
	Failed  *fleet.Generation
	Failure *fleet.Refusal
}

// MayHaveData reports whether the volume, which the cluster has retired, is worth reading.
func (v Volume) MayHaveData(c *fleet.Cluster, r fleet.Retired) bool {
	return !r.Deleting && !c.Deleting && !v.Gone && !v.Memberless
}

// FloorOf returns a member's floor, with the start counter that the record has for it.
func FloorOf(c *fleet.Cluster, floors fleet.Floors, m fleet.Member) fleet.Floor {
	return floors[c.Identity(m).FloorKey()].Merge(fleet.Floor{Starts: m.Starts})
}

// Donors are the mirrors that may have entries of the history, whether or not they count toward a majority.
func Donors(c *fleet.Cluster) []fleet.Mirror {
	return slices.DeleteFunc(slices.Clone(c.Mirrors), func(mirror fleet.Mirror) bool { return !c.CopyOf(mirror).Joins })
}

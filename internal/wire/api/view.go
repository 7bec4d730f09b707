package api

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/core/strain"
)

// Overview is one operator's view of the whole fleet.
type Overview struct {
	Operator  fleet.OperatorID   `json:"operator"`
	Operators []fleet.OperatorID `json:"operators"` // those alive
	// Sidelined are those that answer, and have no share since their zone is sick.
	Sidelined []fleet.OperatorID `json:"sidelined,omitempty"`
	// Away has the other operators, and the scheduler if it does not answer.
	Away     []Absence         `json:"away,omitempty"`
	Clusters []message.Summary `json:"clusters"`
	Machines []MachineView     `json:"machines"`
	// Verdict names the zone or racks that are not well, if any.
	Verdict detect.Verdict `json:"verdict,omitzero"`
	// FailedUpgrades are the clusters in which a member has not come back on a new release, so that no more are restarted.
	FailedUpgrades []fleet.ClusterName `json:"failedUpgrades,omitempty"`
	// Maintenance is the last that was begun and not ended. It may have run out.
	Maintenance *fleet.Maintenance `json:"maintenance,omitzero"`
	// SchedulerSilent is set while this operator can get no listing.
	SchedulerSilent bool        `json:"schedulerSilent,omitempty"`
	Wardens         WardensView `json:"wardens"`
	// Waiting counts the steps that admission holds back, by resource, over all operators.
	Waiting map[string]int `json:"waiting,omitempty"`
	// Headroom is set while any repair waits so that clients keep their latency.
	Headroom *HeadroomWait `json:"headroom,omitzero"`
}

// HeadroomWait counts the new members that wait to start, and names the machines that their tenants fill.
type HeadroomWait struct {
	Members  int               `json:"members"`
	Machines []fleet.MachineID `json:"machines"`
}

// MachineView is what an operator knows of a machine.
type MachineView struct {
	ID       fleet.MachineID `json:"id"`
	Zone     fleet.Zone      `json:"zone"`
	Rack     fleet.Rack      `json:"rack"`
	Pool     fleet.Pool      `json:"pool,omitzero"`
	Volumes  int             `json:"volumes"`
	Capacity int             `json:"capacity"`
	// Room is its disk and memory, as last reported.
	Room room.Machine `json:"room,omitzero"`
	// Strain is how hard it is pressed, as last reported.
	Strain strain.Reading `json:"strain,omitzero"`
	// Slow says why it is judged slow, if it is.
	Slow string `json:"slow,omitempty"`
	// Age is that of its last report. Silent is set if it answers no direct request either.
	Age    time.Duration `json:"age"`
	Silent bool          `json:"silent,omitempty"`
	// Why is set if more is known of that silence.
	Why string `json:"why,omitempty"`
}

// Absence says why some parts of the fleet do no work.
type Absence struct {
	// Kind is operator, scheduler, machine or ledger.
	Kind  string   `json:"kind"`
	Names []string `json:"names,omitempty"`
	Cause string   `json:"cause"`
}

// Site is where the machine is.
func (m MachineView) Site() fleet.Site { return fleet.Site{Zone: m.Zone, Rack: m.Rack, Machine: m.ID} }

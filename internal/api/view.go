package api

import (
	"time"

	"requorum/internal/fleet"
)

// State is a cluster's condition in one word.
type State string

// The states.
const (
	Creating   State = "Creating"
	Healthy    State = "Healthy"
	Degraded   State = "Degraded" // writable, and short of voters
	Recovering State = "Recovering"
	Blocked    State = "Blocked"
	Disputed   State = "Disputed" // its copies differ, and none may answer
	Unknown    State = "Unknown"  // no recent word of it
)

// Summary is one row of `requorum list`.
type Summary struct {
	Name       fleet.ClusterName `json:"name"`
	State      State             `json:"state"`
	Generation fleet.Generation  `json:"generation"`
	Members    int               `json:"members"`
	Voters     int               `json:"voters"`
	// OnTwoVoters is set while an open generation has only two, and so can't spare either's volume.
	OnTwoVoters bool `json:"onTwoVoters,omitempty"`
	// NoSpace is set while the cluster refuses puts because it is over its quota.
	NoSpace bool `json:"noSpace,omitempty"`
	// Age is that of the oldest observation behind this row.
	Age time.Duration `json:"age"`
}

// Overview is one operator's view of the whole fleet.
type Overview struct {
	Operator  fleet.OperatorID   `json:"operator"`
	Operators []fleet.OperatorID `json:"operators"` // those alive
	Clusters  []Summary          `json:"clusters"`
	Machines  []MachineView      `json:"machines"`
	// Waiting counts the steps that admission holds back, by resource, over all operators.
	Waiting map[string]int `json:"waiting,omitempty"`
}

// MachineView is what an operator knows of a machine.
type MachineView struct {
	ID       fleet.MachineID `json:"id"`
	Zone     string          `json:"zone"`
	Rack     string          `json:"rack"`
	Volumes  int             `json:"volumes"`
	Capacity int             `json:"capacity"`
	// Age is that of its last report. Silent is set if it answers no direct request either.
	Age    time.Duration `json:"age"`
	Silent bool          `json:"silent,omitempty"`
}

// Assessment is the result of a fresh look at one cluster that changed nothing.
type Assessment struct {
	Summary Summary       `json:"summary"`
	Record  fleet.Cluster `json:"record"`
	// Verdict is none, repair, recover or blocked.
	Verdict string `json:"verdict"`
	// Conclusion is one sentence; for a cluster that waits, it says what for.
	Conclusion string `json:"conclusion"`
	// Steps are what would happen next, and Place is the first one's place in its queue, from 1.
	Steps   []string     `json:"steps,omitempty"`
	Place   int          `json:"place,omitempty"`
	Volumes []VolumeLine `json:"volumes"`
	// Block is set if the verdict is blocked. Backup is the newest, whether or not Block chose it.
	Block              *fleet.Block   `json:"block,omitempty"`
	Backup             *fleet.Backup  `json:"backup,omitempty"`
	GuaranteedIndex    fleet.Index    `json:"guaranteedIndex"`
	GuaranteedRevision fleet.Revision `json:"guaranteedRevision"`
	// BackupsUnchecked is set if the store could not be listed, so that it may have a fresher one.
	BackupsUnchecked bool `json:"backupsUnchecked,omitempty"`
}

// VolumeLine is one volume's row in an assessment.
type VolumeLine struct {
	Volume  fleet.VolumeID  `json:"volume"`
	Member  fleet.MemberID  `json:"member"`
	Role    fleet.Role      `json:"role"`
	Machine fleet.MachineID `json:"machine,omitempty"`
	Leads   bool            `json:"leads,omitempty"`
	Sealed  bool            `json:"sealed"`
	Last    fleet.Position  `json:"last,omitzero"`
	Commit  fleet.Index     `json:"commit"`
	// Problem is nil for a volume that serves, or counts as evidence.
	Problem *fleet.Refusal `json:"problem,omitempty"`
}

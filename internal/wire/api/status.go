package api

import (
	"time"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// StatusRequest asks for the status, and with Detail for every cluster and the timeline too.
type StatusRequest struct {
	Detail bool `json:"detail,omitempty"`
}

// Status is the fleet on one screen.
type Status struct {
	At        time.Time          `json:"at"`
	Operator  fleet.OperatorID   `json:"operator"`
	Operators []fleet.OperatorID `json:"operators"`
	// Away has every operator and machine that does no work, and the scheduler if it does none.
	Away []Absence `json:"away,omitempty"`
	// Concentration is set if one zone holds most of the operators.
	Concentration *fleet.Concentration `json:"concentration,omitempty"`
	Wardens       WardensView          `json:"wardens"`
	Counts        Counts               `json:"counts"`
	Mirrors       MirrorCounts         `json:"mirrors"`
	// Oldest is the cluster whose observation is oldest.
	Oldest   *message.Summary `json:"oldest,omitempty"`
	Machines int              `json:"machines"`
	// SilentMachines answer nothing. Silent names them by the widest zone or rack that is all silent.
	SilentMachines int       `json:"silentMachines"`
	Silent         []string  `json:"silent,omitempty"`
	Incident       *Incident `json:"incident,omitempty"`
	// Unwell are the zone or racks that are sick or failing.
	Unwell []UnwellPlace `json:"unwell,omitempty"`
	// Copies are the databases that are being copied, with the longest time left first.
	Copies []client.Copy `json:"copies,omitempty"`
	// Slow has the machines that work is kept away from.
	Slow []SlowMachine `json:"slowMachines,omitempty"`
	// Waiting counts the steps that admission holds back, by resource.
	Waiting map[string]int `json:"waiting,omitempty"`

	Blocked []BlockedGroup `json:"blocked,omitempty"`
	// Unblockers are the places whose volumes would unblock the most clusters, the best first.
	Unblockers []Unblocker `json:"unblockers,omitempty"`
	// Disputed are the clusters whose copies differ, so that none may answer.
	Disputed []fleet.ClusterName `json:"disputed,omitempty"`
	// Release is this operator's. Outdated counts the voters that have yet to be restarted after an upgrade.
	Release  string `json:"release,omitempty"`
	Outdated int    `json:"outdated,omitempty"`
	// Upgrade has the fleet's version, and what that waits for if it is behind. It may be some seconds old.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// Rollout is set while one is under way. It lacks the clusters and the machines.
	Rollout *client.Rollout `json:"rollout,omitempty"`
	// FailedUpgrades is as in Overview.
	FailedUpgrades []fleet.ClusterName `json:"failedUpgrades,omitempty"`
	// Unproved are those that still serve, though a rebuilt ledger can't prove their state and gives them no new lease.
	Unproved []fleet.ClusterName `json:"unproved,omitempty"`
	// NoSpace are those that refuse puts because they are over their quota, or have outgrown a disk.
	NoSpace []fleet.ClusterName `json:"noSpace,omitempty"`
	// Short are the machines that have run short of disk or memory.
	Short []fleet.MachineID `json:"short,omitempty"`
	// Missed are those with writes that a recovery missed, and that salvage has yet to print.
	Missed []fleet.ClusterName `json:"missed,omitempty"`
	// Unarchived are those whose logs are not reaching the backup store.
	Unarchived []fleet.ClusterName `json:"unarchived,omitempty"`
	// BackupAge is the longest that any of those has not.
	BackupAge time.Duration `json:"backupAge,omitempty"`
	// Unrestorable are those whose last trial of a restore failed.
	Unrestorable []fleet.ClusterName `json:"unrestorable,omitempty"`
	// CertificatesEnd are those with a client whose certificate ends soon.
	CertificatesEnd []fleet.ClusterName `json:"certificatesEnd,omitempty"`
	// StoreBreaksNoTie says why, if conditional writes were found not to work in the backup store.
	StoreBreaksNoTie string `json:"storeBreaksNoTie,omitempty"`

	// Pause is the fleet's, and Paused has the clusters' own. Only pauses in force are listed.
	Pause  *fleet.Pause                      `json:"pause,omitempty"`
	Paused map[fleet.ClusterName]fleet.Pause `json:"paused,omitempty"`
	// Maintenance is set while a place is in it.
	Maintenance *fleet.Maintenance `json:"maintenance,omitzero"`
	// Draining counts the volumes that each drained machine still has.
	Draining map[fleet.MachineID]int `json:"draining,omitempty"`
	// DrainingMirrors counts the mirrors that each still keeps, if it has any.
	DrainingMirrors map[fleet.MachineID]int `json:"drainingMirrors,omitempty"`

	Clusters []message.Summary `json:"clusters,omitempty"`
	Timeline []Sample          `json:"timeline,omitempty"`
}

// MirrorCounts is how well the fleet's evidence would outlive a loss.
type MirrorCounts struct {
	// InForce counts mirrors, and Clusters those that have any. Due counts the clusters that wait for a change of theirs.
	InForce  int `json:"inForce"`
	Clusters int `json:"clusters"`
	Due      int `json:"due"`
	// Exposed have a quorum, and would be blocked by the loss of one machine, rack or zone with its disks.
	Exposed []fleet.ClusterName `json:"exposed,omitempty"`
}

// Counts puts each cluster in one state. Writable is Healthy plus Degraded.
type Counts struct {
	Clusters   int `json:"clusters"`
	Writable   int `json:"writable"`
	Healthy    int `json:"healthy"`
	Degraded   int `json:"degraded"`
	Recovering int `json:"recovering"`
	Blocked    int `json:"blocked"`
	Disputed   int `json:"disputed"`
	Full       int `json:"full"`
	Creating   int `json:"creating"`
	Deleting   int `json:"deleting,omitempty"`
	Unknown    int `json:"unknown"`
}

// Count counts clusters by state.
func Count(clusters []message.Summary) Counts {
	by := map[message.State]int{}
	for _, c := range clusters {
		by[c.State]++
	}
	n := Counts{
		Clusters: len(clusters), Writable: by[message.Healthy] + by[message.Degraded], Healthy: by[message.Healthy], Degraded: by[message.Degraded],
		Recovering: by[message.Recovering], Blocked: by[message.Blocked], Disputed: by[message.Disputed], Full: by[message.Full], Creating: by[message.Creating],
		Deleting: by[message.Deleting],
	}
	n.Unknown = n.Clusters - n.Writable - n.Down() - n.Full - n.Creating - n.Deleting
	return n
}

// Down counts the clusters that are known to answer no client.
func (n Counts) Down() int { return n.Recovering + n.Blocked + n.Disputed }

// Sample is the counts at one time.
type Sample struct {
	At time.Time `json:"at"`
	Counts
}

// Incident lasts from when a cluster loses quorum, or loses members with a machine, until every
// cluster is back at full size.
type Incident struct {
	// Since is when this operator first saw it.
	Since time.Time `json:"since"`
	Cause string    `json:"cause"`
	// Peak is the most clusters that were down at once.
	Peak int `json:"peak"`
	// Limit is what holds progress back.
	Limit string `json:"limit"`
	// WritableIn and FullSizeIn extrapolate recent progress, leaving out blocked and paused clusters. Each is
	// zero if nothing is left, or if there has been no progress to extrapolate.
	WritableIn time.Duration `json:"writableIn,omitempty"`
	FullSizeIn time.Duration `json:"fullSizeIn,omitempty"`
	// BytesLeft is the most that must still be copied for that, and BytesPerSecond is the rate of the copies under way. FullSizeIn counts them.
	BytesLeft      int64 `json:"bytesLeft,omitempty"`
	BytesPerSecond int64 `json:"bytesPerSecond,omitempty"`
}

// BlockedGroup is the clusters that are blocked for one cause, the highest priority first.
type BlockedGroup struct {
	Cause    fleet.Reason        `json:"cause"`
	Clusters []fleet.ClusterName `json:"clusters"`
}

// Unblocker is a zone, rack or machine, and what the return of its volumes alone would do.
type Unblocker struct {
	Place    string           `json:"place"`
	Unblocks int              `json:"unblocks"`
	Volumes  []fleet.VolumeID `json:"volumes"`
}

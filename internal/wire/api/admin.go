package api

import (
	"regexp"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What any operator answers for people who may read.
var (
	// Ping finds a live operator. It reads nothing, and tells of the authority's last rotation.
	Ping = rpc.New[rpc.None, pki.Trust]("admin/ping", pki.Admin, pki.Viewer)
	// GetOverview needs no ledger quorum.
	GetOverview = rpc.New[rpc.None, Overview]("admin/overview", pki.Admin, pki.Viewer)
	// Assess takes a fresh look at a cluster, and changes nothing.
	Assess = rpc.New[fleet.ClusterName, message.Assessment]("admin/assess", pki.Admin, pki.Viewer)
	// GetStatus needs no ledger quorum.
	GetStatus = rpc.New[StatusRequest, Status]("admin/status", pki.Admin, pki.Viewer)
	// GetSummaries is the rows of GetOverview for some clusters, which costs less. It leaves out any that does not exist.
	GetSummaries = rpc.New[[]fleet.ClusterName, []message.Summary]("admin/summaries", pki.Admin, pki.Viewer)
	// GetTimelines is GetHistory with the recoveries' timelines.
	GetTimelines = rpc.New[fleet.ClusterName, History]("admin/timelines", pki.Admin, pki.Viewer)
	// GetHistory reads a cluster's record and certificates linearizably.
	GetHistory = rpc.New[fleet.ClusterName, History]("admin/history", pki.Admin, pki.Viewer)
	// ListOverrides returns every override ever given, oldest first.
	ListOverrides = rpc.New[rpc.None, []fleet.Override]("admin/overrides", pki.Admin, pki.Viewer)
)

// What any operator answers for people who may change things. Each call is safe to repeat.
var (
	// DrawTicket gives an order its place, so that a late copy of it undoes nothing that came after.
	DrawTicket = rpc.New[rpc.None, fleet.Ticket]("admin/ticket", pki.Admin, pki.Provisioner)
	// Apply creates and changes clusters. It deletes none.
	Apply = rpc.New[ApplyRequest, Applied]("admin/apply", pki.Admin, pki.Provisioner).Ordered()
	// GetBackupURL says where the backup store is, which is where an import leaves its data.
	GetBackupURL = rpc.New[rpc.None, string]("admin/backup-url", pki.Admin)
	// AdmitTenant gives a cluster's stable address and a certificate that opens it.
	AdmitTenant = rpc.New[TenantRequest, TenantReply]("admin/tenant", pki.Admin)
	// NoteExport lists among a cluster's events that the caller is about to save its whole database.
	NoteExport = rpc.New[fleet.ClusterName, rpc.None]("admin/note-export", pki.Admin)
	// GiveOverride records a data-loss override, unless the evidence is no longer the plan's.
	GiveOverride = rpc.New[message.OverrideRequest, fleet.Override]("admin/override", pki.Admin).Ordered()
	// SetPause pauses or resumes, and never shortens a pause. It returns the pause that is then in force, or nil.
	SetPause = rpc.New[PauseRequest, *fleet.Pause]("admin/pause", pki.Admin).Ordered()
	// Prioritize changes a cluster's priority.
	Prioritize = rpc.New[PriorityRequest, rpc.None]("admin/prioritize", pki.Admin).Ordered()
	// Replace marks a member for replacement.
	Replace = rpc.New[ReplaceRequest, rpc.None]("admin/replace", pki.Admin).Ordered()
	// Keep ends a dispute: the cluster is rebuilt from one copy, by an override.
	Keep = rpc.New[message.KeepRequest, fleet.Override]("admin/keep", pki.Admin).Ordered()
	// Delete marks a cluster for deletion, and gives up whatever the store lacks. The request must have NoLastWrites.
	Delete = rpc.New[DeleteRequest, rpc.None]("admin/delete", pki.Admin, pki.Provisioner).Ordered()
	// DeleteBackedUp is Delete after a last backup. Nothing is destroyed until the store has the writes since, too.
	DeleteBackedUp = rpc.New[DeleteRequest, rpc.None]("admin/delete-backed-up", pki.Admin, pki.Provisioner).Ordered()
	// DeleteUnbacked is Delete for a cluster that was seen to be blocked, or never to have opened. It is refused if that is no
	// longer so.
	DeleteUnbacked = rpc.New[DeleteRequest, rpc.None]("admin/delete-unbacked", pki.Admin, pki.Provisioner).Ordered()
	// Drain empties machines and keeps them empty, or ends that.
	Drain = rpc.New[DrainRequest, Drained]("admin/drain", pki.Admin).Ordered()
)

// ApplyRequest is the clusters and settings of a fleet file.
type ApplyRequest struct {
	Specs []fleet.Spec `json:"specs"`
	// Rebalance and Mirror are left as they are if nil.
	Rebalance *bool               `json:"rebalance,omitempty"`
	Mirror    *fleet.MirrorPolicy `json:"mirror,omitempty"`
	// SuspectAfter is left as it is if zero.
	SuspectAfter time.Duration `json:"suspectAfter,omitzero"`
	// DryRun reports what would change, and changes nothing.
	DryRun bool `json:"dryRun,omitempty"`
}

// Applied says what Apply did.
type Applied struct {
	Created   []fleet.ClusterName `json:"created"`
	Changed   []fleet.ClusterName `json:"changed"`
	Unchanged []fleet.ClusterName `json:"unchanged"`
	// Unlisted are in the fleet and not in the request. They are left alone.
	Unlisted []fleet.ClusterName `json:"unlisted"`
	Fields   []FieldChange       `json:"fields,omitempty"`
	// LayoutIgnored exist, and the request gives them another layout than they began with.
	LayoutIgnored []fleet.ClusterName `json:"layoutIgnored,omitempty"`
	// Inherited are those of Created that another fleet left in the backup store. They are blocked until they are restored.
	Inherited []Inherited `json:"inherited,omitempty"`
}

// Inherited is such a cluster, and the arguments of the command that restores it.
type Inherited struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Restore string            `json:"restore"`
}

// FieldChange is one field that Apply changed. With no Cluster it is the fleet's.
type FieldChange struct {
	Cluster fleet.ClusterName `json:"cluster,omitempty"`
	Field   string            `json:"field"`
	From    string            `json:"from"`
	To      string            `json:"to"`
}

// TenantRequest asks for a cluster's client credentials.
type TenantRequest struct {
	Cluster   fleet.ClusterName `json:"cluster"`
	PublicKey []byte            `json:"publicKey"`
	// User, if not empty, is the etcd user that the certificate logs in as.
	User string `json:"user,omitempty"`
}

// TenantReply is a cluster's stable address, as host:port, and the certificate.
type TenantReply struct {
	Endpoint string `json:"endpoint"`
	// Members has each voter's own URL.
	Members []string   `json:"members"`
	Signed  pki.Signed `json:"signed"`
}

// History is a cluster's record, and its certificates from the oldest.
type History struct {
	// FleetVersion says which calls the members can be sent.
	FleetVersion fleet.Version `json:"fleetVersion,omitzero"`

	Record       fleet.Cluster       `json:"record"`
	Certificates []fleet.Certificate `json:"certificates"`
	// Timelines are those of its recoveries that have one. Only GetTimelines gives them.
	Timelines []fleet.Timeline `json:"timelines,omitzero"`
}

// TimelineOf returns that of the recovery which began a generation.
func (h History) TimelineOf(g fleet.Generation) (_ fleet.Timeline, kept bool) {
	for _, t := range h.Timelines {
		if t.Generation == g {
			return t, true
		}
	}
	return fleet.Timeline{}, false
}

// PauseRequest is for one cluster, or for the fleet if Fleet is set.
type PauseRequest struct {
	Cluster fleet.ClusterName `json:"cluster,omitempty"`
	Fleet   bool              `json:"fleet,omitempty"`
	// Resume ends the pause. Otherwise it lasts For this long.
	Resume bool          `json:"resume,omitempty"`
	For    time.Duration `json:"for,omitempty"`
	Reason string        `json:"reason,omitempty"`
}

// PriorityRequest gives a cluster a priority. Higher recovers first.
type PriorityRequest struct {
	Cluster  fleet.ClusterName `json:"cluster"`
	Priority int               `json:"priority"`
}

// ReplaceRequest names a member by its volume.
type ReplaceRequest struct {
	Volume fleet.VolumeID `json:"volume"`
	Reason string         `json:"reason"`
}

// DeleteRequest names the UID too, so that a late copy can't delete a new cluster of that name.
type DeleteRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	UID     fleet.ClusterUID  `json:"uid"`
	// ConfirmedStopped is a person's word that the members which can't be sealed are off.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
	// NoLastWrites lets a deletion go on without storing its last writes.
	NoLastWrites bool `json:"noLastWrites,omitzero"`
}

// DrainRequest starts draining machines, or stops if Undo is set.
type DrainRequest struct {
	Machines []fleet.MachineID `json:"machines"`
	Undo     bool              `json:"undo,omitempty"`
}

// Drained is the reply to a drain that was accepted.
type Drained struct {
	// Uploading are the kept copies that can leave those machines only for the backup store.
	Uploading []fleet.Copy `json:"uploading,omitempty"`
}

// AdminTimeout bounds one attempt at any of these calls.
const AdminTimeout = 45 * time.Second

var clusterName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// CheckName refuses what can't be a cluster's name. Names become paths and ledger keys.
func CheckName(name fleet.ClusterName) error {
	if !clusterName.MatchString(string(name)) {
		return fleet.Refuse(fleet.Invalid, "%.80q is not a cluster's name: use up to 63 lower-case letters, digits and inner hyphens", name)
	}
	return nil
}

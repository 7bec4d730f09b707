package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// These calls are about standby clusters (rule 26), and not about a will's standbys.
var (
	// AddStandby, PromoteStandby and RemoveStandby return once the order is on record.
	AddStandby     = rpc.New[AddStandbyRequest, rpc.None]("admin/add-standby", pki.Admin).Ordered()
	PromoteStandby = rpc.New[PromoteRequest, rpc.None]("admin/promote-standby", pki.Admin).Ordered()
	RemoveStandby  = rpc.New[fleet.ClusterName, rpc.None]("admin/remove-standby", pki.Admin).Ordered()
	// FindSources lists the clusters in another fleet's store that have some labels.
	FindSources = rpc.New[FindSourcesRequest, []fleet.ClusterName]("admin/find-sources", pki.Admin)
	// ExpectStandby and ForgetStandby are given to the source's fleet.
	ExpectStandby = rpc.New[ExpectStandbyRequest, rpc.None]("admin/expect-standby", pki.Admin).Ordered()
	ForgetStandby = rpc.New[fleet.ClusterName, rpc.None]("admin/forget-standby", pki.Admin).Ordered()
	// ListStandbys returns this fleet's standbys and sources, by name.
	ListStandbys = rpc.New[rpc.None, []Standby]("admin/standbys", pki.Admin, pki.Viewer)
	// AskStandbys asks another operator how those fare that it works on.
	AskStandbys = rpc.New[rpc.None, map[fleet.StandbyID]StandbyProgress]("operator/standbys", pki.Operator)

	// TellOfStandby tells a source's member the fate of its standby.
	TellOfStandby = rpc.New[StandbyWord, StandbyHeard]("member/tell-of-standby", pki.Operator)
)

// AddStandbyRequest has Home if the source reaches this fleet's store by another URL than this fleet does.
type AddStandbyRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	From    string            `json:"from"`
	Home    string            `json:"home,omitzero"`
}

// FindSourcesRequest has selectors as in a listing.
type FindSourcesRequest struct {
	From   string   `json:"from"`
	Labels []string `json:"labels"`
}

// PromoteRequest carries the person's two words.
type PromoteRequest struct {
	Cluster          fleet.ClusterName `json:"cluster"`
	Reason           string            `json:"reason"`
	AcceptDataLoss   bool              `json:"acceptDataLoss"`
	ConfirmedStopped bool              `json:"confirmedStopped"`
	RevokeLeases     *time.Duration    `json:"revokeLeases,omitzero"`
}

// ExpectStandbyRequest stands in for a standby that may not write to its source's store.
type ExpectStandbyRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	ID      fleet.StandbyID   `json:"id"`
	Home    string            `json:"home"`
}

// Standby is what people are shown of one, from either side.
type Standby struct {
	Name fleet.ClusterName `json:"name"`
	ID   fleet.StandbyID   `json:"id"`
	// IsSource is set in the source's fleet. Store is the other side's.
	IsSource bool          `json:"isSource"`
	Store    string        `json:"store"`
	Stage    standby.Stage `json:"stage"`
	Labels   fleet.Labels  `json:"labels,omitzero"`
	// Guaranteed and LeaseWait are set by a promotion.
	Guaranteed fleet.Revision `json:"guaranteedRevision,omitzero"`
	LeaseWait  time.Duration  `json:"leaseWait,omitzero"`
	StandbyProgress
}

// StandbyProgress is what only the operator knows that works on one.
type StandbyProgress struct {
	Doing standby.Action `json:"doing,omitzero"`
	// Problem is why the last try of that failed. Declined is set if it is the source's refusal.
	Problem  string `json:"problem,omitzero"`
	Declined bool   `json:"declined,omitzero"`
	// Revision is the copy's. Lag is the time since it last had all that its source had archived, if CaughtUp says that it ever has.
	Revision fleet.Revision `json:"revision,omitzero"`
	Lag      time.Duration  `json:"lag"`
	CaughtUp bool           `json:"caughtUp"`
	// Shut is set for a source whose members wait to hear of the standby.
	Shut bool `json:"shut,omitzero"`
}

// MemberClock is a moment by one process's clock.
type MemberClock struct {
	Process uint64       `json:"process"`
	At      fleet.Uptime `json:"at"`
}

// StandbyWord has the fate in one version of the source's record.
type StandbyWord struct {
	Identity fleet.Identity    `json:"identity"`
	Version  int64             `json:"version"`
	Fate     fleet.StandbyFate `json:"fate"`
	// ReadAfter, if set, is a moment after which the standby's store was read, and said that it follows.
	ReadAfter MemberClock `json:"readAfter,omitzero"`
}

// StandbyHeard says that the word is durable.
type StandbyHeard struct {
	Now  MemberClock `json:"now"`
	Shut bool        `json:"shut"`
}

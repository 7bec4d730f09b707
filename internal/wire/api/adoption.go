package api

import (
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// StartAdoption, CutOver and AbortAdoption return once the order is on record.
	StartAdoption = rpc.New[AdoptRequest, rpc.None]("admin/adopt", pki.Admin).Ordered()
	CutOver       = rpc.New[fleet.ClusterName, rpc.None]("admin/cut-over", pki.Admin).Ordered()
	AbortAdoption = rpc.New[fleet.ClusterName, rpc.None]("admin/abort-adoption", pki.Admin).Ordered()
	// ListAdoptions returns those that are named, or else all, by name.
	ListAdoptions = rpc.New[[]fleet.ClusterName, []Adoption]("admin/adoptions", pki.Admin, pki.Viewer)
	// AskAdopting asks another operator how those fare that it works on.
	AskAdopting = rpc.New[rpc.None, map[fleet.ClusterName]Adopting]("operator/adopting", pki.Operator)

	// FeedCopy has the leader of an old cluster's copy propose marked requests, and says how it stands after them.
	FeedCopy = rpc.New[FeedCopyRequest, CopyState]("member/feed-copy", pki.Operator)
	// RelayTo tells a member of such a copy where to pass its clients' calls.
	RelayTo = rpc.New[RelayRequest, RelayReply]("member/relay-to", pki.Operator)
)

// ReadCopyHeader, on a client's read, asks for the copy's own answer, and not the old cluster's.
const ReadCopyHeader = "requorum-read-copy"

// AdoptRequest names a new cluster, and the old one that it is to take over from.
type AdoptRequest struct {
	Spec   fleet.Spec      `json:"spec"`
	Source adoption.Source `json:"source"`
}

// Adoption is what people are shown of one.
type Adoption struct {
	Name    fleet.ClusterName `json:"name"`
	UID     fleet.ClusterUID  `json:"uid"`
	From    []string          `json:"from"`
	Version string            `json:"version"`
	Stage   adoption.Stage    `json:"stage"`
	// Cutover, Cause, Revision and Stranded are as in the record. Operator is empty once no work is left.
	Cutover      bool             `json:"cutover"`
	Cause        *fleet.Refusal   `json:"cause,omitzero"`
	Revision     fleet.Revision   `json:"revision,omitzero"`
	PauseSeconds float64          `json:"pauseSeconds,omitzero"`
	Stranded     bool             `json:"stranded,omitzero"`
	Operator     fleet.OperatorID `json:"operator,omitzero"`
	Adopting
}

// Adopting is what only the operator knows that works on an adoption.
type Adopting struct {
	// Lag counts the old cluster's committed entries that the copy lacks.
	Lag   fleet.Index     `json:"lag"`
	Doing adoption.Action `json:"doing,omitzero"`
	// Problem is why the last try of that failed.
	Problem string `json:"problem,omitzero"`
	// Relaying is set if the copy has lately passed a client's call to the old cluster.
	Relaying bool `json:"relaying,omitzero"`
}

// FeedCopyRequest has no requests if it only asks.
type FeedCopyRequest struct {
	Identity fleet.Identity `json:"identity"`
	Requests [][]byte       `json:"requests"`
}

// CopyState has no Copy once the cluster has opened.
type CopyState struct {
	Copy     *adoption.Copy `json:"copy"`
	Revision fleet.Revision `json:"revision"`
	// Users is the revision of its users and roles.
	Users uint64 `json:"users"`
	// Leases has each one's TTL, in the answer to a call with no requests.
	Leases map[int64]int64 `json:"leases,omitzero"`
	// Full is set while it refuses puts for lack of space.
	Full bool `json:"full,omitzero"`
}

// RelayRequest with Hold also keeps new calls waiting for that long, and returns when those in flight have ended.
type RelayRequest struct {
	Identity fleet.Identity  `json:"identity"`
	Source   adoption.Source `json:"source"`
	Hold     time.Duration   `json:"hold,omitzero"`
	// TrueProgress is set unless the old etcd may report a watch's progress ahead of its events.
	TrueProgress bool `json:"trueProgress,omitzero"`
}

// RelayReply says whether the member has lately passed on a call.
type RelayReply struct {
	InUse bool `json:"inUse"`
}

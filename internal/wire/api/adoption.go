package api

import (
	"time"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// StartAdoption, CutOver, CallOffCutover and AbortAdoption return once the order is on record.
	StartAdoption  = rpc.New[AdoptRequest, rpc.None]("admin/adopt", pki.Admin).Ordered()
	CutOver        = rpc.New[fleet.ClusterName, rpc.None]("admin/cut-over", pki.Admin).Ordered()
	CallOffCutover = rpc.New[fleet.ClusterName, rpc.None]("admin/call-off-cutover", pki.Admin).Ordered()
	AbortAdoption  = rpc.New[fleet.ClusterName, rpc.None]("admin/abort-adoption", pki.Admin).Ordered()
	// ConfirmOldStopped is a person's word that the old members for which a cutover waits are off.
	ConfirmOldStopped = rpc.New[fleet.ClusterName, rpc.None]("admin/confirm-old-stopped", pki.Admin).Ordered()
	// ListAdoptions returns those that are named, or else all, by name.
	ListAdoptions = rpc.New[[]fleet.ClusterName, []Adoption]("admin/adoptions", pki.Admin, pki.Viewer)
	// AskAdopting asks another operator how those fare that it works on.
	AskAdopting = rpc.New[rpc.None, map[fleet.ClusterName]Adopting]("operator/adopting", pki.Operator)

	// FeedCopy has the leader of an old cluster's copy propose marked requests, and says how it stands after them.
	FeedCopy = rpc.New[FeedCopyRequest, CopyState]("member/feed-copy", pki.Operator)
	// RelayTo tells a member of such a copy where to pass its clients' calls.
	RelayTo = rpc.New[RelayRequest, RelayReply]("member/relay-to", pki.Operator)
	// PartRelay has one end what it is passing on, since the old cluster is about to be stopped.
	PartRelay = rpc.New[PartRequest, rpc.None]("member/part-relay", pki.Operator)
	// NoteOld has one keep the way to the old cluster, which is about to need its seats for a quorum.
	NoteOld = rpc.New[NoteOldRequest, rpc.None]("member/note-old", pki.Operator)
	// AskCopy asks any member what it knows of its cluster's adoption. That needs no quorum.
	AskCopy = rpc.New[fleet.Identity, CopyWord]("member/ask-copy", pki.Operator)
)

// ReadCopyHeader, on a client's read, asks for the copy's own answer, and not the old cluster's.
const ReadCopyHeader = "requorum-read-copy"

// SourceLabel has a digest of the address that a Kubernetes object adopted a cluster from. Labels outlast the adoption's record.
const SourceLabel = "requorum.dev/adopted-from"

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
	// Unstopped has the peer URLs of the old members for which a cutover waits. Neither cluster takes writes meanwhile.
	Unstopped []string `json:"unstopped,omitzero"`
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
	// Checkpointed are those of them that would begin with less.
	Checkpointed []int64 `json:"checkpointed,omitzero"`
	// Full is set while it refuses puts for lack of space.
	Full bool `json:"full,omitzero"`
}

// RelayRequest with Hold also keeps new calls waiting for that long, and returns when those in flight have ended.
type RelayRequest struct {
	Identity fleet.Identity  `json:"identity"`
	Source   adoption.Source `json:"source"`
	OldID    uint64          `json:"oldID,omitzero"`
	Hold     time.Duration   `json:"hold,omitzero"`
	// TrueProgress is set unless the old etcd may report a watch's progress ahead of its events.
	TrueProgress bool `json:"trueProgress,omitzero"`
	// HasLogins is set if the operator may have the old cluster's keys for a user. Logins has those that were wanted, or zero ones.
	HasLogins bool                     `json:"hasLogins,omitzero"`
	Logins    map[string]adoption.Keys `json:"logins,omitzero"`
	// LoginsSum changes with the logins that the operator has. The member then wants every user's keys again.
	LoginsSum adoption.LoginsSum `json:"loginsSum,omitzero"`
	// OldPeers are the peer URLs of the old cluster and its seats. One that has its ID and lists none of them is another.
	OldPeers []string `json:"oldPeers,omitzero"`
}

// PartRequest keeps new calls waiting for Hold, or until the copy opens.
type PartRequest struct {
	Identity fleet.Identity `json:"identity"`
	Hold     time.Duration  `json:"hold"`
	Old      Dismissed      `json:"old,omitzero"`
}

// NoteOldRequest changes nothing for the member's clients.
type NoteOldRequest struct {
	Identity fleet.Identity `json:"identity"`
	Old      Dismissed      `json:"old"`
}

// Dismissed is an old cluster whose seats may have votes. If it is started again, only its peer ports answer until its seats do.
type Dismissed struct {
	ID      uint64   `json:"id"`
	Peers   []string `json:"peers"`
	Version string   `json:"version"`
}

// RelayReply says whether the member has lately passed on a call, and which users it wants keys for.
type RelayReply struct {
	InUse bool     `json:"inUse"`
	Wants []string `json:"wants,omitzero"`
	// Fresh is set in a process's first reply. It knows of no call from before it started.
	Fresh bool `json:"fresh,omitzero"`
}

// CopyWord is zero if the member's database was never a copy.
type CopyWord struct {
	Follows bool `json:"follows,omitzero"`
	Opened  bool `json:"opened,omitzero"`
	// Source and OldID are of the cluster that it passes its calls to, if it has been told.
	Source adoption.Source `json:"source,omitzero"`
	OldID  uint64          `json:"oldID,omitzero"`
	// Dismissed is set once a cutover has begun to take votes.
	Dismissed Dismissed `json:"dismissed,omitzero"`
}

package api

import (
	"time"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// What a member answers on its control port, from before etcd boots. A request that names another
// identity is refused with fleet.Mismatch, since addresses are reused.
var (
	LookMember = rpc.New[LookRequest, MemberState]("member/look", pki.Operator, pki.Agent)
	// Propose makes one membership change, and returns when the leader has applied it.
	Propose = rpc.New[ProposeRequest, rpc.None]("member/propose", pki.Operator)
	// HandOver asks the leader to pass leadership on.
	HandOver = rpc.New[HandOverRequest, rpc.None]("member/hand-over", pki.Operator)
	// Rule bars the member's gate, or lifts the bar. A barred member goes on voting, and is still
	// barred after a restart.
	Rule = rpc.New[RuleRequest, rpc.None]("member/rule", pki.Operator)
	// ListKeys streams a barred member's current keys in order, for Open and a json.Decoder.
	ListKeys = rpc.New[fleet.Identity, KeySum]("member/keys", pki.Admin)
	// ShowKey reads one key of a barred member. The reply is nil if it has none such.
	ShowKey = rpc.New[KeyRequest, *KeyValue]("member/key", pki.Admin)
	// ListFormers gives the revisions of the databases that a barred member kept when snapshots replaced them.
	ListFormers = rpc.New[fleet.Identity, []fleet.Revision]("member/formers", pki.Admin)
	// SendFormer streams one of them as a snapshot file.
	SendFormer = rpc.New[FormerRequest, rpc.None]("member/former", pki.Admin)
	// Hash hashes the keys at a revision; at the current one if that is zero.
	Hash = rpc.New[HashRequest, HashReply]("member/hash", pki.Operator, pki.Admin)
	// Ready is the load balancer's probe.
	Ready = rpc.New[ReadyRequest, bool]("member/ready", pki.Platform)
)

// LookRequest asks for a member's state.
type LookRequest struct {
	Identity fleet.Identity `json:"identity"`
	// Prove, unless zero, has the member try for this long to commit and apply a barrier first,
	// gate open or not. A member that knows of no leader answers at once.
	Prove time.Duration `json:"prove,omitempty"`
}

// MemberState is a running member's view.
type MemberState struct {
	// Booted is false until etcd runs; the rest is then zero.
	Booted bool `json:"booted"`
	// Proved is set if the barrier committed. The rest was read after that.
	Proved     bool             `json:"proved,omitempty"`
	Leader     fleet.MemberID   `json:"leader,omitempty"`
	Term       fleet.Term       `json:"term,omitempty"`
	Commit     fleet.Index      `json:"commit,omitempty"`
	Applied    fleet.Index      `json:"applied,omitempty"`
	Revision   fleet.Revision   `json:"revision,omitempty"`
	Membership fleet.Membership `json:"membership,omitempty"`
	// Leased is set while the member holds a lease, which it needs for its gate to open.
	Leased bool `json:"leased,omitempty"`
	// NoSpace is set while etcd's NOSPACE alarm is raised.
	NoSpace bool `json:"noSpace,omitempty"`
	// Floor has no Starts; the agent adds them.
	Floor fleet.Floor `json:"floor,omitzero"`
	// Bytes is the size of its database plus any snapshot that it is receiving.
	Bytes int64 `json:"bytes,omitempty"`
	// Latency is the longest that it has lately had to wait: for a sync, for the CPU, or to apply an entry.
	Latency time.Duration `json:"latency,omitempty"`
	// Laggards are the voters that have for a second acknowledged none of this leader's entries.
	Laggards []fleet.MemberID `json:"laggards,omitempty"`
	// Lagging is set if there are any, or if the member has for as long applied nothing that it could.
	Lagging bool `json:"lagging,omitempty"`
	// Ruling is the latest that it has heard. It is known before etcd boots.
	Ruling fleet.Ruling `json:"ruling,omitempty"`
}

// RuleRequest gives a member a ruling.
type RuleRequest struct {
	Identity fleet.Identity `json:"identity"`
	Ruling   fleet.Ruling   `json:"ruling"`
}

// KeySum is a key, and a checksum of all that is stored with it.
type KeySum struct {
	Key []byte `json:"key"`
	Sum uint32 `json:"sum"`
}

// KeyRequest names a member and a key.
type KeyRequest struct {
	Identity fleet.Identity `json:"identity"`
	Key      []byte         `json:"key"`
}

// FormerRequest names a member and a database that it kept.
type FormerRequest struct {
	Identity fleet.Identity `json:"identity"`
	Revision fleet.Revision `json:"revision"`
}

// KeyValue is what a member holds under a key.
type KeyValue struct {
	Value    []byte         `json:"value"`
	Created  fleet.Revision `json:"created"`
	Modified fleet.Revision `json:"modified"`
	Version  int64          `json:"version"`
	Lease    int64          `json:"lease,omitempty"`
}

// ProposeRequest is refused with NotLeader, Mismatch (the membership is not Proposal.From), Busy
// (an earlier change is not applied) or Behind (Proposal.CaughtUp did not catch up in a second or two).
type ProposeRequest struct {
	Identity fleet.Identity `json:"identity"`
	Proposal fleet.Proposal `json:"proposal"`
}

// HandOverRequest names the leader and its successor.
type HandOverRequest struct {
	Identity fleet.Identity `json:"identity"`
	To       fleet.MemberID `json:"to"`
}

// HashRequest names a member and a revision.
type HashRequest struct {
	Identity fleet.Identity `json:"identity"`
	Revision fleet.Revision `json:"revision,omitempty"`
}

// HashReply is comparable with another only if both revisions are equal.
type HashReply struct {
	Hash      uint32         `json:"hash"`
	Revision  fleet.Revision `json:"revision"`
	Compacted fleet.Revision `json:"compacted"`
	// Overwrites is how often a snapshot had replaced the database, by the end of the hash.
	Overwrites fleet.Overwrites `json:"overwrites,omitempty"`
}

// Agrees reports whether two members have the same keys.
func (r HashReply) Agrees(other HashReply) bool {
	r.Overwrites = other.Overwrites
	return r == other
}

// ReadyRequest asks whether the member can answer the cluster's clients: it is a voter with a
// leader and an open gate. If it can't, the reply is held for up to Wait in case that changes.
type ReadyRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Wait    time.Duration     `json:"wait,omitempty"`
}

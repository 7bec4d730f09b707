package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What a member answers on its control port, from before etcd boots. A request that names another
// identity is refused with fleet.Mismatch, since addresses are reused.
var (
	LookMember = rpc.New[LookRequest, message.MemberState]("member/look", pki.Operator, pki.Agent)
	// Propose makes one membership change, and returns when the leader has applied it. An agent may only add a learner.
	Propose = rpc.New[message.ProposeRequest, rpc.None]("member/propose", pki.Operator, pki.Agent)
	// HandOver asks the leader to pass leadership on, or a follower to elect another.
	HandOver = rpc.New[message.HandOverRequest, rpc.None]("member/hand-over", pki.Operator)
	// RaiseAlarm commits etcd's CORRUPT alarm, which shuts every gate and freezes the keys.
	RaiseAlarm = rpc.New[fleet.Identity, rpc.None]("member/raise-alarm", pki.Operator)
	// ClearAlarm ends it. It is refused once the member's generation has opened.
	ClearAlarm = rpc.New[fleet.Identity, rpc.None]("member/clear-alarm", pki.Operator)
	// Defragment moves a member's clients to the others, shrinks its database, and returns when it takes clients again.
	Defragment = rpc.New[fleet.Identity, rpc.None]("member/defragment", pki.Operator)
	// Admit tells a running member which clients to take, and how much from them.
	Admit = rpc.New[message.AdmitRequest, rpc.None]("member/admit", pki.Operator)
	// NoteDispute says that the member's generation is in dispute. Its keys are then listed and shown as a barred member's.
	NoteDispute = rpc.New[fleet.Identity, rpc.None]("member/note-dispute", pki.Operator)
	// ListKeys streams a barred member's current keys in order, for Open and a json.Decoder.
	ListKeys = rpc.New[fleet.Identity, KeySum]("member/keys", pki.Admin)
	// ShowKey reads one key of a barred member. The reply is nil if it has none such.
	ShowKey = rpc.New[KeyRequest, *KeyValue]("member/key", pki.Admin)
	// SumRows is how an operator compares copies, once the fleet's version is 0.2.
	SumRows = rpc.New[message.SumRequest, message.HashReply]("member/sum-rows", pki.Operator)
	// SumAndScrub is how a person does. It makes the same sum, and answers once it has then read and checked every row.
	SumAndScrub = rpc.New[HashRequest, message.HashReply]("member/sum-and-scrub", pki.Admin)
	// Hash reads and hashes the keys at a revision; at the current one if that is zero. It then scrubs the database.
	Hash = rpc.New[HashRequest, message.HashReply]("member/hash", pki.Operator, pki.Admin)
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

// KeyValue is what a member holds under a key.
type KeyValue struct {
	Value    []byte         `json:"value"`
	Created  fleet.Revision `json:"created"`
	Modified fleet.Revision `json:"modified"`
	Version  int64          `json:"version"`
	Lease    int64          `json:"lease,omitempty"`
}

// HashRequest names a member and a revision.
type HashRequest struct {
	Identity fleet.Identity `json:"identity"`
	Revision fleet.Revision `json:"revision,omitempty"`
}

// ReadyRequest asks whether the member can answer the cluster's clients: it is a voter with a
// leader and an open gate. If it can't, the reply is held for up to Wait in case that changes.
type ReadyRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Wait    time.Duration     `json:"wait,omitempty"`
}

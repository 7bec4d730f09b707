package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// An agent's verbs for a source that needs a tail, or keeps running (rule 14).
var (
	// ReadTail streams a stretch of a sealed volume, a frozen member or a sealed mirror on this
	// machine, as package saves frames it. Read it with Open.
	ReadTail = rpc.New[TailRequest, rpc.None]("agent/read-tail", pki.Operator).Short()
	// PutTail stores a generation's whole tail for the Carry or Rewrite that follows. It is an Upload:
	// one line of JSON, and then the stretches in order.
	PutTail = rpc.New[PutTailRequest, rpc.None]("agent/put-tail", pki.Operator).Short()
	// Carry makes a frozen member the only voter of a new generation, in the same process. It returns
	// when the member leads and has committed in that generation, and its new mirrors are aligned or
	// AlignWait has passed. It is refused with fleet.Mismatch if that process is gone.
	Carry = rpc.New[message.CarryRequest, message.MemberState]("agent/carry", pki.Operator)
)

// What a member answers for its own agent.
var (
	// Freeze seals a running member through a generation (rule 13), and returns what it has synced.
	Freeze = rpc.New[FreezeRequest, fleet.Disk]("member/freeze", pki.Agent)
	// ReadMemberTail and CarryMember are the member's halves of ReadTail and Carry.
	ReadMemberTail = rpc.New[TailRequest, rpc.None]("member/read-tail", pki.Agent)
	CarryMember    = rpc.New[message.CarryRequest, message.MemberState]("member/carry", pki.Agent)
)

// FreezeRequest is refused if the member is of a later generation than Through.
type FreezeRequest struct {
	Identity fleet.Identity   `json:"identity"`
	Through  fleet.Generation `json:"through"`
}

// TailRequest names a stretch of one cluster's history.
type TailRequest struct {
	UID     fleet.ClusterUID `json:"uid"`
	Stretch fleet.Stretch    `json:"stretch"`
	// Salvage also reads a mirror that is not sealed. No generation may rest on the result.
	Salvage bool `json:"salvage,omitempty"`
}

// PutTailRequest names the source, in its new generation, and the ends of the tail.
type PutTailRequest struct {
	To    fleet.Identity `json:"to"`
	After fleet.Position `json:"after"`
	Last  fleet.Position `json:"last"`
}

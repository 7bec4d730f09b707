package message

import (
	"time"

	"requorum/internal/core/fleet"
)

// StandbyRequest has a keeper make a standby, if a read of the ledger shows its will as drafted. The answer is the
// standby's testimony, so the same request later shows whether the keeper still has it.
type StandbyRequest struct {
	ID fleet.MirrorID `json:"id"`
	Of fleet.Identity `json:"of"`
}

// Word tells an heir's agent that a will is in effect (rule 23). It may be sent any number of times, and is answered
// with a HeirReply once the heir has opened, or never will.
type Word struct {
	// Record comes from a read that shows the will in effect, so the heir never has to judge whether it is stale.
	Record fleet.Cluster `json:"record"`
	// Floors are all that the sender knows.
	Floors fleet.Floors `json:"floors,omitempty"`
	// Agents has the address of the agent on each of the will's Machines.
	Agents map[fleet.MachineID]string `json:"agents"`
	// StandbysFrom is the entry that the standbys should begin after, as the sender would tell their keepers now. It may be zero.
	StandbysFrom fleet.Index `json:"standbysFrom,omitzero"`
	// DownSince is when the sender first missed the quorum.
	DownSince time.Time `json:"downSince,omitzero"`
}

// RejoinRequest has a frozen survivor join the generation that its heir has opened. Its gate opens with that.
type RejoinRequest struct {
	// Tenure is the survivor's, as the will names it.
	Tenure  fleet.Tenure   `json:"tenure"`
	Rewrite RewriteRequest `json:"rewrite"`
}

// HeirStage is what has become of a will at its heir.
type HeirStage string

// The stages. Only the first is not final.
const (
	HeirActing HeirStage = "acting"
	HeirOpened HeirStage = "opened"
	// HeirDeclined says that the heir has done nothing under the will, and never will. The generation may then stay open.
	HeirDeclined HeirStage = "declined"
	// HeirFailed promises nothing. It is also the answer of an agent whose tenure is not the will's, and so can't know what was done.
	HeirFailed HeirStage = "failed"
)

// HeirReply is an agent's answer to a Word.
type HeirReply struct {
	Will  fleet.WillID `json:"will"`
	Stage HeirStage    `json:"stage"`
	Why   string       `json:"why,omitempty"`
	// Certificate and Member, which is the heir's state as it opened, are set once it has.
	Certificate *fleet.Certificate `json:"certificate,omitempty"`
	Member      *MemberState       `json:"member,omitempty"`
	// Ends has when each of the heir's stages ended, counted from when the word first reached it. It only dates the opening.
	Ends map[fleet.Stage]time.Duration `json:"ends,omitzero"`
}

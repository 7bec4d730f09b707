package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// The calls to a holder of the ledger (rules 17 and 19). Agents answer them, and operators do on the ledger's port.
var (
	HoldLedger  = rpc.New[HoldRequest, Holding]("ledger/hold", pki.Operator)
	ClaimLedger = rpc.New[ClaimRequest, Claimed]("ledger/claim", pki.Operator)
	// RaiseLedgerFloor returns the floor that the agent holds once it has heard the history. A rebuild reads floors with it.
	RaiseLedgerFloor = rpc.New[fleet.LedgerHistory, fleet.LedgerFloor]("agent/ledger-floor", pki.Operator)
)

// HoldRequest tells a holder how far the ledger has come.
type HoldRequest struct {
	place.Offer
	// Batches are the entries that this caller has not given it before, if some operator may lack them.
	Batches []place.Batch `json:"batches,omitzero"`
	// Quorum says that the ledger has just shown one, so that nobody need take it over.
	Quorum bool `json:"quorum,omitzero"`
	// Awaits is a revision that another operator is about to offer. The holder answers once it has that, or after
	// AwaitOffer. It is sent from the fleet's version 0.2 on.
	Awaits int64 `json:"awaits,omitzero"`
}

// AwaitOffer is time enough for the ledger's leader to end one call to a busy holder, and make the next.
const AwaitOffer = 100 * time.Millisecond

// Holding is what the holder then has on its disk, without the note.
type Holding struct {
	place.Kept
	// Last is the last entry that it has been given in its floor's epoch, since it started.
	Last fleet.Index `json:"last,omitzero"`
	// Shown is set by an operator. It has shown nobody a decision with a later revision.
	Shown int64 `json:"shown,omitzero"`
}

// ClaimRequest is from an operator that may take the ledger over. The zero value only asks what the holder has.
type ClaimRequest struct {
	// Seal asks it to refuse every earlier epoch.
	Seal fleet.Epoch `json:"seal,omitzero"`
	// From asks for the batches that have this entry or a later one.
	From fleet.Index `json:"from,omitzero"`
}

// Claimed is the holder's answer.
type Claimed struct {
	place.Kept
	Granted bool `json:"granted,omitzero"`
	// Quiet is how long ago it last heard of a quorum, or granted a seal. Safety does not rest on it.
	Quiet   time.Duration `json:"quiet"`
	Batches []place.Batch `json:"batches,omitzero"`
}

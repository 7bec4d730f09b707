package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/warden"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What an agent answers from memory about its lease (rule 11).
var (
	// AskWarden takes the stamp of the caller's list.
	AskWarden = rpc.New[warden.Stamp, warden.Answer]("agent/warden", pki.Agent, pki.Operator)
	// HandList gives a warden the ledger's list ahead of its next renewal.
	HandList = rpc.New[*warden.List, HeldList]("agent/list", pki.Operator)
)

// HeldList is the newest list that an agent has.
type HeldList struct {
	Machine fleet.MachineID `json:"machine"`
	Stamp   warden.Stamp    `json:"stamp"`
}

// WardensView is how the wardens stand, as one operator sees them.
type WardensView struct {
	// Named counts them, and Quorum of them can mint a lease.
	Named  int `json:"named"`
	Quorum int `json:"quorum"`
	// Ready are those that answer, and have read the ledger since they started.
	Ready []fleet.MachineID `json:"ready"`
	// CanFence is set if enough are in reach for an override to outwait a majority that is cut off.
	CanFence bool `json:"canFence"`
}

// CanMint reports whether clusters that lack a voter would go on serving with no ledger.
func (w WardensView) CanMint() bool { return w.Quorum > 0 && len(w.Ready) >= w.Quorum }

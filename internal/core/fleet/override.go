package fleet

import "time"

// Override is a person's recorded decision to go on without a majority.
type Override struct {
	Cluster ClusterName `json:"cluster"`
	Plan    string      `json:"plan"`
	By      string      `json:"by"`
	At      time.Time   `json:"at"`
	Reason  string      `json:"reason"`
	// Generation is the one that was blocked, and Block is what the person saw.
	Generation Generation `json:"generation"`
	Block      Block      `json:"block"`
	// Keep is set if the person chose among copies that differ. No other volume may be the source.
	Keep VolumeID `json:"keep,omitempty"`
	// Restore is set if the person chose the block's backup, however fresh the volumes are.
	Restore bool `json:"restore,omitempty"`
	// ConfirmedStopped is the person's word that the missing members are off, and not just paused.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
	// RevokeLeases is the TTL that the tenant's leases are waited out for. With zero, none is ended.
	RevokeLeases time.Duration `json:"revokeLeases,omitempty"`
	// ShortensWait is set if that is the person's figure, and a longer lease may have been granted.
	ShortensWait bool `json:"shortensWait,omitzero"`
	// Outcome is set only in the list of every override.
	Outcome Outcome `json:"outcome,omitempty"`
}

// Outcome is what became of an override.
type Outcome string

// The outcomes.
const (
	Pending    Outcome = "pending"
	CarriedOut Outcome = "carried-out"
	// Replaced: its backup never took writes, and a later override went on from something else.
	Replaced Outcome = "replaced"
	// Lapsed: it left the record before a generation opened on it, and lost nothing.
	Lapsed Outcome = "lapsed"
	// Untraced: the certificates that would tell went with its cluster, or with the ledger.
	Untraced Outcome = "unknown"
)

// AwaitLeases sets how long it waits for the tenant's leases. ordered is as for LeaseBound.Awaited.
func (o *Override) AwaitLeases(bound LeaseBound, ordered *time.Duration) (refusal *Refusal) {
	o.RevokeLeases, refusal = bound.Awaited(ordered)
	o.ShortensWait = !bound.Known || o.RevokeLeases < bound.Longest
	return refusal
}

// AsLapsed returns the override as the list has it once it has lapsed.
func (o Override) AsLapsed() Override {
	o.Outcome, o.Block.LostEntries, o.Block.LostRevisions = Lapsed, 0, 0
	return o
}

// Same reports whether two records are of one decision, as an override and its later confirmation are.
func (o Override) Same(other *Override) bool {
	return other != nil && o.Cluster == other.Cluster && o.Generation == other.Generation && o.Plan == other.Plan
}

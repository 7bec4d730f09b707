package fleet

import (
	"fmt"
	"slices"
	"time"
)

// A new fleet may be started on the backup store of one that was lost. A cluster that it finds there is inherited:
// its record holds the name, so that no empty cluster takes it, and nothing runs until a person restores or deletes it.

// OnlyInStore is the cause of an inherited cluster's block.
const OnlyInStore Reason = "only-in-store"

// Inherit returns the record of a cluster that the store has up to a revision.
func Inherit(uid ClusterUID, spec Spec, reached Revision, bound LeaseBound) Cluster {
	c := NewCluster(uid, spec)
	c.Inherited, c.Generation, c.Opened, c.History, c.LeaseBound = true, 1, 1, reached, bound
	why := fmt.Sprintf("only the backup store has it, from another fleet. Once that fleet is off for good, run `requorum %s`", c.RestoreArguments())
	c.Blocked = &Block{Plan: "inherited", Cause: OnlyInStore, Why: why}
	return c
}

// RestoreArguments are those of the `requorum` command that brings an inherited cluster back.
func (c Cluster) RestoreArguments() string {
	arguments := fmt.Sprintf("restore %s --latest --accept-data-loss --confirm-stopped --reason 'its fleet was lost'", c.Spec.Name)
	if _, refusal := c.LeaseBound.Awaited(nil); refusal != nil {
		arguments += fmt.Sprintf(" --revoke-leases %dm", min(max(c.LeaseBound.Longest, OrdinaryLease), MaxRevokeLeases)/time.Minute)
	}
	return arguments
}

// Succeed makes an inherited cluster this fleet's. It gets a UID of its own, so that the other fleet stays the only one
// that has written under the old one, even if it runs after all.
func (c *Cluster) Succeed(uid ClusterUID) { c.UID, c.Inherited = uid, false }

// WasInherited reports whether a cluster is the restore of an inherited one, from the order on and for good.
// Only such a cluster has a first generation that counts as opened, and had no member. Its first loss shows that.
func (c Cluster) WasInherited() bool {
	if len(c.Losses) > 0 {
		return c.Losses[0].Opened == 1 && len(c.Losses[0].Voters) == 0
	}
	return !c.Inherited && c.Opened == 1 && len(c.Members) == 0
}

// LostFleet lets the clients of inherited clusters keep their certificates. It has two of its own, in DER: that fleet's
// authority, and the one by which that vouches for this fleet's.
type LostFleet struct {
	Authority []byte `json:"authority"`
	Voucher   []byte `json:"voucher"`
}

// AlsoRevoke adds identities that were revoked elsewhere.
func (s *Settings) AlsoRevoke(more []string) {
	s.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Revoked, more))))
}

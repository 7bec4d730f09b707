package fleet

import "math"

// afterTheLast is what Baseless holds while a deletion waits for a snapshot from after the last generation has closed.
// A field of its own would stop the operators of release ddde32ba, which just destroy such a cluster.
const afterTheLast Generation = math.MaxUint32

// OwesLastWrites reports whether the cluster is being deleted, and the store may lack writes that followed its last backup.
func (c Cluster) OwesLastWrites() bool { return c.Deleting && c.Baseless == afterTheLast }

// OweLastWrites keeps a deletion from destroying anything until SettleLastWrites.
func (c *Cluster) OweLastWrites() { c.Baseless = afterTheLast }

// SettleLastWrites is for when the store has them, or a person has given them up.
func (c *Cluster) SettleLastWrites() { c.Baseless = 0 }

// MayHaveOwedLastWrites reports whether a deletion must store the last writes though it takes no backup. The cluster is then
// blocked after a rebuild, for an earlier order that may have owed them, or for want of the store, which would show one.
// No block of those has its last entries archived. It is false if they may not follow from what the store has.
func (c Cluster) MayHaveOwedLastWrites() bool {
	return c.MayBeDeletedBefore() && c.Hold.Reach == Position{} && !c.Deleting && !c.Guessed && c.Opened != 0 && c.KnowsUID()
}

// MayBeDeletedBefore reports whether the cluster has such a block. No backup then shows that the store has its history.
func (c Cluster) MayBeDeletedBefore() bool {
	return c.Hold.Kind() == HeldCondemned || c.Hold.Kind() == HeldForStore
}

// BlockedWithData reports whether the cluster can have no last backup, though a deletion would destroy writes that it may have taken.
func (c Cluster) BlockedWithData() bool {
	return !c.Deleting && !c.Inherited && (c.Hold != nil || c.Blocked != nil && c.Opened != 0)
}

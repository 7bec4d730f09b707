package fleet

// OwesLastWrites reports whether the cluster is being deleted, and the store may lack writes that followed its last backup.
func (c Cluster) OwesLastWrites() bool { return c.Deleting && c.LastWritesOwed }

// OweLastWrites keeps a deletion from destroying anything until SettleLastWrites.
func (c *Cluster) OweLastWrites() { c.LastWritesOwed = true }

// SettleLastWrites is for when the store has them, or a person has given them up. No other snapshot is wanted then either.
func (c *Cluster) SettleLastWrites() { c.LastWritesOwed, c.Baseless = false, 0 }

// WantsSnapshot reports whether the copies of the cluster must be kept until the store has a newer snapshot.
func (c Cluster) WantsSnapshot() bool { return c.Baseless != 0 || c.OwesLastWrites() }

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

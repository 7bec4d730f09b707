package fleet

import "fmt"

// A cluster that was copied, or put back, may lack writes that the backup store has. It is then blocked until a person
// chooses a history (rule 16).

// MayBlockBehindStore reports whether the cluster serves, or would again with no word from a person or a survey.
func (c Cluster) MayBlockBehindStore() bool {
	return c.Opened != 0 && c.Hold == nil && c.Dispute == "" && c.Override == nil && !c.AwaitsOverride() && !c.Deleting && !c.Inherited && !c.Will.Unsettled()
}

// ServesOwnHistory reports whether the cluster is open, and nothing on record speaks against what it serves.
func (c Cluster) ServesOwnHistory() bool {
	return c.Phase == Open && c.Hold == nil && c.Dispute == "" && c.Override == nil && !c.Deleting && !c.Will.Unsettled()
}

// BlockBehindStore blocks a cluster whose log does not go on from the store's last entry.
func (c *Cluster) BlockBehindStore(end Position) {
	c.Hold = &Hold{Plan: fmt.Sprintf("b%x", uint64(end.Index)), Cause: Behind, Reach: end, Why: fmt.Sprintf(
		"the backup store has entry %[1]s of it, and its members are not known to have it, so it may have been copied or put back. "+
			"`requorum restore %[2]s --latest` goes on from what the store has, and an override from what the members have. "+
			"It also serves again once all that they lack is out of the store, as when %[2]s/%[3]s/ and ~log/%[2]s/%[3]s/ are moved away", end, c.Spec.Name, c.UID)}
	c.Blocked = c.Hold.Block()
	c.Close()
}

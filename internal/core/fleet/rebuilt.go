package fleet

import (
	"fmt"
	"slices"
)

// RebuildLeap is how far a rebuild of the ledger moves a cluster's next generation and serial number, to put
// them above any that the lost decisions used.
const RebuildLeap = 1000

// StoreAway is the cause of a block that lasts until the backup store has been read, and has given the rebuild its number.
const StoreAway Reason = "store-away"

// Above is a number that no generation or serial number has passed unless the ledger was rebuilt more than n times. Two rebuilds
// may see the same volumes, and must not leap to the same number.
func (n Rebuilds) Above() uint32 { return uint32(n) * 100 * RebuildLeap }

// NextGeneration is the number that the cluster's next certificate takes.
func (c Cluster) NextGeneration() Generation { return max(c.Generation+1, c.SkipTo) }

// LeastReached is the highest revision that the record alone shows the cluster to have reached. It is zero if no client saw one.
func (c Cluster) LeastReached() Revision {
	if c.Opened == 0 {
		return 0
	} else if c.Spec.Seed != nil {
		return max(1, c.History, c.LeapPast, c.Spec.Seed.Revision)
	}
	return max(1, c.History, c.LeapPast)
}

// Gap is the generations between two others.
type Gap struct {
	After  Generation `json:"after"`
	Before Generation `json:"before"`
	// Doubted, if set, leaves out the generations up to it, since a lost ledger may have opened them.
	Doubted Generation `json:"doubted,omitzero"`
}

// Has reports whether a generation is one of them.
func (gap Gap) Has(g Generation) bool { return max(gap.After, gap.Doubted) < g && g < gap.Before }

// WasSkipped reports whether a generation is void. The one before it may have taken writes since it was
// decided, so unlike one that was abandoned, it is no evidence, source or base.
func (c Cluster) WasSkipped(g Generation) bool {
	return Gaps(c.Skipped).Has(g) || c.Lapsed.Has(g)
}

// Tries counts the generations that were begun since the last one opened. Those that a rebuild skipped were not.
func (c Cluster) Tries() (n int) {
	void := slices.Concat(c.Skipped, []Gap(c.Lapsed))
	for g := c.Opened + 1; g <= c.Generation; g++ {
		if i := slices.IndexFunc(void, func(gap Gap) bool { return gap.Has(g) }); i >= 0 {
			g = void[i].Before - 1
		} else {
			n++
		}
	}
	return n
}

// Marks are what a cluster's decisions leave on a volume. Each is on record before it is there.
type Marks struct {
	Identity
	SealedThrough Generation
	// Opened is the last generation that the volume knows to have opened.
	Opened Generation
}

// Contradiction says how a volume shows that the record is out of date, or is empty. It holds only against
// a record that was read after the volume, or that a compare-and-swap then finds unchanged.
func (c Cluster) Contradiction(m Marks) string {
	closed := c.Generation
	if c.Phase != Closing && !c.Will.At(WillInEffect) { // which lets the heir seal the open generation
		closed--
	}
	switch {
	case m.UID != c.UID || c.HasRetired(m.Volume): // a rebuild retires what it can't account for
	case c.Will.At(WillInEffect) && m.Identity == c.Will.Heir && m.SealedThrough <= closed && m.Opened <= c.Opened:
	case c.joinsHeir(m.Identity) && m.SealedThrough <= closed && m.Opened <= c.Opened:
	case c.WasSkipped(m.Generation()) && m.Opened < m.Generation():
	case m.Generation() > c.Generation || uint32(m.Member) > c.Serial:
		return fmt.Sprintf("it never issued member %s, which is on volume %s", m.Member, m.Volume)
	case m.Opened > c.Opened:
		return fmt.Sprintf("it does not know that generation %d opened, as volume %s does", m.Opened, m.Volume)
	case m.SealedThrough > closed && c.Member(m.Volume) != nil:
		return fmt.Sprintf("it never closed generation %d, for which volume %s is sealed", m.SealedThrough, m.Volume)
	}
	return ""
}

// Leases reports whether an operator may tell the member that its generation has opened (rule 13).
func (c Cluster) Leases(id Identity) bool {
	m := c.Member(id.Volume)
	return m != nil && c.Identity(*m) == id && c.Phase == Open && c.Hold == nil && !c.Deleting
}

// Tagged reports whether the volume's name says which cluster of that name it was made for.
func (v VolumeID) Tagged() bool { return v != v.Short() }

// MadeFor reports whether the volume's name says that it was made for this very cluster.
func (v VolumeID) MadeFor(uid ClusterUID) bool { return v.Tagged() && v == v.Of(uid) }

// UnknownUID stands for the UID of a cluster that a rebuild found, until a volume or a backup gives it.
func UnknownUID(name ClusterName) ClusterUID { return "unknown-" + ClusterUID(name) }

// KnowsUID reports whether the record is that of one particular cluster of its name.
func (c Cluster) KnowsUID() bool { return c.UID != "" && c.UID != UnknownUID(c.Spec.Name) }

// MayOwn reports whether the data of a UID may still be needed under the cluster's name.
func (c Cluster) MayOwn(uid ClusterUID) bool {
	return slices.Contains(c.Namesakes, uid) || !c.Deleting && (c.UID == uid || !c.KnowsUID())
}

// IsNamesakes reports whether the volume's name says that it was made for another cluster of this name.
func (c Cluster) IsNamesakes(v VolumeID) bool { return c.KnowsUID() && v.Tagged() && !v.MadeFor(c.UID) }

// NeverIssued reports whether the volume was made for the cluster by a decision that the record lacks.
// Unlike a Contradiction, it takes only the scheduler's word.
func (c Cluster) NeverIssued(v VolumeID) bool {
	return v.Serial() > c.Serial && c.Hold == nil && v.MadeFor(c.UID)
}

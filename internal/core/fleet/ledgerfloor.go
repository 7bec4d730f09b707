package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
)

// The ledger's replicas can't tell that they have all gone back together, and one cluster's volumes may be
// out of reach. So other places hold a floor for the ledger itself (rule 17). Package place counts them.

// LedgerFloor is a revision that the ledger once reached. The zero value refutes nothing.
type LedgerFloor struct {
	Fleet ID `json:"fleet"`
	// Start is the last before Revision. An old copy that runs on reaches the same revisions under another.
	Start    StartID `json:"start"`
	Revision int64   `json:"revision"`
}

// Epoch is the generation of the ledger that its last takeover or rebuild began, and zero before the first (rule 19).
type Epoch Generation

// Rebuilds counts the times that a fleet's ledger was rebuilt.
type Rebuilds uint32

// StartID tells one start of a replica from every other, and says which ledger that replica had.
type StartID struct {
	Epoch    Epoch
	Rebuilds Rebuilds
	// Name is random.
	Name string
}

// Epoch is that of the ledger which gave the floor.
func (f LedgerFloor) Epoch() Epoch { return f.Start.Epoch }

// Rebuilds is that of the ledger which gave the floor.
func (f LedgerFloor) Rebuilds() Rebuilds { return f.Start.Rebuilds }

// ParseRebuilds returns zero for anything but a count.
func ParseRebuilds(digits string) Rebuilds {
	n, err := strconv.ParseUint(digits, 10, 10)
	if err != nil { // no ledger gave a larger count, which would use up the generations
		return 0
	}
	return Rebuilds(n)
}

// RevisionsPerRebuild spaces the revisions at which rebuilt ledgers begin. No ledger writes so many.
const RevisionsPerRebuild = 1_000_000_000

// RebuiltSince reports whether the floor is from a ledger that was rebuilt after a revision. Epochs can't tell,
// since the ledger that was replaced may begin a later one.
func (f LedgerFloor) RebuiltSince(revision int64) bool {
	return f.Revision/RevisionsPerRebuild > revision/RevisionsPerRebuild
}

// Compare orders floors by epoch, and then by revision.
func (f LedgerFloor) Compare(other LedgerFloor) int {
	return cmp.Or(cmp.Compare(f.Epoch(), other.Epoch()), cmp.Compare(f.Revision, other.Revision), cmp.Compare(f.Start.Name, other.Start.Name))
}

// Encode returns the floor's object in the backup store.
func (f LedgerFloor) Encode() ([]byte, error) { return encodeStored(f, Version01) }

// ParseLedgerFloor reads that object.
func ParseLedgerFloor(text []byte) (LedgerFloor, error) {
	return parseStored[LedgerFloor]("the ledger's floor", text)
}

// LedgerStart is one start of a replica. Each is on record before that replica writes anything else.
type LedgerStart struct {
	ID       StartID `json:"id"`
	Revision int64   `json:"revision"`
}

// LedgerHistory is how the ledger came to a revision. Starts has the last few, oldest first.
type LedgerHistory struct {
	Fleet    ID            `json:"fleet"`
	Starts   []LedgerStart `json:"starts"`
	Revision int64         `json:"revision"`
}

// Floor is where the history ends.
func (h LedgerHistory) Floor() LedgerFloor {
	return LedgerFloor{h.Fleet, h.startOf(h.Revision), h.Revision}
}

// Epoch is that of its last start.
func (h LedgerHistory) Epoch() Epoch { return h.Floor().Epoch() }

func (h LedgerHistory) startOf(revision int64) StartID {
	for _, start := range slices.Backward(h.Starts) {
		if start.Revision <= revision {
			return start.ID
		}
	}
	return StartID{}
}

// Lacks says how a floor shows the history to be an old one, or is empty. That holds only if the history
// was read after the floor. One from before the first start is from before a rebuild, or from long ago.
func (h LedgerHistory) Lacks(f LedgerFloor) string {
	switch start := h.startOf(f.Revision); {
	case f.Fleet != h.Fleet:
	case f.Epoch() < h.Epoch() && !f.RebuiltSince(h.Revision): // whatever a takeover left behind had never taken effect
	case f.Epoch() > h.Epoch():
		return fmt.Sprintf("generation %d has replaced it", f.Epoch())
	case f.Revision > h.Revision:
		return fmt.Sprintf("it ends at revision %d, and once reached %d", h.Revision, f.Revision)
	case start.Name != "" && start != f.Start:
		return fmt.Sprintf("it lost revision %d, and has written another since", f.Revision)
	}
	return ""
}

// Raise returns the floor that a machine holds once it has heard the history. It keeps one that the history
// lacks, however far an old copy goes on.
func (f LedgerFloor) Raise(h LedgerHistory) LedgerFloor {
	if h.Lacks(f) != "" || len(h.Starts) == 0 {
		return f
	}
	return h.Floor()
}

// Shared returns the last revision of the history that a floor is known to be from or after. It is zero for a floor
// of another history, and for one that is too old to be told from such.
func (h LedgerHistory) Shared(f LedgerFloor) int64 {
	revision := min(f.Revision, h.Revision)
	if epoch := f.Epoch(); epoch < h.Epoch() {
		next := slices.IndexFunc(h.Starts, func(s LedgerStart) bool { return s.ID.Epoch > epoch })
		revision = min(revision, h.Starts[next].Revision-1)
	}
	if f.Fleet != h.Fleet || f.Start.Name == "" || f.Start != h.startOf(revision) {
		return 0
	}
	return revision
}

// NeedsHeldFloor reports whether a change of the record is a decision: one that could lose a write if the ledger forgot it.
func (c Cluster) NeedsHeldFloor(before Cluster) bool {
	return c.Will.At(WillInEffect) && !before.Will.At(WillInEffect) || c.Opened != before.Opened || c.Generation != before.Generation || slices.ContainsFunc(c.Mirrors, func(m Mirror) bool {
		was := before.Mirror(m.ID)
		return m.State == Released && (was == nil || was.State != Released)
	})
}

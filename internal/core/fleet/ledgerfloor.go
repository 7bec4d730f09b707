package fleet

import (
	"fmt"
	"slices"
	"time"
)

// The ledger's replicas can't tell that they have all gone back together, and one cluster's volumes may be
// out of reach. So a few machines in each zone hold a floor for the ledger itself (rule 17).

// LedgerFloor is a revision that the ledger once reached. The zero value refutes nothing.
type LedgerFloor struct {
	Fleet ID `json:"fleet"`
	// Start is the last before Revision. An old copy that runs on reaches the same revisions under another.
	Start    string `json:"start"`
	Revision int64  `json:"revision"`
}

// Encode returns the floor's object in the backup store.
func (f LedgerFloor) Encode() ([]byte, error) { return encodeStored(f) }

// ParseLedgerFloor reads that object.
func ParseLedgerFloor(text []byte) (LedgerFloor, error) {
	return parseStored[LedgerFloor]("the ledger's floor", text)
}

// LedgerStart is one start of a replica. Each is on record before that replica writes anything else.
type LedgerStart struct {
	// ID is random.
	ID       string `json:"id"`
	Revision int64  `json:"revision"`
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

func (h LedgerHistory) startOf(revision int64) string {
	for _, start := range slices.Backward(h.Starts) {
		if start.Revision <= revision {
			return start.ID
		}
	}
	return ""
}

// Lacks says how a floor shows the history to be an old one, or is empty. That holds only if the history
// was read after the floor. One from before the first start is from before a rebuild, or from long ago.
func (h LedgerHistory) Lacks(f LedgerFloor) string {
	switch start := h.startOf(f.Revision); {
	case f.Fleet != h.Fleet:
	case f.Revision > h.Revision:
		return fmt.Sprintf("it ends at revision %d, and once reached %d", h.Revision, f.Revision)
	case start != "" && start != f.Start:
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

const (
	// machinesToBelieve is how many must agree, since any one can be wrong.
	machinesToBelieve = 2
	// ZonesPatience is how long a ledger that has started waits for most zones. Half of them may be gone for good.
	ZonesPatience = 30 * time.Second
)

// Holder is a machine that holds the ledger's floor. Floor is nil until it has answered.
type Holder struct {
	Zone  Zone
	Floor *LedgerFloor
}

// LedgerStanding is what the machines' floors say of the ledger. The zero value permits nothing.
type LedgerStanding struct {
	// Old is why the ledger must stop, and Reached a revision that two machines say it has lost.
	Old     string
	Reached int64
	// Confirmed lets it begin a generation and release a mirror.
	Confirmed bool
}

// Judge weighs the holders' floors. One zone's word does not confirm at once: it may have been away
// for all that was lost, and the others may only be slow to start.
func (h LedgerHistory) Judge(holders []Holder, waited time.Duration) LedgerStanding {
	var against []LedgerFloor
	all, agree, agreeing := map[Zone]int{}, map[Zone]int{}, 0
	for _, holder := range holders {
		switch all[holder.Zone]++; {
		case holder.Floor == nil:
		case h.Lacks(*holder.Floor) != "":
			against = append(against, *holder.Floor)
		default:
			agree[holder.Zone]++
			agreeing++
		}
	}
	if len(against) >= machinesToBelieve {
		return LedgerStanding{Old: h.Lacks(against[0]), Reached: min(against[0].Revision, against[1].Revision)}
	}
	zones := 0
	for zone, n := range agree {
		if 2*n >= all[zone] {
			zones++
		}
	}
	most := len(all) == 0 || zones >= Majority(len(all)) || waited >= ZonesPatience
	return LedgerStanding{Confirmed: most && agreeing >= min(len(holders), machinesToBelieve)}
}

// Reached returns the highest revision beyond the history that two of the machines' floors show, or zero.
func (h LedgerHistory) Reached(floors []LedgerFloor) int64 {
	var revisions []int64
	for _, f := range floors {
		if h.Lacks(f) != "" {
			revisions = append(revisions, f.Revision)
		}
	}
	if len(revisions) < machinesToBelieve {
		return 0
	}
	slices.Sort(revisions)
	return revisions[len(revisions)-machinesToBelieve]
}

// JudgeStored weighs the floors in the backup store, which can't confirm. One is enough to stop the
// ledger: a replica wrote it, with a checksum.
func (h LedgerHistory) JudgeStored(floors []LedgerFloor) (standing LedgerStanding) {
	for _, f := range floors {
		if why := h.Lacks(f); why != "" && f.Revision > standing.Reached {
			standing = LedgerStanding{Old: why, Reached: f.Revision}
		}
	}
	return standing
}

// Told is what became of the last call to a holder: the revision that it was sent, and the floor that it then had.
type Told struct{ Sent, Holds int64 }

// HeldThrough returns the last revision that two of the holders remember, or that all have at least been
// sent: machines that don't answer must not stop every recovery.
func HeldThrough(holders []Told, revision int64) int64 {
	sent, holds := revision, make([]int64, len(holders))
	for i, h := range holders {
		sent, holds[i] = min(sent, h.Sent), min(h.Holds, h.Sent)
	}
	if len(holds) < machinesToBelieve {
		return sent
	}
	slices.Sort(holds)
	return max(sent, holds[len(holds)-machinesToBelieve])
}

// NeedsHeldFloor reports whether a change of the record could lose a write if the ledger forgot it.
func (c Cluster) NeedsHeldFloor(before Cluster) bool {
	return c.Opened != before.Opened || c.NeedsConfirmedLedger(before)
}

// NeedsConfirmedLedger reports whether a change of the record could lose a write if the ledger were an old copy.
func (c Cluster) NeedsConfirmedLedger(before Cluster) bool {
	return c.Generation != before.Generation || slices.ContainsFunc(c.Mirrors, func(m Mirror) bool {
		was := before.Mirror(m.ID)
		return m.State == Released && (was == nil || was.State != Released)
	})
}

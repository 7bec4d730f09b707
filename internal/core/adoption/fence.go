package adoption

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Seal is the end of a sealed tap's log.
type Seal struct {
	Last fleet.Position
	// Unsettled is the last entry that may have changed the members or the users.
	Unsettled fleet.Index
}

// Fence is the evidence that the old cluster can commit nothing more, and that the copy has all that it did.
// Its fields are gathered in their order.
type Fence struct {
	Attempt Attempt
	// Barrier is an entry that was proposed after the last seat's had been committed. Old was listed after it.
	Barrier fleet.Index
	Old     Membership
	// Applied is how far each real voter had come. One that has the barrier can't lead by an earlier membership.
	Applied map[fleet.MemberID]fleet.Index
	// Proof is an entry that was proposed after that. It needed a seat, so the tap has all that was committed without one.
	Proof fleet.Index
	Seal  Seal
	// Witnessed is how far the real member had come that the copy was compared with, and Copied how far the copy had.
	Witnessed fleet.Index
	Copied    fleet.Position
	Revision  fleet.Revision
}

// Laggard returns a real voter that may not know of every seat.
func (f Fence) Laggard() (_ Member, found bool) {
	voters := f.Old.Voters()
	if i := slices.IndexFunc(voters, func(m Member) bool { return f.Applied[m.ID] < f.Barrier }); i >= 0 {
		return voters[i], true
	}
	return Member{}, false
}

// Check says what is missing.
func (f Fence) Check() *fleet.Refusal {
	if refusal := f.Stands(); refusal != nil || f.Copied == f.Seal.Last {
		return refusal
	}
	return fleet.Refuse(fleet.Behind, "the copy has entry %d, and the old log ends at %d", f.Copied.Index, f.Seal.Last.Index)
}

// Stands is Check without the copy. If it refuses nothing, the sealed log is committed to its end.
func (f Fence) Stands() *fleet.Refusal {
	laggard, lags := f.Laggard()
	switch {
	case !f.Old.Armed(f.Attempt):
		return fleet.Refuse(fleet.Unsealed, "the old cluster has a quorum without this attempt's seats")
	case lags:
		return fleet.Refuse(fleet.Unsealed, "the old member %s may not know of every seat", laggard.Name)
	case f.Seal.Unsettled >= f.Barrier:
		return fleet.Refuse(fleet.Busy, "the old cluster's members or users changed during the cutover")
	case f.Proof <= f.Barrier || f.Seal.Last.Index < f.Proof:
		return fleet.Refuse(fleet.Behind, "the seats may lack an entry that was committed before they were needed")
	case f.Witnessed != f.Seal.Last.Index:
		return fleet.Refuse(fleet.Behind, "the old leader has applied entry %d, and its log ends at %d", f.Witnessed, f.Seal.Last.Index)
	}
	return nil
}

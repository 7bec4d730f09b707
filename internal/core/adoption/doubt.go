package adoption

import (
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// A rebuilt ledger may lack an adoption's last writes, or have one that was never committed. Its record then says
// nothing of the cutover, and only the two clusters can.

// Doubt marks a record that a rebuild has left, at a version of the ledger that is above all earlier ones. It ends every
// attempt, and calls off a cutover, which a lost order may have aborted.
func (r *Record) Doubt(at fleet.Revision) {
	if r.Stage == Opening || r.Cutover {
		r.Cause = fleet.Refuse(fleet.Busy, "the ledger was rebuilt meanwhile")
	}
	if r.Stage == Opening {
		r.Stage, r.Revision, r.Stranded, r.Told = Following, 0, false, nil // the old members may be started again
	}
	r.Attempt, r.Cutover, r.Voting, r.Doubted = afterRebuild+Attempt(at), false, r.Stage == Aborted, r.Stage.Seated()
}

// Rebuilt reports whether the record has been through a rebuild.
func (r Record) Rebuilt() bool { return r.Attempt >= afterRebuild }

// abortInDoubt holds for a finished abort that a rebuild has found. An earlier rebuild may have lost it and gone on,
// so it is taken up again if its copy is still there.
func (r Record) abortInDoubt() bool { return r.Stage == Aborted && r.Voting }

// Resolve ends the doubt. Either the copy has opened, or no earlier attempt can open it any more.
func (r *Record) Resolve(opened bool) {
	if !r.Doubted {
		return
	}
	r.Doubted, r.Voting = false, true
	if opened {
		r.Concede()
	}
}

// Concede takes the copy's word that it has opened, whatever the record says.
func (r *Record) Concede() { r.Stage, r.Cutover, r.Cause, r.Doubted = Opening, false, nil, false }

// Forgotten returns the seats that have this adoption's names, and are not on record.
func (r Record) Forgotten(listed []Member) (seats []Seat) {
	for _, m := range r.Split(listed).Real {
		var rank int
		if _, err := fmt.Sscanf(m.Name, seatNames, &rank, new(string)); err == nil && m.Name == r.SeatName(rank) {
			seats = append(seats, Seat{URL: m.Peers[0], Rank: rank})
		}
	}
	return seats
}

// Recall puts those on record, as an earlier attempt's. Until that is written they may be a later one's, whose fence stands.
func (r *Record) Recall(listed []Member) { r.Seats = slices.Concat(r.Forgotten(listed), r.Seats) }

// inDoubt returns the step while no seat may answer. A fence that was decided on stands for good, so an old
// cluster that has a quorum was never cut over.
func inDoubt(seen Seen) Step {
	switch {
	case seen.Old != nil:
		return Step{Action: Resume}
	case seen.Copy == Missing:
		return Step{Action: AwaitOld}
	}
	return Step{Action: Inquire}
}

package adoption

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
)

// Progress is how the copy stands.
type Progress int

// The zero value is a copy that has not answered.
const (
	Silent  Progress = iota
	Missing          // the cluster has no record, or is being deleted
	Gapped           // the tap lacks its next entry
	Behind
	Current
	Opened // its database has no note
)

// closeEnough is how many entries a copy can take in well under a second.
const closeEnough = 1000

// ProgressOf judges a copy that has answered. One that is short of members is not yet fit to take over.
func ProgressOf(c fleet.Cluster, note Copy, gap bool, lag fleet.Index) Progress {
	switch {
	case gap || note.At.Term == 0:
		return Gapped
	case lag > closeEnough:
		return Behind
	case !c.Settled():
		return Silent
	}
	return Current
}

// Seen is what an attempt knows besides the record.
type Seen struct {
	// Old is nil unless a quorum of the old cluster has just answered.
	Old []Member
	// Tapped is set once the tap has a committed entry.
	Tapped bool
	Copy   Progress
	// Compared is set while the keys are known to be alike, and every later change is being compared.
	Compared bool
}

// Action is a kind of step.
type Action string

// The actions, in the words that `adopt status` shows.
const (
	Follow     Action = ""
	AwaitOld   Action = "waiting for the old cluster"
	AwaitCopy  Action = "waiting for the new members"
	AwaitTurn  Action = "waiting for its turn"
	CatchUp    Action = "catching up"
	Reserve    Action = "choosing an address for a seat"
	AddSeat    Action = "adding a seat"
	NameSeat   Action = "naming a seat"
	Promote    Action = "giving a seat its vote"
	RemoveSeat Action = "removing a seat"
	MakeCopy   Action = "copying the database"
	FillGap    Action = "catching up from a snapshot"
	CaughtUp   Action = "caught up"
	Compare    Action = "comparing"
	PutUpFence Action = "fencing the old cluster"
	Open       Action = "opening"
	PutOff     Action = "putting the cutover off"
	GiveUp     Action = "giving up"
	Finish     Action = "finishing"
	Discard    Action = "deleting the copy"
	Inquire    Action = "asking the copy whether it was cut over"
	Concede    Action = "noting that it was cut over"
	StandDown  Action = "giving the votes back"
	Resume     Action = "resuming"
)

// Step is the one thing to do next.
type Step struct {
	Action Action
	Seat   Held
	Cause  *fleet.Refusal
}

// Next returns the step for the attempt that holds the record.
func Next(r Record, seen Seen) Step {
	switch {
	case r.Stage.Decided():
		return Step{Action: Open}
	case seen.Copy == Opened:
		return Step{Action: Concede}
	case r.Stage == Aborted:
		return Step{Action: Discard}
	case r.Doubted:
		return inDoubt(seen)
	case r.Stage != Aborting && r.Made && seen.Copy == Missing:
		return Step{Action: GiveUp, Cause: fleet.Refuse(fleet.Mismatch, "its copy was deleted")}
	case r.Stage == Aborting && len(r.Seats) == 0 && !r.Voting:
		return Step{Action: Finish}
	case r.Stage == Following && !r.Cutover && r.Voting && len(r.OwnSeats()) > 0:
		return Step{Action: StandDown}
	case seen.Old == nil:
		return Step{Action: AwaitOld}
	}
	old := r.Split(seen.Old)
	for _, s := range slices.Backward(old.Seats) {
		if s.Attempt != r.Attempt || r.Stage == Aborting {
			return Step{Action: RemoveSeat, Seat: s}
		}
	}
	if r.Stage == Aborting {
		return Step{Action: Finish}
	}
	if step := seat(r, old, 0); step.Action != Follow && step.Action != Promote {
		return step
	}
	switch {
	case r.Made && seen.Copy == Silent:
		return Step{Action: AwaitCopy}
	case !seen.Tapped:
		return Step{Action: AwaitOld}
	case !r.Made:
		return Step{Action: MakeCopy}
	case seen.Copy == Gapped:
		return Step{Action: FillGap}
	case seen.Copy == Behind:
		return Step{Action: CatchUp}
	case r.Stage == Copying:
		return Step{Action: CaughtUp}
	case !r.Cutover:
		return Step{Action: Follow}
	}
	return cutOver(r, old, seen)
}

func cutOver(r Record, old Membership, seen Seen) Step {
	voters := len(old.Voters())
	switch {
	case voters%2 == 0:
		return Step{Action: PutOff, Cause: fleet.Refuse(fleet.Mismatch, "the old cluster has %d voters, and a cutover needs an odd number", voters)}
	case !seen.Compared:
		return Step{Action: Compare}
	}
	for rank := range voters {
		if step := seat(r, old, rank); step.Action != Follow {
			return step
		}
	}
	return Step{Action: PutUpFence}
}

// seat returns what is left to do for the seat of a rank to vote. etcd counts a member with no name as not started.
// Each begins as a learner, so that a request which arrives after an abort takes no vote.
func seat(r Record, old Membership, rank int) Step {
	own := r.OwnSeats()
	i := slices.IndexFunc(old.Seats, func(s Held) bool { return s.Rank == rank })
	switch {
	case len(own) <= rank:
		return Step{Action: Reserve}
	case i < 0:
		return Step{Action: AddSeat, Seat: Held{Seat: own[rank]}}
	case old.Seats[i].Name == "":
		return Step{Action: NameSeat, Seat: old.Seats[i]}
	case old.Seats[i].Learner:
		return Step{Action: Promote, Seat: old.Seats[i]}
	}
	return Step{Action: Follow}
}

// NeedsTurn reports whether an action reads a whole database, or leads on to the fence.
func (a Action) NeedsTurn() bool { return a == MakeCopy || a == FillGap || a == Compare }

// Admit picks which of the adoptions that wait get the free turns: by the tenant's priority, and then as they were ordered.
func Admit(waiting []Record, free int) []Record {
	waiting = slices.Clone(waiting)
	slices.SortFunc(waiting, func(a, b Record) int {
		return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(a.Ordered, b.Ordered))
	})
	return waiting[:max(0, min(free, len(waiting)))]
}

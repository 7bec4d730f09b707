package adoption

import "time"

const (
	// Patience is how long a step may be held up. etcd 3.5 takes a new member only 5 s after the last.
	Patience = time.Minute
	// cutOffAfter outlasts an election in the old cluster.
	cutOffAfter = 6 * time.Second
)

// Resort is what an attempt does about a step that has been held up.
type Resort int

// The resorts.
const (
	TryAgain Resort = iota
	// PassOn leaves the adoption to another operator. The old cluster may be waiting for votes that only this one can't deliver.
	PassOn
	Postpone
	Abandon
	// Strand ends an abort without the old cluster. A learner that stays there does it no harm.
	Strand
)

// HeldUp returns the resort for an action that has made no headway for so long.
func HeldUp(r Record, action Action, d time.Duration) Resort {
	switch {
	case r.Voting && action == AwaitOld && d > cutOffAfter:
		return PassOn
	case d <= Patience, action == Inquire: // a copy that may have opened must not be given up
		return TryAgain
	case r.Stage == Following && r.Cutover:
		return Postpone
	case r.Stage == Copying && !r.Made:
		return Abandon
	case r.Stage == Aborting && !r.Voting:
		return Strand
	}
	return TryAgain
}

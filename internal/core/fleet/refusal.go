package fleet

import (
	"errors"
	"fmt"
)

// Reason is a stable code for why something does not count or was refused.
type Reason string

// Reasons why a volume is not evidence, and can't resume as a voter.
const (
	Empty      Reason = "empty"       // no data, or no directory
	Damaged    Reason = "damaged"     // read in full, and wrong
	Foreign    Reason = "foreign"     // another cluster's, volume's, member's or generation's data
	Duplicate  Reason = "duplicate"   // a second copy of one member
	RolledBack Reason = "rolled-back" // below its floor
	Unchecked  Reason = "unchecked"   // an I/O error or a hang: says nothing about the data
	Unsealed   Reason = "unsealed"    // a process could still write to it
	OutOfReach Reason = "out-of-reach"
)

// NoBase is the cause of a block in which the logs prove the history, and neither a database nor the archive can be brought up to it.
const NoBase Reason = "no-base"

// Halted is the cause of a block that is no fault of any volume: the planner failed.
const Halted Reason = "halted"

// Reasons for refusing a command.
const (
	Mismatch  Reason = "mismatch"   // the state is not the one that the command names
	Sealed    Reason = "sealed"     // the volume never runs in that generation again
	NotPlaced Reason = "not-placed" // the orchestrator has not started the member here
	Diverged  Reason = "diverged"   // what it committed is not in the source's history
	NotLeader Reason = "not-leader"
	Behind    Reason = "behind" // the learner has not caught up
	Slow      Reason = "slow"   // it runs, and takes too long
	Busy      Reason = "busy"   // ask again
	NotFound  Reason = "not-found"
	Invalid   Reason = "invalid" // wrong input
	Denied    Reason = "denied"  // the caller's certificate does not allow it
)

// Refusal is a definite no, as opposed to failed I/O. It crosses RPCs unchanged.
type Refusal struct {
	Reason Reason `json:"reason"`
	Detail string `json:"detail"`
}

func (r *Refusal) Error() string { return string(r.Reason) + ": " + r.Detail }

// Refuse builds a refusal.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// ReasonOf returns the reason of the refusal in err, or "" if it has none.
func ReasonOf(err error) Reason {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Reason
	}
	return ""
}

// Damage is the error for stored data that is not what was written.
func Damage(format string, args ...any) error { return Refuse(Damaged, format, args...) }

// IsDamage reports whether an error is such a one, and not a failure to read.
func IsDamage(err error) bool { return ReasonOf(err) == Damaged }

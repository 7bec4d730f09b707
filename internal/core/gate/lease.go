package gate

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// renewBelow is the share of a lease that is left when a member challenges the voters. Agents renew
// long before, so that happens only when the agent or every operator is down.
const renewBelow = 0.4

// Grant takes a lease, which runs from when it was asked for, however late it arrives (rule 11).
func (g *Gate) Grant(asked fleet.Uptime, length time.Duration, now fleet.Uptime) error {
	if length <= 0 || asked > now {
		return fleet.Refuse(fleet.Invalid, "a lease of %s can't end %s from now", length, asked.Add(length).Sub(now))
	}
	g.lease = max(g.lease, asked.Add(length))
	return nil
}

// LeaseLeft is how long the lease still runs. It is not positive if there is none.
func (g *Gate) LeaseLeft(now fleet.Uptime) time.Duration { return g.lease.Sub(now) }

// ChallengeDue reports whether a member whose leases have this length should now ask the voters for one.
func (g *Gate) ChallengeDue(v View, length time.Duration) bool {
	return v.Voter && v.Leader && g.LeaseLeft(v.Now).Seconds() <= renewBelow*length.Seconds()
}

// Answers are those that voters gave to one challenge, each after a synced write to its unsealed
// volume: how long a lease lasts, or zero if the voter does not know that its generation has opened.
type Answers map[fleet.MemberID]time.Duration

// Lease returns the length of the lease that the answers give, or zero. It takes every voter of a
// membership that was applied after the challenge began, since an override seals only one.
func (a Answers) Lease(voters []fleet.MemberID) time.Duration {
	var lengths []time.Duration
	var silent int
	for _, voter := range voters {
		if length, answered := a[voter]; !answered {
			silent++
		} else if length > 0 {
			lengths = append(lengths, length)
		}
	}
	if silent > 0 || len(lengths) == 0 {
		return 0
	}
	return slices.Min(lengths)
}

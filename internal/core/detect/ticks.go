package detect

import "time"

// This file decides how fast a member's Raft keeps time. While all is well it ticks only on the Beat, for which its
// process wakes anyway. Trouble gives it etcd's own pace and never more, so overload can't feed itself.

// Worry is how long a voter goes without its leader, or a leader without its majority, before it asks the others.
// A resting leader is heard once a Beat, and one that is only late must cost no questions.
func Worry(leaderless bool) time.Duration {
	if leaderless {
		return Slow
	}
	return Slow + Beat
}

// Calm is what decides whether a member rests. A follower that is down is no part of it, or a dead zone would wake every leader.
type Calm struct {
	Quiet time.Duration
	// Stirred is how long ago its leader or its membership changed, or it was asked to wake.
	Stirred             time.Duration
	Leaderless, Joiners bool
}

// TickEvery is the time between two of Raft's ticks.
func (c Calm) TickEvery() time.Duration {
	if c.Leaderless || c.Joiners || c.Stirred < Grace || c.Quiet >= Worry(false) {
		return heartbeat
	}
	return Beat
}

// MissedTicks are those that a member which has just stopped resting makes up, so that no time-out of Raft's is later for its rest.
// A longer silence than Worry was a pause of its own, in which it would not have ticked either.
func (c Calm) MissedTicks() int {
	quiet := min(c.Quiet, Worry(false))
	return int(quiet/heartbeat - quiet/Beat)
}

package strain

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A write waits for a slow member only if that leads, or holds the client's connection. Only the member itself can give
// either up without failing a call, so it is the one to decide. It steps aside if its waits have lately been far longer than
// usual, and a majority without it is far quicker, or for a follower the leader is. It asks the other voters for that, and needs no operator.

const (
	// A member that finds the others no quicker asks again after firstPatience, and then after twice as long each time.
	firstPatience, longestPatience = 250 * time.Millisecond, 8 * time.Second
	// It stays aside for firstRest after it was last slow, and for twice as long after each relapse within calmAfter.
	firstRest, longestRest, calmAfter = 5 * time.Second, 80 * time.Second, 5 * time.Minute
	// A member that uses busyMember of a core could be the cause of its own wait for one. If all of the
	// machine's cores are busy, so could one that uses sharingMember.
	busyMember, sharingMember Percent = 25, 10
	// worthAMove is the least wait that a follower's clients are moved for, if a majority is not far quicker.
	worthAMove = 4 * LeastWait
	// Crowd is the number of connections past which their move is itself a load, since each makes a new handshake.
	Crowd = 32
)

// Signs are what a member knows of its own speed.
type Signs struct {
	// Saves are the waits of its log, for its volume and its mirrors. Wakes are how late its timers have been.
	Saves, Wakes *Waits
	// Warning is its agent's, or zero.
	Warning Warning
	// CPU is how much of one core it uses. That may be over 100.
	CPU Percent
	// HasCrowd is set if it has more than a Crowd of connections, or a crowd is still connecting.
	HasCrowd bool
}

// AtWorst is what a member tells a voter that asks. It errs toward slow, as the asker's own figure errs toward quick. It is never zero.
func (s Signs) AtWorst(now fleet.Uptime) time.Duration {
	return max(s.Saves.Worst(now)+max(s.Wakes.Worst(now), s.Warning.Delay), time.Microsecond)
}

// Stance is whether a member stands aside. Its zero value is a member that does not.
type Stance struct {
	usualSave, usualWake Usual
	seen                 fleet.Uptime
	// lag is as last seen.
	lag time.Duration
	// asked is when it last asked the others in this trouble, and askedFor was its lag then.
	asked              fleet.Uptime
	askedFor, patience time.Duration
	// until is the end of its time aside, which is rest after it was last slow.
	until fleet.Uptime
	rest  time.Duration
}

// See takes the latest signs.
func (s *Stance) See(signs Signs, now fleet.Uptime) {
	s.lag = s.lagOf(signs, now)
	s.usualSave = s.usualSave.After(signs.Saves.Typical(now), now.Sub(s.seen))
	s.usualWake, s.seen = s.usualWake.After(signs.Wakes.Typical(now), now.Sub(s.seen)), now
	if s.lag > 0 && s.Aside(now) {
		s.until = now.Add(s.rest)
	}
	if s.lag == 0 && now.Sub(s.asked) > longestPatience {
		s.askedFor, s.patience = 0, 0
	}
}

func (s *Stance) lagOf(signs Signs, now fleet.Uptime) time.Duration {
	// The machine's syncs speak for a member that has made too few of its own, or has never known better ones.
	saves := min(signs.Warning.Sync, signs.Saves.Typical(now))
	if lasting := signs.Saves.Lasting(now); s.usualSave.ExceededBy(lasting) {
		saves = lasting
	}
	// Its agent sees a starved machine sooner, but can't see a process that is starved alone.
	delay := signs.Warning.Delay
	if lasting := signs.Wakes.Lasting(now); s.usualWake.ExceededBy(lasting) {
		delay = max(delay, lasting)
	}
	lag := saves + delay
	if lag < LeastWait || signs.loadWouldFollow(lag, max(signs.Wakes.Worst(now), delay)) {
		return 0
	}
	return lag
}

// loadWouldFollow reports whether the member's own tenant could be the cause of its lag, of which so much is a wait for a core.
// A crowd is moved only on the agent's word that the cause is elsewhere.
func (s Signs) loadWouldFollow(lag, forCore time.Duration) bool {
	switch {
	case s.Warning.Busy:
		return s.HasCrowd || s.CPU >= sharingMember
	case s.Warning.Delay > 0: // the machine has idle cores, and is kept from them
		return false
	case s.HasCrowd && s.Warning.Sync == 0:
		return true
	}
	return s.CPU >= busyMember && !Slower(lag, forCore)
}

// Lag is how long the member holds up each write, if that is far longer than usual. It is zero otherwise, and
// also if its own tenant's load could be the cause.
func (s *Stance) Lag() time.Duration { return s.lag }

// Aside reports whether its clients should be at other members, and another should lead.
func (s *Stance) Aside(now fleet.Uptime) bool { return now < s.until }

// AsideUntil is when that ends, unless the member is seen to be slow again.
func (s *Stance) AsideUntil() fleet.Uptime { return s.until }

// ShouldAsk reports whether it is time to compare the member with the other voters.
func (s *Stance) ShouldAsk(now fleet.Uptime) bool {
	waited := now.Sub(s.asked)
	return s.lag > 0 && (waited >= s.patience || waited >= firstPatience && s.lag >= 2*s.askedFor)
}

// Peer is another voter's answer.
type Peer struct {
	ID fleet.MemberID
	// Lag is its Signs.AtWorst, or zero if it gave none.
	Lag time.Duration
	// Unfit is set if it should not lead. Mirrored is set if it would wait for a mirror as a leader.
	Unfit, Mirrored bool
}

// Heir returns the best voter to lead in place of a member with that lag. It reports false unless a majority is far quicker,
// since every write would otherwise wait for a slow voter wherever it began.
func Heir(lag time.Duration, voters int, answers []Peer) (_ fleet.MemberID, found bool) {
	quick := slices.DeleteFunc(slices.Clone(answers), func(p Peer) bool { return p.Lag == 0 || !Slower(lag, p.Lag) })
	if len(quick) < fleet.Majority(voters) {
		return 0, false
	}
	flaw := map[bool]int{true: 1}
	best := slices.MinFunc(quick, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(flaw[a.Unfit], flaw[b.Unfit]), cmp.Compare(flaw[a.Mirrored], flaw[b.Mirrored]), cmp.Compare(a.Lag, b.Lag))
	})
	return best.ID, !best.Unfit
}

// LeaderIsQuicker reports whether a follower that lags, and whose Signs.AtWorst is worst, should leave its clients to its leader.
// Their writes wait for the leader anyway, so it need not be far quicker, and the other voters need not be quick at all.
func LeaderIsQuicker(worst time.Duration, leader Peer) bool {
	return leader.Lag != 0 && !leader.Unfit && worst >= max(2*leader.Lag, worthAMove)
}

// Asked notes that the member has asked the others, and whether it found an heir.
func (s *Stance) Asked(found bool, now fleet.Uptime) {
	s.asked, s.askedFor, s.patience = now, s.lag, min(max(2*s.patience, firstPatience), longestPatience)
	if !found || s.Aside(now) {
		return
	}
	if now.Sub(s.until) > calmAfter {
		s.rest = 0
	}
	s.rest, s.patience = min(max(2*s.rest, firstRest), longestRest), firstPatience
	s.until = now.Add(s.rest)
}

// Return ends a time aside, as when the voters that were quicker are gone.
func (s *Stance) Return(now fleet.Uptime) { s.until = min(s.until, now) }

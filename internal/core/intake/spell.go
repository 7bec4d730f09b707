package intake

import (
	"slices"
	"time"
)

const (
	// A queue's pace is measured over periods of at least this length.
	period = 250 * time.Millisecond
	// The member is overloaded once fewMisses callers have given up in one period, if that is one for every answersPerMiss answers.
	fewMisses, answersPerMiss = 4, 10
	// Answers come in batches, so even an overloaded member's queue is empty now and then. To learn of the overload again
	// would cost a whole time-out's worth of calls each time, so it is forgotten only after a lull.
	lull = time.Second
	// LongestWait is the longest wait that a call is accepted for, whatever its time-out.
	LongestWait = 30 * time.Second
	// shortestGuess is the least time-out that is assumed of callers who state none.
	shortestGuess = 500 * time.Millisecond
)

// A spell is a time in which calls wait. All that it has learnt is forgotten when the queue is empty, unless the member is overloaded.
type spell struct {
	// troubled is when a call was last abandoned, or refused as late.
	troubled time.Duration
	// since is when the current period began. answers and misses are counted from then.
	since           time.Duration
	answers, misses int
	// gaps has the mean time between answers in each of the last periods, or zero where there has been no such period yet.
	gaps       [3]time.Duration
	overloaded bool
	// left counts the callers that gave up with no stated time-out, and leftAfter sums their waits.
	left      int
	leftAfter time.Duration
}

// resume is called when a call has to wait, and no other does.
func (s *spell) resume(now time.Duration) {
	if !s.overloaded || now-s.troubled > lull {
		*s = spell{}
	}
	s.since, s.answers, s.misses = now, 0, 0
}

func (s *spell) answer(now time.Duration) {
	s.answers++
	if took := now - s.since; took >= period {
		s.overloaded = s.overloaded || s.failing()
		s.gaps = [...]time.Duration{s.gaps[1], s.gaps[2], max(took/time.Duration(s.answers), 1)}
		s.since, s.answers, s.misses = now, 0, 0
	}
}

// refuse counts a call that is refused at once like one that was abandoned, since it would have been. One with very little
// patience does not count, or a client that repeats it quickly would have others refused whose work fits.
func (s *spell) refuse(c *Call, now time.Duration) {
	if s.troubled = now; c.Timeout >= shortestGuess {
		s.countMiss(now)
	}
}

func (s *spell) countMiss(now time.Duration) {
	s.misses++
	s.overloaded = s.overloaded || now-s.since >= period && s.failing()
}

func (s *spell) miss(c *Call, now time.Duration) {
	s.troubled = now
	s.countMiss(now)
	if c.Unstated {
		s.left++
		s.leftAfter += now - c.arrived
	}
}

func (s *spell) failing() bool { return s.misses >= max(fewMisses, s.answers/answersPerMiss) }

// timeout is the one that a call is judged by, or zero. It has none unless the member is overloaded.
func (s *spell) timeout(c *Call) time.Duration {
	switch {
	case !s.overloaded:
		return 0
	case c.Unstated && s.left >= fewMisses:
		return max(s.leftAfter/time.Duration(s.left), shortestGuess)
	}
	return c.Timeout
}

// tooLong reports whether a call with so many ahead of it would wait for longer than its caller does. In an overload the bound is a
// quarter of the time that it can spare, since a longer queue would answer no more calls, and its backlog would outlast the overload.
// It goes by the best of the last periods, so that a stall is not taken for the member's pace.
func (s *spell) tooLong(ahead int, c *Call, typical time.Duration) bool {
	wait, timeout := time.Duration(ahead)*slices.Min(s.gaps[:]), s.timeout(c)
	return wait > LongestWait || c.Timeout > 0 && wait > c.Timeout || timeout > 0 && wait > (timeout-typical)/4
}

// tooLate reports whether a call whose turn has come has waited far longer than tooLong allows, and so may well be abandoned.
// Its caller is better off with a refusal, which says that nothing was written.
func (s *spell) tooLate(c *Call, now time.Duration) bool {
	timeout := s.timeout(c)
	return timeout > 0 && now-c.arrived > timeout*2/5
}

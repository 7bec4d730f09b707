package detect

import "time"

// reprobeEvery spaces the probes of a machine that stays silent, and reprobeApart those of all of them.
// One that comes back says so itself.
const reprobeEvery, reprobeApart = 2 * Timeout, Timeout / 50

// moment is what every machine is held to at one time.
type moment struct {
	Timing
	// began is when the judge did.
	now, began time.Time
	allowance  time.Duration
	// silent counts the machines that are.
	silent int
	// arriving is set while agents are still making their first contact.
	arriving bool
}

// machine is what one judge knows of one machine. The zero value is one that it has never heard.
type machine struct {
	state           State
	cutOff, probing bool
	// heard is when a current report last came, and missed when one was last found to be late.
	heard, probed, missed time.Time
	// vouched is the latest time at which another operator heard it.
	vouched time.Time
	// fell is the last beat of its place before that was taken for down, and judged is when it first was since the machine was heard.
	fell, judged time.Time
	// sparedUntil is kept ahead while its whole place is silent, and the fleet file gives that longer.
	sparedUntil time.Time
	// unanswered is when direct requests began to fail; zero once one is answered.
	unanswered time.Time
	// refused is set if the last one failed over a certificate.
	refused bool
}

// age is how long the machine has gone unheard.
func (m *machine) age(now, began time.Time) time.Duration {
	if m.heard.IsZero() {
		return now.Sub(began)
	}
	return now.Sub(m.heard)
}

// vouchedFor reports whether another operator has lately heard the machine, after this one stopped
// hearing it. All lose a machine that dies within one report of each other, so this never delays a real recovery.
func (m *machine) vouchedFor(at moment) bool {
	return m.vouched.After(m.heard.Add(2*Beat)) && at.now.Sub(m.vouched) < Grace
}

// longestStall is how long a machine that is only starved may go unheard. The full fleet's were stopped for up to 1.1 s,
// and their last report can be a beat older than that.
const longestStall = 2 * Timeout

// mayStall also holds for a Timeout after the machine is heard again, since its members then have yet to find their peers.
func (m *machine) mayStall(now time.Time, longest time.Duration) bool {
	if m.missed.After(m.heard) {
		return !m.heard.IsZero() && now.Sub(m.heard) < longest
	}
	return now.Sub(m.missed) < Timeout
}

func (m *machine) noteUnanswered(asked time.Time) {
	if m.unanswered.IsZero() {
		m.unanswered = asked
	}
}

// judge brings the machine's state up to date, and reports whether to probe it.
func (m *machine) judge(at moment) (probe bool) {
	if at.arriving && m.heard.IsZero() && m.probed.IsZero() {
		return false
	}
	// A probe that ends within the allowance could show nothing, and would add to the load that caused it.
	age, worthAsking := m.age(at.now, at.began), max(at.LateAfter(), at.allowance-at.lastChance())
	silent := m.state == Silent
	quiet, vouched := age > worthAsking || silent && age > at.LateAfter(), m.vouchedFor(at)
	if silent && (!quiet || vouched) {
		silent, m.unanswered = false, time.Time{}
	}
	// The allowance keeps an operator that is only short of CPU from passing its share to others that are too.
	alive := m.heard.After(m.unanswered) || vouched
	m.cutOff = !silent && !m.unanswered.IsZero() && (m.refused || alive && at.now.Sub(m.unanswered) > Grace+at.allowance)
	// A machine that answered its last probe has reports that are merely late, and is not
	// called late again until a probe too is slow.
	if quiet && (silent || !m.heardByProbe() || age > worthAsking+Beat) {
		m.missed = at.now
	}
	// Only the machine can clear itself. The work that a zone's death brings raises the allowance, which
	// would otherwise take back the suspicion that the work was begun on.
	switch {
	case silent:
		m.state = Silent
	case !m.missed.After(m.heard):
		m.state = Heard
	case m.heard.IsZero() || vouched || at.now.Before(m.sparedUntil):
		m.state = Late
	default:
		m.state = Suspect
	}
	rested := at.now.Sub(m.probed) > max(reprobeEvery, time.Duration(at.silent)*reprobeApart)
	// Its answers then stand in for its reports. They must come as often, or this operator's word for it
	// could be too old for another that has just lost it.
	standingIn := m.heardByProbe() && age > max(Beat+at.skipped(), at.allowance-at.lastChance())
	return (quiet || standingIn || !m.unanswered.IsZero()) && !m.probing && (!silent && !m.cutOff || rested)
}

func (m *machine) heardByProbe() bool {
	return !m.heard.IsZero() && m.heard.Sub(m.probed).Abs() <= SweepEvery
}

// safeUntil is a time before which judge would change nothing, unless a request goes unanswered.
func (m *machine) safeUntil(t Timing) (never time.Time) {
	if m.state != Heard || m.probing || !m.unanswered.IsZero() || m.heardByProbe() {
		return never
	}
	return m.heard.Add(t.LateAfter())
}

// Outcome is how a probe ended.
type Outcome int

// The outcomes. Whatever refuses a certificate is alive.
const (
	NoAnswer Outcome = iota
	Answered
	Refused
)

// endProbe takes the end of a probe, and reports whether the machine has just fallen silent.
func (m *machine) endProbe(began time.Time, outcome Outcome, at moment) (fell bool) {
	m.probing, m.probed, m.refused = false, at.now, outcome == Refused
	if outcome == Answered {
		m.unanswered = time.Time{}
		return false
	}
	m.noteUnanswered(began)
	if m.refused {
		m.state = min(m.state, Suspect)
		return false
	}
	selfPaused := at.now.Sub(began) > 2*at.ProbeLimit()
	fell = m.state != Silent && !m.vouchedFor(at) && !at.now.Before(m.sparedUntil) && !selfPaused && m.heard.Before(began) && m.age(at.now, at.began) > at.allowance && at.now.Sub(at.began) > Grace
	if fell {
		m.state = Silent
	}
	return fell
}

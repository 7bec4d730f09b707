// Package liveness decides when a machine counts as dead, for one operator. It is pure: times come in,
// and a request to probe goes out. Safety rests on none of it.
//
// It takes both a missed report and an unanswered direct request to call a machine silent, and another
// operator's word that it has heard the machine since clears it.
package liveness

import "time"

const (
	// Sweep is how often each machine is to be judged.
	Sweep = 25 * time.Millisecond
	// VouchTrusted is how long another operator's word on a machine counts.
	VouchTrusted = 3 * time.Second
	// StartGrace is how long after its own start an operator calls no machine silent.
	StartGrace = 3 * time.Second
	// cutOffAfter is how long a live machine must leave every direct request unanswered before this
	// operator takes the fault for its own.
	cutOffAfter = 3 * time.Second
	// reprobeEvery spaces the direct requests to a machine that stays silent, and reprobeApart those
	// to all of them. One that comes back says so itself.
	reprobeEvery, reprobeApart = 2 * time.Second, 20 * time.Millisecond
)

// Timing is how often machines report, and how soon one may be given up.
type Timing struct {
	// Beat is the time between reports. Where agents leave out every other one, Skipped is a beat too.
	Beat, Skipped time.Duration
	SilentAfter   time.Duration
}

// Overdue is how long after a report the next is missed.
func (t Timing) Overdue() time.Duration { return 2*t.Beat + t.Skipped }

// Patience is how long a direct request to a machine that is not overdue waits for its answer.
func (t Timing) Patience() time.Duration { return max(t.SilentAfter-2*t.Beat, t.Beat) }

// LastChance is what is left of SilentAfter when a report is overdue.
func (t Timing) LastChance() time.Duration { return max(t.Patience()-t.Skipped, t.Beat) }

// ProbeLimit ends a probe before the looks that the same missed report set off, so that they can act on it.
func (t Timing) ProbeLimit() time.Duration { return t.LastChance() - 3*Sweep }

// Moment is what every machine is held to at one time.
type Moment struct {
	Timing
	// Began is when the operator started.
	Now, Began time.Time
	// Allowance is Lateness.Allowance.
	Allowance time.Duration
	// Silent counts the machines that are.
	Silent int
	// Arriving is set while agents are still making their first contact.
	Arriving bool
}

// Machine is what one operator knows of one machine. The zero value is one that it has never heard.
type Machine struct {
	// Heard is when a current report last came.
	Heard time.Time
	// Late is set while its reports are overdue and it has not answered a direct request. It is Suspect
	// if no other operator has heard it either, and Silent once such a request has gone unanswered.
	Late, Suspect, Silent bool
	// CutOff is set if it is alive, and this operator's requests don't get through.
	CutOff bool
	// Probing is set by the caller when it begins a probe.
	Probing bool

	// missed is the last time that its reports were found overdue.
	probed, missed time.Time
	// vouched is the latest time at which another operator heard it.
	vouched time.Time
	// unanswered is when direct requests began to fail; zero once one is answered.
	unanswered time.Time
	// refused is set if the last one failed over a certificate.
	refused bool
}

// Age is how long the machine has gone unheard.
func (m *Machine) Age(now, began time.Time) time.Duration {
	if m.Heard.IsZero() {
		return now.Sub(began)
	}
	return now.Sub(m.Heard)
}

// Vouch takes another operator's word that it heard the machine at that time. Where reports are further
// apart, its word must be that much later to count.
func (m *Machine) Vouch(at time.Time, t Timing) {
	at = at.Add(-t.Skipped)
	if at.After(m.vouched) {
		m.vouched = at
	}
}

// vouchedFor reports whether another operator has lately heard the machine, after this one stopped
// hearing it. All lose a machine that dies within one report of each other, so this never delays a real recovery.
func (m *Machine) vouchedFor(at Moment) bool {
	return m.vouched.After(m.Heard.Add(2*at.Beat)) && at.Now.Sub(m.vouched) < VouchTrusted
}

// Unanswered notes a request that failed. The machine is probed until it answers, even if its reports arrive.
func (m *Machine) Unanswered(asked time.Time) {
	if m.unanswered.IsZero() {
		m.unanswered = asked
	}
}

// Judge brings the machine's state up to date, and reports whether to probe it.
func (m *Machine) Judge(at Moment) (probe bool) {
	if at.Arriving && m.Heard.IsZero() && m.probed.IsZero() {
		return false
	}
	// A probe that ends within the allowance could show nothing, and would add to the load that caused it.
	age, worthAsking := m.Age(at.Now, at.Began), max(at.Overdue(), at.Allowance-at.LastChance())
	quiet, vouched := age > worthAsking || m.Silent && age > at.Overdue(), m.vouchedFor(at)
	if m.Silent && (!quiet || vouched) {
		m.Silent, m.unanswered = false, time.Time{}
	}
	// The allowance keeps an operator that is only short of CPU from passing its share to others that are too.
	alive := m.Heard.After(m.unanswered) || vouched
	m.CutOff = !m.Silent && !m.unanswered.IsZero() && (m.refused || alive && at.Now.Sub(m.unanswered) > cutOffAfter+at.Allowance)
	// A machine that answered its last probe has reports that are merely late, and is not
	// called late again until a probe too is slow.
	late := quiet && (m.Silent || !m.heardByProbe() || age > worthAsking+at.Beat)
	if late {
		m.missed = at.Now
	}
	// Only the machine can clear itself. The work that a zone's death brings raises the allowance, which
	// would otherwise take back the suspicion that the work was begun on.
	m.Late = late || m.missed.After(m.Heard)
	m.Suspect = m.Late && !m.Heard.IsZero() && !vouched
	rested := at.Now.Sub(m.probed) > max(reprobeEvery, time.Duration(at.Silent)*reprobeApart)
	// Its answers then stand in for its reports. They must come as often, or this operator's word for it
	// could be too old for another that has just lost it.
	standingIn := m.heardByProbe() && age > max(at.Beat+at.Skipped, at.Allowance-at.LastChance())
	return (quiet || standingIn || !m.unanswered.IsZero()) && !m.Probing && (!m.Silent && !m.CutOff || rested)
}

func (m *Machine) heardByProbe() bool {
	return !m.Heard.IsZero() && m.Heard.Sub(m.probed).Abs() <= Sweep
}

// SafeUntil is a time before which Judge would change nothing, unless a request goes unanswered.
func (m *Machine) SafeUntil(t Timing) (never time.Time) {
	if m.Late || m.Silent || m.Probing || !m.unanswered.IsZero() || m.heardByProbe() {
		return never
	}
	return m.Heard.Add(t.Overdue())
}

// Outcome is how a probe ended.
type Outcome int

// The outcomes. Whatever refuses a certificate is alive.
const (
	NoAnswer Outcome = iota
	Answered
	Refused
)

// Probed takes the end of a probe, and reports whether the machine has just fallen silent.
func (m *Machine) Probed(began time.Time, outcome Outcome, at Moment) (fell bool) {
	m.Probing, m.probed, m.refused = false, at.Now, outcome == Refused
	if outcome == Answered {
		m.unanswered = time.Time{}
		return false
	}
	m.Unanswered(began)
	if m.refused {
		m.Silent = false
		return false
	}
	selfPaused := at.Now.Sub(began) > 2*at.ProbeLimit()
	fell = !m.Silent && !m.vouchedFor(at) && !selfPaused && m.Heard.Before(began) && m.Age(at.Now, at.Began) > at.Allowance && at.Now.Sub(at.Began) > StartGrace
	m.Silent = m.Silent || fell
	return fell
}

package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var timing = Timing{Beat: 250 * time.Millisecond, SilentAfter: 1200 * time.Millisecond}

// watched is a machine that has just reported, to an operator that has long run.
type watched struct {
	Machine
	at         Moment
	lateness   Lateness
	probeBegan time.Time
}

func watch() *watched {
	now := time.Unix(1e9, 0)
	return &watched{Machine: Machine{Heard: now}, at: Moment{Timing: timing, Now: now, Began: now.Add(-time.Hour)}}
}

// pass lets time go by, in which each probe ends as given, at its limit.
func (w *watched) pass(d time.Duration, outcome Outcome) {
	for end := w.at.Now.Add(d); w.at.Now.Before(end); {
		w.at.Now = w.at.Now.Add(Sweep)
		if w.at.Allowance = w.lateness.Allowance(w.at.Now); w.Probing && w.at.Now.Sub(w.probeBegan) >= timing.ProbeLimit() {
			w.Probed(w.probeBegan, outcome, w.at)
		}
		if w.Judge(w.at) {
			w.Probing, w.probeBegan = true, w.at.Now
		}
	}
}

func TestADeadMachineIsSuspectAndThenSilent(t *testing.T) {
	w := watch()
	w.pass(timing.Overdue(), NoAnswer)
	require.False(t, w.Suspect)
	w.pass(Sweep, NoAnswer)
	require.Equal(t, []bool{true, false}, []bool{w.Suspect, w.Silent})
	w.pass(timing.LastChance(), NoAnswer)
	require.True(t, w.Silent)

	w.Heard = w.at.Now
	w.pass(Sweep, NoAnswer)
	require.False(t, w.Silent || w.Suspect, "one report brings it back")
}

func TestAMachineThatShowsAnySignOfLifeIsNeverSilent(t *testing.T) {
	for _, outcome := range []Outcome{Answered, Refused} {
		w := watch()
		w.pass(time.Minute, outcome)
		require.Equal(t, []bool{false, outcome == Refused}, []bool{w.Silent, w.CutOff})
	}
	w := watch()
	for range 100 {
		w.Vouch(w.at.Now, timing)
		w.pass(100*time.Millisecond, NoAnswer)
		require.False(t, w.Silent)
	}
	require.Equal(t, []bool{true, false}, []bool{w.CutOff, w.Suspect})
	w.pass(VouchTrusted+reprobeEvery, NoAnswer)
	require.True(t, w.Silent, "it has died since")
}

func TestAnOperatorThatHearsOnlyAnswersCanStillVouch(t *testing.T) {
	for cut := 2 * time.Second; cut < 8*time.Second; cut += Sweep {
		// One gets no reports. The other is cut off at every moment in turn, and has its word every 250 ms.
		asker, other := watch(), watch()
		for at := time.Duration(0); at < cut+5*time.Second; at += Sweep {
			if asker.at.Now = asker.at.Now.Add(Sweep); !asker.at.Now.Before(asker.SafeUntil(timing)) && asker.Judge(asker.at) {
				asker.Heard = asker.at.Now
				asker.Probed(asker.at.Now, Answered, asker.at)
			}
			if at < cut {
				other.Heard = other.at.Now
			}
			if at%(10*Sweep) == 0 {
				other.Vouch(asker.Heard, timing)
			}
			other.pass(Sweep, NoAnswer)
			require.False(t, other.Silent, "cut at %v", cut)
		}
	}
}

func TestADyingMachinesLastReportMayReachOnlyAnotherOperator(t *testing.T) {
	w := watch()
	w.Vouch(w.at.Now.Add(timing.Beat), timing)
	w.pass(timing.SilentAfter, NoAnswer)
	require.True(t, w.Silent)
}

func TestAnOperatorThatHearsEverythingLateWaitsLonger(t *testing.T) {
	w := watch()
	w.lateness = w.lateness.With(2*time.Second, w.at.Now).With(time.Second, w.at.Now)
	w.pass(3900*time.Millisecond, NoAnswer)
	require.False(t, w.Silent)
	w.pass(timing.SilentAfter, NoAnswer)
	require.True(t, w.Silent)
}

func TestLatenessThatComesAfterAMissedReportDelaysSilenceAndNotSuspicion(t *testing.T) {
	w := watch()
	w.pass(timing.Overdue()+Sweep, NoAnswer)
	w.lateness = w.lateness.With(2*time.Second, w.at.Now)
	w.pass(3*time.Second, NoAnswer)
	require.Equal(t, []bool{true, false}, []bool{w.Suspect, w.Silent})
	w.Heard = w.at.Now
	w.pass(1500*time.Millisecond, NoAnswer)
	require.False(t, w.Suspect, "once it is heard, the allowance counts again")
}

package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

var justM = []fleet.MachineID{"m"}

// watched is a machine that has just reported, to a judge that has long run.
type watched struct {
	*Judge
	now, probeBegan time.Time
}

func watch() *watched {
	now := time.Unix(1e9, 0)
	w := &watched{Judge: NewJudge(Default, now.Add(-time.Hour)), now: now}
	w.Heard("m", now)
	return w
}

func (w *watched) standing() Standing { return w.Of("m", w.now) }
func (w *watched) state() State       { return w.standing().State }
func (w *watched) vouch(at time.Time) { w.TakeWord(at, map[fleet.MachineID]time.Duration{"m": 0}) }

// pass lets time go by, in which each probe ends as given, at its limit.
func (w *watched) pass(d time.Duration, outcome Outcome) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(SweepEvery)
		if !w.probeBegan.IsZero() && w.now.Sub(w.probeBegan) >= Default.ProbeLimit() {
			w.Probed("m", w.probeBegan, w.now, outcome)
			w.probeBegan = time.Time{}
		}
		swept := w.Sweep(w.now, justM, 1)
		if len(swept.Probe) > 0 {
			w.probeBegan = w.now
		}
	}
}

func TestADeadMachineIsSuspectAndThenSilent(t *testing.T) {
	w := watch()
	w.pass(Default.LateAfter(), NoAnswer)
	require.Equal(t, Heard, w.state())
	w.pass(SweepEvery, NoAnswer)
	require.Equal(t, Suspect, w.state())
	w.pass(Default.lastChance(), NoAnswer)
	require.Equal(t, Silent, w.state())

	w.Heard("m", w.now)
	w.pass(SweepEvery, NoAnswer)
	require.Equal(t, Heard, w.state(), "one report brings it back")
}

func TestAMachineThatShowsAnySignOfLifeIsNeverSilent(t *testing.T) {
	for _, outcome := range []Outcome{Answered, Refused} {
		w := watch()
		w.pass(time.Minute, outcome)
		require.Equal(t, []bool{false, outcome == Refused}, []bool{w.state() == Silent, w.standing().CutOff})
	}
	w := watch()
	for range 100 {
		w.vouch(w.now)
		w.pass(100*time.Millisecond, NoAnswer)
		require.NotEqual(t, Silent, w.state())
	}
	require.Equal(t, []bool{true, false}, []bool{w.standing().CutOff, w.state() >= Suspect})
	w.pass(Grace+reprobeEvery, NoAnswer)
	require.Equal(t, Silent, w.state(), "it has died since")
}

func TestAnOperatorThatHearsOnlyAnswersCanStillVouch(t *testing.T) {
	for cut := 2 * time.Second; cut < 8*time.Second; cut += SweepEvery {
		// One gets no reports. The other is cut off at every moment in turn, and has its word every 250 ms.
		asker, other := watch(), watch()
		for at := time.Duration(0); at < cut+5*time.Second; at += SweepEvery {
			asker.now = asker.now.Add(SweepEvery)
			for range asker.Sweep(asker.now, justM, 1).Probe {
				asker.Probed("m", asker.now, asker.now, Answered)
			}
			if at < cut {
				other.Heard("m", other.now)
			}
			if at%(10*SweepEvery) == 0 {
				other.TakeWord(asker.now, asker.Vouch(justM, asker.now))
			}
			other.pass(SweepEvery, NoAnswer)
			require.NotEqual(t, Silent, other.state(), "cut at %v", cut)
		}
	}
}

func TestADyingMachinesLastReportMayReachOnlyAnotherOperator(t *testing.T) {
	w := watch()
	w.vouch(w.now.Add(Beat))
	w.pass(Default.SilentAfter, NoAnswer)
	require.Equal(t, Silent, w.state())
}

func TestAnOperatorThatHearsEverythingLateWaitsLonger(t *testing.T) {
	w := watch()
	w.noteGap(2*time.Second, w.now)
	w.noteGap(time.Second, w.now)
	w.pass(3900*time.Millisecond, NoAnswer)
	require.NotEqual(t, Silent, w.state())
	w.pass(Default.SilentAfter, NoAnswer)
	require.Equal(t, Silent, w.state())
}

func TestLatenessThatComesAfterAMissedReportDelaysSilenceAndNotSuspicion(t *testing.T) {
	w := watch()
	w.pass(Default.LateAfter()+SweepEvery, NoAnswer)
	w.noteGap(2*time.Second, w.now)
	w.pass(3*time.Second, NoAnswer)
	require.Equal(t, Suspect, w.state())
	w.Heard("m", w.now)
	w.pass(1500*time.Millisecond, NoAnswer)
	require.Equal(t, Heard, w.state(), "once it is heard, the allowance counts again")
}

func TestPeersAreAskedAboutLateMachinesAtOnceAndSilentOnesInTurn(t *testing.T) {
	w, silent := watch(), []fleet.MachineID{"a", "b", "c"}
	w.missed.Store(&missed{late: []fleet.MachineID{"late"}, silent: silent})
	var asked []fleet.MachineID
	for beat := range silentTurns {
		ids := w.Missed(beat + 7)
		require.EqualValues(t, "late", ids[0])
		asked = append(asked, ids[1:]...)
	}
	require.ElementsMatch(t, silent, asked)
}

func TestASilentMachineMayOnlyStallForTwoSecondsAndAMomentAfterItsReturn(t *testing.T) {
	w := watch()
	require.False(t, w.standing().MayStall)
	w.pass(longestStall-SweepEvery, NoAnswer)
	require.Equal(t, Silent, w.state())
	require.True(t, w.standing().MayStall)
	w.pass(SweepEvery, NoAnswer)
	require.False(t, w.standing().MayStall)

	for range Timeout / Beat {
		w.Heard("m", w.now.Add(time.Millisecond))
		require.True(t, w.standing().MayStall)
		w.pass(Beat, Answered)
	}
	require.False(t, w.standing().MayStall)
}

package detect

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const lostAfter = fleet.DefaultSuspectAfter + lossAfter

// lose lets time go by, until the first verdict on single machines. It returns that, and how long it took.
func (f *beating) lose(limit time.Duration) (lost []string, took time.Duration) {
	for ; took < limit && lost == nil; took += time.Millisecond {
		f.pass(time.Millisecond)
		for i, j := range f.judges {
			if !f.stopped(operatorNames[i]) {
				lost = append(lost, j.AgreeOnMachines(f.now, len(f.judges)).Paths()...)
			}
		}
	}
	slices.Sort(lost)
	return slices.Compact(lost), took
}

// losesInStall reports whether a stall of some machines brings a verdict on any.
func (f *beating) losesInStall(d time.Duration, prefixes ...string) bool {
	f.stopped = named(prefixes...)
	during, took := f.lose(d)
	f.pass(d - took)
	f.stopped = named()
	after, _ := f.lose(Beat + 7*time.Millisecond)
	return len(during)+len(after) > 0
}

func TestAMachineThatFallsSilentIsLostAndSuspectButKeepsItsVolumes(t *testing.T) {
	f := newBeating(3, 1, 3)
	f.stopped = named("z0r0m1")
	lost, took := f.lose(Timeout)
	require.Equal(t, []string{"machine/z0r0m1"}, lost)
	assert.InDelta(t, lostAfter, took, float64(BeatEvery))
	f.lose(2 * SweepEvery)
	assert.Equal(t, Suspect, f.judges[1].Of("z0r0m1", f.now).State)
	assert.Empty(t, f.judges[1].Down())

	f.stopped = named()
	f.lose(Beat + SweepEvery)
	assert.Empty(t, f.judges[1].Lost())
	assert.Equal(t, Heard, f.judges[1].Of("z0r0m1", f.now).State)
}

func TestAVerdictNamesAllTheMachinesThatFellTogether(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.stopped = named("z0op", "z0r0m0", "z0r0m1", "z0r1m0", "z0r1m1")
	_, took := f.lose(Timeout)
	for end := f.now.Add(BeatEvery); f.now.Before(end); {
		f.lose(time.Millisecond)
	}
	assert.Less(t, took, lostAfter+ListenEvery)
	lost := f.judges[1].Lost()
	require.Len(t, lost, 4)
	gone := Absence{Zone: "z0", Unheard: lostAfter}
	assert.True(t, lost.Took(gone, 4), "their operator fell with them")
	assert.False(t, lost.Took(gone, 1), "one machine says nothing of it")
	assert.False(t, lost.Took(Absence{Zone: "z1", Unheard: lostAfter}, 4))
	assert.False(t, lost.Took(Absence{Zone: "z0", Unheard: lostAfter, Agrees: true}, 4))
	assert.False(t, lost.Took(Absence{Zone: "z0", Unheard: lostAfter, SinceVerdict: lostAfter}, 4), "it is only busy since")
}

func TestAMachineThatDoesNotBeatIsLostOnlyIfAMemberDoubtsIt(t *testing.T) {
	const quiet = "z0r0m5"
	f := newBeating(3, 1, 6)
	require.False(t, f.losesInStall(2*Beat, quiet))
	doubt := func() {
		for _, j := range f.judges {
			require.True(t, j.Doubt(quiet, f.now))
			require.False(t, j.Doubt(quiet, f.now), "it is asked once")
			require.False(t, j.Doubt("z0r0m0", f.now), "one that beats is not asked")
		}
	}
	f.pass(Timeout)
	doubt()
	for _, j := range f.judges {
		j.Answers(quiet, f.now)
	}
	lost, _ := f.lose(Timeout)
	require.Empty(t, lost)

	f.pass(time.Minute / 2)
	f.stopped = named(quiet)
	doubt()
	lost, took := f.lose(Timeout)
	require.Equal(t, []string{"machine/" + quiet}, lost)
	assert.InDelta(t, lostAfter-Unusual-AnswerWait, took, float64(2*ListenEvery))
}

func TestNoMachineIsAskedOrLostWhenItsWholeRackFalls(t *testing.T) {
	f := newBeating(3, 2, 6)
	f.stopped = named("z0")
	f.pass(2 * Unusual)
	assert.False(t, f.judges[1].Doubt("z0r0m5", f.now))
	lost, _ := f.lose(Grace)
	assert.Empty(t, lost)
}

func TestNoMachineIsLostForOneOperatorsTroubleOrEverybodys(t *testing.T) {
	f := newBeating(3, 1, 3)
	f.cut = func(operator int, machine string) bool { return operator == 0 && machine == "z1r0m0" }
	lost, _ := f.lose(Timeout)
	assert.Empty(t, lost)

	f = newBeating(3, 1, 3)
	assert.False(t, f.losesInStall(2*Beat, "z0op", "z1op", "z2op"))
	assert.False(t, f.losesInStall(2*Beat, "z0r", "z1r", "z2r0m0"))
}

func TestAMachineThatKeepsStallingIsLostOnce(t *testing.T) {
	f, verdicts := newBeating(3, 1, 3), 0
	for range 20 {
		verdicts += count(f.losesInStall(Slow, "z0r0m1"))
	}
	assert.Equal(t, 1, verdicts)
}

// measuredSilences are those of 168 healthy VMs in 170 s of a full fleet's traffic and repair, as their neighbours' pings
// showed them (journal/decisions/acting-sooner.md). Only the counts above each length are known, so those between are spaced evenly in ratio.
func measuredSilences() (all []time.Duration, machineHours float64) {
	over := []struct{ ms, count float64 }{{100, 119}, {150, 35}, {250, 9}, {500, 1}, {514, 0}}
	for i, from := range over[:len(over)-1] {
		to := over[i+1]
		for n := from.count - to.count; n > 0; n-- {
			all = append(all, time.Duration(from.ms*math.Pow(to.ms/from.ms, (n-0.5)/(from.count-to.count)))*time.Millisecond)
		}
	}
	return all, 168 * 170.0 / 3600
}

// The budget is four needless verdicts in a machine's hour. Most of the measured silences were on six VMs whose neighbours took
// their CPU. It must also hold if each is on a different one, where no habit helps.
func TestTheMeasuredSilencesStayWithinTheBudget(t *testing.T) {
	silences, hours := measuredSilences()
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(silences), func(i, j int) { silences[i], silences[j] = silences[j], silences[i] })
	for name, apart := range map[string]time.Duration{"each on its own machine": time.Hour, "on six machines": 170 * time.Second * 6 / 119} {
		f, verdicts := newBeating(3, 1, 3), 0
		for _, silence := range silences {
			verdicts += count(f.losesInStall(silence, "z0r0m1"))
			for _, j := range f.judges { // it stands for the time until the next, which would be slow to pass
				for id, h := range j.losses.habits {
					j.losses.habits[id] = Habit{h.longest, h.at.Add(-apart)}
				}
			}
		}
		t.Logf("%s: %d needless verdicts, or %.1f in a machine's hour", name, verdicts, float64(verdicts)/hours)
		assert.Positive(t, verdicts)
		assert.LessOrEqual(t, float64(verdicts)/hours, 4.0, name)
	}
}

func TestAMachineWhoseReportsArriveIsNotLostAgainAndAgainForItsBeats(t *testing.T) {
	f := newBeating(3, 1, 3)
	f.beatless = "z0r0m1"
	for range Timeout / time.Millisecond {
		f.lose(time.Millisecond)
	}
	lost, _ := f.lose(Grace)
	require.Empty(t, lost)
}

package detect

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
)

// beating is a fleet that beats to three judges, of which the first is in z0. It moves a millisecond at a time.
type beating struct {
	now          time.Time
	sites        []fleet.Site
	judges       [3]*Judge
	suspectAfter time.Duration
	// stopped says whether a machine or an operator is, and cut whether an operator misses a machine that runs.
	stopped func(name string) bool
	cut     func(operator int, machine string) bool
	// unread is set while the judges take no report.
	unread bool
	// beatless is a machine whose beats are lost, though its reports arrive.
	beatless fleet.MachineID
	// owed has the machines whose beat fell due while they were stopped, and owes those whose report did.
	owed, owes map[fleet.MachineID]bool
}

var operatorNames = [3]string{"z0op", "z1op", "z2op"}

func named(prefixes ...string) func(string) bool {
	return func(name string) bool {
		return slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
	}
}

func newBeating(zones, racks, machines int) *beating {
	f := &beating{now: time.Unix(1e9, 0), suspectAfter: fleet.DefaultSuspectAfter, stopped: named(), owed: map[fleet.MachineID]bool{}, owes: map[fleet.MachineID]bool{}}
	f.cut = func(int, string) bool { return false }
	for i := range zones * racks * machines {
		rack := fmt.Sprint(zone(i/machines/racks), "r", i/machines%racks)
		f.sites = append(f.sites, fleet.Site{Zone: zone(i / machines / racks), Rack: fleet.Rack(rack), Machine: fleet.MachineID(fmt.Sprint(rack, "m", i%machines))})
	}
	for i := range f.judges {
		f.judges[i] = NewJudge(Default, f.now.Add(-time.Hour))
	}
	f.pass(Timeout)
	return f
}

func (f *beating) due(every, offset time.Duration) bool {
	return (time.Duration(f.now.UnixNano())+offset)%every == 0
}

func (f *beating) speak() {
	var beats []fleet.MachineID
	for _, b := range f.judges[1].Beaters() {
		due := f.owed[b.Machine] || f.due(BeatEvery, time.Duration(b.Turn)*BeatEvery/Turns)
		f.owed[b.Machine] = due && f.stopped(string(b.Machine))
		if due {
			beats = append(beats, b.Machine)
		}
	}
	for n, site := range f.sites {
		beats, reports := slices.Contains(beats, site.Machine), f.due(Beat, time.Duration(n)*Beat/5)
		reports = reports || f.owes[site.Machine]
		f.owes[site.Machine] = reports && f.stopped(string(site.Machine))
		for i, j := range f.judges {
			if !beats && !reports || f.stopped(string(site.Machine)) || f.stopped(operatorNames[i]) || f.cut(i, string(site.Machine)) {
				continue
			}
			if beats && site.Machine != f.beatless {
				j.Beat(site.Machine, f.now)
			}
			if reports && !f.unread {
				j.Heard(site.Machine, f.now)
			}
		}
	}
}

func (f *beating) judge(i int) Down {
	j, self := f.judges[i], fleet.OperatorID(operatorNames[i])
	if f.due(Beat, 0) {
		j.Weigh(f.now, self, zone(i), f.sites)
	}
	if f.due(ListenEvery, 0) {
		silent := j.Listen(f.now, f.suspectAfter)
		for _, other := range f.judges {
			if other != j {
				other.TakeFinding(self, silent, f.now)
			}
		}
	}
	fallen := j.Agree(f.now, len(f.judges))
	if len(fallen) > 0 || f.due(SweepEvery, 0) {
		var ids []fleet.MachineID
		for _, site := range f.sites {
			ids = append(ids, site.Machine)
		}
		j.Sweep(f.now, ids, 0)
	}
	return fallen
}

// pass lets time go by, until the first verdict. It returns that, and how long it took.
func (f *beating) pass(limit time.Duration) (fallen []string, took time.Duration) {
	for ; took < limit && fallen == nil; took += time.Millisecond {
		f.now = f.now.Add(time.Millisecond)
		f.speak()
		for i := range f.judges {
			if !f.stopped(operatorNames[i]) {
				fallen = append(fallen, f.judge(i).Paths()...)
			}
		}
	}
	slices.Sort(fallen)
	return slices.Compact(fallen), took
}

// stall stops something for a while, and returns the first verdict until well after that.
func (f *beating) stall(d time.Duration, prefixes ...string) []string {
	f.stopped = named(prefixes...)
	during, _ := f.pass(d)
	f.stopped = named()
	after, _ := f.pass(Beat + 7*time.Millisecond) // so that the next begins at another point between beats
	return append(during, after...)
}

func (f *beating) requireFastVerdict(t *testing.T, on string, dead ...string) {
	t.Helper()
	f.stopped = named(dead...)
	fallen, took := f.pass(Timeout)
	require.Contains(t, fallen, on)
	require.InDelta(t, fleet.DefaultSuspectAfter, took, float64(BeatEvery))
}

func TestAPlaceThatFallsSilentIsDownAtOnce(t *testing.T) {
	for _, c := range []struct {
		name                   string
		zones, racks, machines int
		dead, on               string
	}{
		{"a zone", 3, 4, 4, "z0", "zone/z0"},
		{"one zone of two", 2, 2, 4, "z0", "zone/z0"},
		{"a zone of two machines", 3, 1, 2, "z0", "zone/z0"},
		{"a zone whose machines are each a rack", 3, 9, 1, "z0", "rack/z0/z0r8"},
		{"a rack of three", 3, 2, 3, "z1r1", "rack/z1/z1r1"},
		{"a rack of the only zone", 1, 3, 5, "z0r2", "rack/z0/z0r2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newBeating(c.zones, c.racks, c.machines)
			f.requireFastVerdict(t, c.on, c.dead)
			for _, site := range f.sites {
				require.Equal(t, f.stopped(string(site.Machine)), f.judges[2].Of(site.Machine, f.now).State == Suspect, site.Machine)
			}
			f.pass(time.Millisecond)
			f.stopped = named()
			f.pass(2 * Beat)
			require.Empty(t, f.judges[2].Down())
		})
	}
}

func TestAnOutageIsDatedFromThePlacesLastBeat(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.pass(Beat - time.Millisecond) // since the machine's last report
	died := f.now
	f.requireFastVerdict(t, "zone/z0", "z0")
	c := fleet.Cluster{State: fleet.State{Members: []fleet.Member{{Role: fleet.Voter, Machine: "z0r0m0"}}}}
	span := Outage(c, f.now, func(id fleet.MachineID, _ fleet.VolumeID) Sighting {
		return Sighting{Standing: f.judges[2].Of(id, f.now), VolumeHint: message.VolumeHint{Serving: true}}
	})
	require.WithinDuration(t, died, span.From, ListenEvery)
}

func TestMembersAreWarnedOnceAndInTimeToAskTheirPeers(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.stopped = named("z0")
	var warned []time.Time
	for fallen := []string(nil); fallen == nil; {
		fallen, _ = f.pass(time.Millisecond)
		if f.due(ListenEvery, 0) && f.judges[2].Falling()[zone(0).Place()] {
			warned = append(warned, f.now)
		}
	}
	require.Len(t, warned, 1)
	require.GreaterOrEqual(t, f.now.Sub(warned[0]), AnswerWait)
}

func TestSomeMachinesOfAPlaceKeepTheSlowPath(t *testing.T) {
	require.Empty(t, newBeating(3, 2, 3).stall(Timeout, "z0r0m0", "z0r0m1", "z0r1m0", "z0r1m1"))
	require.Empty(t, newBeating(3, 3, 2).stall(Timeout, "z0r0"), "a rack of two")
	require.Empty(t, newBeating(3, 1, 1).stall(Timeout, "z0"), "a zone of one")
	require.Empty(t, newBeating(3, 2, 8).stall(Timeout, "z0r0m0", "z0r0m1", "z0r0m2"), "the others report")
}

func TestStallsBringNoVerdictAndDoNotSlowTheNextDeath(t *testing.T) {
	f := newBeating(3, 2, 3)
	for range 20 {
		require.Empty(t, f.stall(100*time.Millisecond, "z0"))
		require.Empty(t, f.stall(100*time.Millisecond, "z1r0"))
		require.Empty(t, f.stall(700*time.Millisecond, "z0r0m0"))
		require.Empty(t, f.stall(700*time.Millisecond, operatorNames[:]...))
		require.Empty(t, f.stall(700*time.Millisecond, "z0r", "z1r", "z2r"))
		require.Empty(t, f.stall(700*time.Millisecond, "z"))
	}
	require.NotEmpty(t, f.stall(300*time.Millisecond, "z0"))
	f.pass(Beat)
	f.requireFastVerdict(t, "zone/z0", "z0")
}

func TestOneOperatorAloneTakesNoPlaceForDown(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.cut = func(operator int, machine string) bool { return operator == 1 && named("z0")(machine) }
	require.Empty(t, f.stall(Timeout))
	require.NotEmpty(t, f.judges[1].Listen(f.now, f.suspectAfter))
}

func TestConnectionsThatComeBackOneByOneAfterABreakBringNoVerdict(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.cut = func(int, string) bool { return true }
	require.Empty(t, f.stall(Beat))
	f.cut = func(_ int, machine string) bool { return named("z0")(machine) }
	require.Empty(t, f.stall(Beat))
}

// Each agent runs for some 50 ms at a time, and then waits its turn, for up to half a second. At worst the operators are spared.
func TestAStarvedHostBringsNoVerdict(t *testing.T) {
	slow.Test(t)
	for _, meanWait := range []float64{10, 30, 60, 120} {
		for _, zone := range []struct{ racks, machines int }{{1, 2}, {1, 3}, {2, 1}, {3, 1}, {zoneBeaters, 1}} {
			t.Run(fmt.Sprintf("waits of %v ms in %+v", meanWait, zone), func(t *testing.T) {
				t.Parallel()
				f, random := newBeating(3, zone.racks, zone.machines), rand.New(rand.NewPCG(1, 0))
				runs, waits := map[string]time.Time{}, map[string]time.Time{}
				f.stopped = func(name string) bool {
					if f.now.After(waits[name]) {
						runs[name] = f.now.Add(time.Duration(min(random.ExpFloat64()*meanWait, 500) * 1e6))
						waits[name] = runs[name].Add(time.Duration(random.ExpFloat64() * 50e6))
					}
					return f.now.Before(runs[name]) && !slices.Contains(operatorNames[:], name)
				}
				verdicts := 0
				for end := f.now.Add(2 * time.Minute); f.now.Before(end); {
					fallen, _ := f.pass(end.Sub(f.now))
					verdicts += count(fallen != nil)
					f.pass(time.Millisecond) // in which the other judges agree
				}
				assert.Zero(t, verdicts)
			})
		}
	}
}

func TestALongSuspectAfterHoldsTheSlowPathBackToo(t *testing.T) {
	f := newBeating(3, 2, 3)
	f.suspectAfter, f.stopped = 3*time.Second, named("z0", "z1r0m0")
	fallen, _ := f.pass(f.suspectAfter - Beat)
	require.Empty(t, fallen)
	j := f.judges[2]
	require.False(t, j.Probed("z0r0m0", f.now, f.now, NoAnswer))
	require.Equal(t, Late, j.Of("z0r0m0", f.now).State)
	require.True(t, j.Probed("z1r0m0", f.now, f.now, NoAnswer), "one machine keeps its own time")
	fallen, _ = f.pass(2 * Beat)
	require.Contains(t, fallen, "zone/z0")
}

func TestTheBeatsGrowOnlyWithTheRacks(t *testing.T) {
	require.Len(t, newBeating(3, 2, 9).judges[0].Beaters(), 3*2*Turns)
	require.Len(t, newBeating(3, 9, 1).judges[0].Beaters(), 3*zoneBeaters)
}

func TestTheBeatsOfALargeFleetAreBounded(t *testing.T) {
	f := newBeating(3, beatingRacks+6, 5)
	require.Len(t, f.judges[0].Beaters(), 3*beatingRacks*Turns)
	const quiet = "z1r9m"
	require.False(t, slices.ContainsFunc(f.judges[0].Beaters(), func(b Beater) bool { return named(quiet)(string(b.Machine)) }))
	for range 8 {
		require.Empty(t, f.stall(100*time.Millisecond, quiet))
	}
	require.Empty(t, f.stall(Timeout, quiet+"0", quiet+"1", quiet+"2", quiet+"3"), "one machine still reports")
	f.unread = true
	require.Empty(t, f.stall(2*Beat), "the operators are behind with all reports")
	f.unread = false
	require.Empty(t, f.stall(remembered+Beat))

	f.stopped = named(quiet)
	fallen, took := f.pass(Timeout)
	require.Equal(t, []string{"rack/z1/z1r9"}, fallen, "a rack with no beats is missed by its reports")
	require.LessOrEqual(t, took, fleet.DefaultSuspectAfter+Beat)
	f.pass(time.Millisecond)
	f.requireFastVerdict(t, "rack/z0/z0r9", quiet, "z0")
}

func TestOnlyAnOperatorThatFellWithAPlaceIsDown(t *testing.T) {
	rack, whole := Down{fleet.Site{Zone: "z0", Rack: "r0"}.RackPlace(): true}, Down{zone(0).Place(): true}
	assert.True(t, rack.Took(Absence{Zone: "z0", Unheard: Beat}), "its zone's last rack is not waited for")
	assert.True(t, rack.Took(Absence{Unheard: Beat}))
	assert.True(t, whole.Took(Absence{Zone: "z0", Unheard: Beat, SinceVerdict: Beat, Agrees: true}))
	assert.False(t, rack.Took(Absence{Zone: "z1", Unheard: Beat}), "it is elsewhere, and only busy")
	assert.False(t, whole.Took(Absence{Unheard: Beat, Agrees: true}), "it has just spoken")
	assert.False(t, rack.Took(Absence{Zone: "z0", Unheard: Beat, SinceVerdict: Beat}))

	f := newBeating(3, 2, 3)
	f.requireFastVerdict(t, "zone/z0", "z0")
	assert.Equal(t, []fleet.OperatorID{"z1op"}, f.judges[2].Agreeing())
}

// The takeover of the ledger makes the last operator a majority, and takes about as long as machines take to count as silent.
func TestAFindingWaitsForTheLastOperatorToTakeTheLedgerOver(t *testing.T) {
	for lead := time.Duration(0); lead < Timeout; lead += Beat {
		f := newBeating(2, 2, 2)
		f.pass(lead)
		f.stopped = named("z0", "z2op")
		early, _ := f.pass(Timeout)
		for _, site := range f.sites[:4] {
			require.True(t, f.judges[1].Probed(site.Machine, f.now.Add(-Beat), f.now, NoAnswer), "it falls silent")
		}
		late, _ := f.pass(DownLife - Timeout)
		require.Empty(t, append(early, late...))
		require.Contains(t, f.judges[1].Agree(f.now, 1).Paths(), "zone/z0", lead)
	}
}

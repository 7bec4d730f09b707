package detect

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

// region has a judge in each of z0, z1 and z2, and zones of four racks of three machines.
type region struct {
	now    time.Time
	sites  []fleet.Site
	judges []*Judge
	due    map[[2]int]time.Time
	random *rand.Rand
	// loss and delay are of the way from a zone to a machine and back. Machines whose names begin with any of dead say nothing.
	loss  func(from fleet.Zone, to fleet.Site) float64
	delay func(from fleet.Zone, to fleet.Site) time.Duration
	dead  []string
	// withheld is of the more starved end.
	withheld func(from fleet.Zone, to fleet.Site) strain.Percent
	// unprobed keeps the dead suspect.
	unprobed bool
}

func zone(i int) fleet.Zone { return fleet.Zone(fmt.Sprint("z", i)) }

func newRegion(zones int, seed uint64) *region {
	r := &region{now: time.Unix(1e9, 0), due: map[[2]int]time.Time{}, random: rand.New(rand.NewPCG(seed, 0))}
	r.loss, r.delay, r.withheld = across("", 0.0), across("", time.Duration(0)), across("", strain.Percent(0))
	for i := range zones * 12 {
		rack := fmt.Sprint(zone(i/12), "r", i%12/3)
		r.sites = append(r.sites, fleet.Site{Zone: zone(i / 12), Rack: fleet.Rack(rack), Machine: fleet.MachineID(fmt.Sprint(rack, "m", i%3))})
	}
	for range 3 {
		r.judges = append(r.judges, NewJudge(Default, r.now.Add(-time.Hour)))
	}
	return r
}

// across is a fault on every way into or out of a zone.
func across[T any](z fleet.Zone, fault T) func(fleet.Zone, fleet.Site) T {
	return func(from fleet.Zone, to fleet.Site) (none T) {
		if (from == z) != (to.Zone == z) {
			return fault
		}
		return none
	}
}

func lossWhere(lossy func(fleet.Zone, fleet.Site) bool) func(fleet.Zone, fleet.Site) float64 {
	return func(from fleet.Zone, to fleet.Site) float64 { return 0.3 * float64(count(lossy(from, to))) }
}

func (r *region) hear(i int) {
	j, ids := r.judges[i], []fleet.MachineID{}
	for n, site := range r.sites {
		ids = append(ids, site.Machine)
		alive := true
		for _, place := range r.dead {
			alive = alive && !strings.HasPrefix(string(site.Machine), place)
		}
		if alive {
			j.Heard(site.Machine, r.now)
		}
		if alive && !r.now.Before(r.due[[2]int{i, n}]) {
			way := time.Millisecond + r.delay(zone(i), site)
			e := Echo{Took: way, Least: way, Withheld: r.withheld(zone(i), site)}
			for wait := 200 * time.Millisecond; r.random.Float64() < r.loss(zone(i), site); wait *= 2 {
				e.Took += wait
			}
			r.due[[2]int{i, n}] = r.now.Add(e.Took + j.Echoed(site.Machine, e))
		}
	}
	for _, id := range j.Sweep(r.now, ids, len(ids)*count(!r.unprobed)).Probe {
		j.Probed(id, r.now, r.now, NoAnswer)
	}
}

// pass lets time go by, and returns every verdict that any judge came to.
func (r *region) pass(d time.Duration) (verdicts []Verdict) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(Beat / 5) {
		for i, j := range r.judges {
			r.hear(i)
			if !r.now.Equal(r.now.Truncate(Beat)) {
				continue
			}
			for other, by := range r.judges {
				if other != i {
					j.TakeView(fleet.OperatorID(zone(other)), by.View(), r.now)
				}
			}
			changed := j.Weigh(r.now, fleet.OperatorID(zone(i)), zone(i), r.sites)
			if changed {
				verdicts = append(verdicts, j.Verdict())
			}
		}
	}
	return verdicts
}

func thrice(v Verdict) []Verdict { return []Verdict{v, v, v} }

func TestAZoneThatLosesOrDelaysPacketsIsSickAndNoOtherIs(t *testing.T) {
	for name, fault := range map[string]func(*region){
		"10% are lost":      func(r *region) { r.loss = across("z1", 0.1) },
		"half are lost":     func(r *region) { r.loss = across("z1", 0.5) },
		"they take 100 ms":  func(r *region) { r.delay = across("z1", 100*time.Millisecond) },
		"they are all slow": func(r *region) { r.delay = across("z1", 900*time.Millisecond) },
		"it loses them inside": func(r *region) {
			r.loss = lossWhere(func(from fleet.Zone, to fleet.Site) bool { return from == "z1" || to.Zone == "z1" })
		},
	} {
		for seed := range uint64(20) {
			r := newRegion(2+int(seed%2), seed)
			require.Empty(t, r.pass(3*time.Second))
			fault(r)
			require.Equal(t, thrice(Verdict{Health: Sick, Zone: "z1"}), r.pass(7*time.Second), "%s, seed %d", name, seed)
		}
	}
}

func TestNoPlaceIsBlamedUnlessTheOthersHearEachOther(t *testing.T) {
	for name, lossy := range map[string]func(fleet.Zone, fleet.Site) bool{
		"every way is bad":       func(fleet.Zone, fleet.Site) bool { return true },
		"every zone is far":      func(from fleet.Zone, to fleet.Site) bool { return from != to.Zone },
		"one operator's own is":  func(from fleet.Zone, _ fleet.Site) bool { return from == "z0" },
		"one way to one machine": func(from fleet.Zone, to fleet.Site) bool { return from == "z1" && to.Machine == "z0r1m1" },
	} {
		for seed := range uint64(10) {
			r := newRegion(3, seed)
			r.pass(3 * time.Second)
			r.loss = lossWhere(lossy)
			require.Empty(t, r.pass(20*time.Second), "%s, seed %d", name, seed)
		}
	}
	r := newRegion(2, 0)
	r.judges, r.loss = r.judges[:2], across("z0", 0.3)
	require.Empty(t, r.pass(20*time.Second), "of two sides, either may be the sick one")
}

func TestAZoneThatWasAlwaysFarIsWell(t *testing.T) {
	r := newRegion(3, 0)
	r.delay = across("z2", 90*time.Millisecond)
	require.Empty(t, r.pass(20*time.Second))
}

func TestOneBreakIsNoSickness(t *testing.T) {
	for _, lasting := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
		r := newRegion(3, 0)
		r.pass(3 * time.Second)
		end := r.now.Add(lasting)
		r.delay = func(from fleet.Zone, to fleet.Site) time.Duration {
			return across("z0", max(0, end.Sub(r.now)))(from, to)
		}
		require.Empty(t, r.pass(15*time.Second))
	}
}

func TestOneRackMayBeSick(t *testing.T) {
	r := newRegion(3, 0)
	r.loss = lossWhere(func(_ fleet.Zone, to fleet.Site) bool { return to.Rack == "z2r1" })
	require.Equal(t, thrice(Verdict{Health: Sick, Zone: "z2", Racks: []fleet.Rack{"z2r1"}}), r.pass(8*time.Second))
	require.Equal(t, []Health{Sick, Well}, []Health{r.judges[0].Of("z2r1m0", r.now).Health, r.judges[0].Of("z2r0m0", r.now).Health})
}

func TestOfTwoZonesWithABadLinkOnlyOneIsLeft(t *testing.T) {
	r := newRegion(3, 0)
	r.loss = lossWhere(func(from fleet.Zone, to fleet.Site) bool { return from+to.Zone == "z1z2" || from+to.Zone == "z2z1" })
	require.Equal(t, thrice(Verdict{Health: Sick, Zone: "z1"}), r.pass(2*time.Minute))
}

func TestAPlaceMustBeWellForLongerAfterEachRelapse(t *testing.T) {
	r := newRegion(3, 0)
	for _, hold := range []time.Duration{firstHold, 2 * firstHold, 4 * firstHold} {
		r.loss = across("z0", 0.3)
		require.Len(t, r.pass(10*time.Second), 3)
		r.loss = across("z0", 0.0)
		require.Empty(t, r.pass(hold))
		require.Equal(t, thrice(Verdict{}), r.pass(10*time.Second))
	}
}

func TestASickPlaceThatGivesNoEchoesStaysSick(t *testing.T) {
	r := newRegion(3, 0)
	r.loss = across("z0", 0.3)
	require.Len(t, r.pass(10*time.Second), 3)
	r.dead = []string{"z0"}
	require.Empty(t, r.pass(2*firstHold))
	r.dead, r.loss = nil, across("z0", 0.0)
	require.Equal(t, thrice(Verdict{}), r.pass(firstHold+5*time.Second))
}

func TestAnOperatorInASickZoneAccusesNoOther(t *testing.T) {
	r := newRegion(3, 0)
	r.loss = across("z0", 0.3)
	require.Len(t, r.pass(10*time.Second), 3)
	r.judges, r.loss = r.judges[:1], across("z1", 0.3)
	require.Empty(t, r.pass(2*firstHold))
}

func TestASickZonesLateReportsSlowNoOtherVerdict(t *testing.T) {
	r := newRegion(3, 0)
	r.loss = across("z0", 0.3)
	r.pass(6 * time.Second)
	j, later := r.judges[1], r.now.Add(2*time.Second)
	j.Heard("z0r0m0", later)
	require.Zero(t, j.Allowance(later))
	j.Heard("z2r0m0", later)
	require.Positive(t, j.Allowance(later))
}

func TestAZoneIsFailingFromItsSecondRackUntilItHasBeenBackAWhile(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(time.Second)
	r.dead = []string{"z0r0", "z1r0"}
	require.Empty(t, r.pass(15*time.Second))
	r.dead = append(r.dead, "z0r1")
	require.Equal(t, thrice(Verdict{Health: Failing, Zone: "z0"}), r.pass(time.Second))
	r.dead = []string{"z0"}
	require.Empty(t, r.pass(time.Minute))
	r.dead = nil
	require.Empty(t, r.pass(firstHold-time.Second))
	require.Equal(t, thrice(Verdict{}), r.pass(2*time.Second))
}

func TestASecondRackThatOnlyStallsIsHeldAgainstItsZoneOnlyMeanwhile(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(time.Second)
	r.dead = []string{"z0r0"}
	r.pass(5 * time.Second)
	r.dead, r.unprobed = append(r.dead, "z0r1"), true
	require.Equal(t, thrice(Verdict{Health: Failing, Zone: "z0"}), r.pass(time.Second))
	r.dead = r.dead[:1]
	require.Equal(t, thrice(Verdict{}), r.pass(time.Second))
}

func TestRacksThatDiedTogetherOrLongAgoAreOnlySilent(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(time.Second)
	r.dead = []string{"z0"}
	require.Empty(t, r.pass(5*time.Second))
	r.dead = []string{"z0r0", "z0r1"}
	require.Empty(t, r.pass(5*time.Second), "it is coming back")

	r.dead = []string{"z1r0", "z1r1"}
	require.Len(t, r.pass(5*time.Second), 3)
	r.now = r.now.Add(lostLately)
	require.Equal(t, thrice(Verdict{}), r.pass(time.Second))
}

func TestAVoterInASickPlaceLeadsOnlyIfItIsNeeded(t *testing.T) {
	sick := Word{ID: 1, Quiet: Timeout, Sick: true, Last: fleet.Position{Term: 1, Index: 9}}
	well := []Word{{ID: 2, Quiet: Timeout}, {ID: 3, Quiet: Timeout}}
	require.True(t, Advise(Situation{Self: sick, Voters: 3, Others: well}).Yield)
	require.True(t, Advise(Situation{Self: well[0], Voters: 3, Others: []Word{sick, well[1]}}).Campaign)
	require.True(t, Advise(Situation{Self: sick, Voters: 3, Others: well[:1]}).Campaign)
}

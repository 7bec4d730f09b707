package strain

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
)

// host is a VM whose neighbours take a share of its CPU that wanders over minutes, and varies from one second to the next.
type host struct {
	rand         *rand.Rand
	spell, burst float64
}

// The full fleet's surviving hosts lost 10 to 15% of their CPU at the median, over 30% for one in four, and 77% at most.
// Nobody measured how fast that changes, or the waits that it brings. Those are fitted to the verdicts of that run.
const hosts, machinesPerHost, spellLasts, burstLasts = 168, 6, 2 * time.Minute, time.Second

func newHost(n int) *host {
	r := rand.New(rand.NewPCG(1, uint64(n)))
	return &host{r, r.NormFloat64(), r.NormFloat64()}
}

func (h *host) pass(d time.Duration) {
	wander := func(x float64, lasts time.Duration) float64 {
		kept := math.Exp(-d.Seconds() / lasts.Seconds())
		return kept*x + math.Sqrt(1-kept*kept)*h.rand.NormFloat64()
	}
	h.spell, h.burst = wander(h.spell, spellLasts), wander(h.burst, burstLasts)
}

func (h *host) withheld() float64 { return 0.8 / (1 + math.Exp(1.7-1.5*h.spell-1.0*h.burst)) }

// wait draws how long work waits for a core.
func (h *host) wait() time.Duration {
	w := h.withheld()
	return time.Duration(float64(8*ms) * w / (1 - w) * math.Exp(0.7*h.rand.NormFloat64()))
}

func (h *host) reading() Reading {
	return Reading{Sync: ms/2 + h.wait()/2, Delay: h.wait(), Withheld: Percent(100 * h.withheld())}
}

// starvedFleet has the agents and the operator of so many machines.
type starvedFleet struct {
	Panel
	hosts []*host
	ids   []fleet.MachineID
	pasts []Past
	now   time.Time
}

func newStarvedFleet() *starvedFleet {
	f := &starvedFleet{now: time.Unix(0, 0)}
	for n := range hosts {
		f.hosts = append(f.hosts, newHost(n))
	}
	for i := range hosts * machinesPerHost {
		f.ids, f.pasts = append(f.ids, fleet.MachineID(fmt.Sprint(i))), append(f.pasts, Past{}.After(well, Load{}, time.Minute))
	}
	return f
}

const reportEvery = 500 * ms

// judge takes one report of each machine. The first ones give those readings instead.
func (f *starvedFleet) judge(first ...Reading) {
	for _, h := range f.hosts {
		h.pass(reportEvery)
	}
	readings := make(map[fleet.MachineID]Reading, len(f.ids))
	for i, id := range f.ids {
		r := f.hosts[i/machinesPerHost].reading()
		if i < len(first) {
			r = first[i]
		}
		r.Trouble = f.pasts[i].Trouble(r, Load{})
		readings[id], f.pasts[i] = r, f.pasts[i].After(r, Load{}, reportEvery)
	}
	f.now = f.now.Add(reportEvery)
	f.Judge(readings, f.now)
}

func TestFewMachinesOfAStarvedFleetAreSlowAndThoseAreTheWorst(t *testing.T) {
	slow.Test(t)
	const length = 8 * time.Minute
	f, was := newStarvedFleet(), map[fleet.MachineID]bool{}
	var verdicts, most, worst, named int
	for range length / reportEvery {
		f.judge()
		atOnce := 0
		for i, id := range f.ids {
			is := f.Of(id).Slow
			atOnce, verdicts, was[id] = atOnce+oneIf(is), verdicts+oneIf(is && !was[id]), is
			if f.hosts[i/machinesPerHost].spell > 2 { // which loses over 60%
				worst, named = worst+1, named+oneIf(is)
			}
		}
		most = max(most, atOnce)
	}
	t.Logf("%d verdicts, at most %d machines at once, and the worst were slow for %d%% of their time", verdicts, most, 100*named/worst)
	require.LessOrEqual(t, most, len(f.ids)/slowShare)
	require.Less(t, float64(verdicts)/float64(len(f.ids))/length.Hours(), 4.0, "verdicts in a machine's hour")
	require.Greater(t, 100*named/worst, 70)

	f.pasts[0] = Past{}.After(well, Load{}, time.Minute)
	for range 2 * slowAfter / reportEvery {
		f.judge(Reading{Sync: 200 * ms, Delay: ms / 10})
	}
	require.True(t, f.Of(f.ids[0]).Slow, "a failing disk still stands out")
}

func oneIf(holds bool) int { return map[bool]int{true: 1}[holds] }

// voter is a member on a starved host.
type voter struct {
	*host
	Stance
	signs Signs
}

func (v *voter) work(now fleet.Uptime) {
	v.pass(Slice)
	v.signs.Saves.Add(now, now.Add(ms/2+v.wait()/2))
	v.signs.Wakes.Add(now, now.Add(v.wait()))
	v.See(v.signs, now)
}

func TestTheLeadLeavesTheWorstOfStarvedHostsWithinItsBudget(t *testing.T) {
	slow.Test(t)
	const clusters, length = 100, 8 * time.Minute
	var moves, worst, led int
	for c := range clusters {
		var voters [3]*voter
		for i := range voters {
			voters[i] = &voter{host: newHost(3*c + i), signs: Signs{Saves: new(Waits), Wakes: new(Waits)}}
			voters[i].usualSave, voters[i].usualWake = Usual(ms), Usual(ms/10)
		}
		lead := 0
		for now := fleet.Uptime(time.Hour); now < fleet.Uptime(time.Hour+length); now = now.Add(Slice) {
			var answers []Peer
			for i, v := range voters {
				v.work(now)
				if i != lead {
					answers = append(answers, Peer{ID: fleet.MemberID(i), Lag: v.signs.AtWorst(now), Unfit: v.Aside(now)})
				}
				if v.spell > 2 {
					worst, led = worst+1, led+oneIf(i == lead)
				}
			}
			if l := voters[lead]; l.ShouldAsk(now) {
				heir, found := Heir(l.Lag(), len(voters), answers)
				if l.Asked(found, now); found {
					lead, moves = int(heir), moves+1
				}
			}
		}
	}
	t.Logf("%d moves, and the worst hosts led for %d%% of their time", moves, 100*led/worst)
	require.Less(t, float64(moves)/clusters/length.Hours(), 20.0, "moves in a cluster's hour")
	require.Less(t, 100*led/worst, 10, "against a third by chance")
}

func TestClientsLeaveAStarvedFollowerThoughNoMajorityIsFarQuicker(t *testing.T) {
	slow.Test(t)
	const clusters, length = 150, 2 * time.Minute
	// exposed returns for how much of the time the first follower kept its clients on a host that lost over half of its CPU.
	exposed := func(toLeader bool) (share float64, moves int) {
		var worst int
		for c := range clusters {
			var voters [3]*voter
			for i := range voters {
				voters[i] = &voter{host: newHost(3*c + i), signs: Signs{Saves: new(Waits), Wakes: new(Waits)}}
				voters[i].usualSave, voters[i].usualWake = Usual(ms), Usual(ms/10)
			}
			follower, left := voters[1], false
			for now := fleet.Uptime(time.Hour); now < fleet.Uptime(time.Hour+length) && !left; now = now.Add(Slice) {
				var answers []Peer
				for i, v := range voters {
					if v.work(now); v != follower {
						answers = append(answers, Peer{ID: fleet.MemberID(i), Lag: v.signs.AtWorst(now)})
					}
				}
				worst += oneIf(follower.withheld() > 0.5)
				if follower.ShouldAsk(now) {
					_, left = Heir(follower.Lag(), len(voters), answers)
					left = left || toLeader && LeaderIsQuicker(follower.signs.AtWorst(now), answers[0])
					follower.Asked(left, now)
				}
			}
			moves += oneIf(left)
		}
		return float64(worst) / float64(clusters*length/Slice), moves
	}
	before, movesBefore := exposed(false)
	after, moves := exposed(true)
	t.Logf("%.1f%% of the time with %d moves, against %.1f%% with %d if only a quick majority would do", 100*after, moves, 100*before, movesBefore)
	require.Less(t, 2*after, before)
	require.False(t, LeaderIsQuicker(30*ms, Peer{Lag: 20 * ms}), "both are slow")
	require.False(t, LeaderIsQuicker(10*ms, Peer{Lag: ms}), "that is too little to move for")
	require.False(t, LeaderIsQuicker(30*ms, Peer{Lag: ms, Unfit: true}))
	require.False(t, LeaderIsQuicker(30*ms, Peer{}), "it gave no answer")
}

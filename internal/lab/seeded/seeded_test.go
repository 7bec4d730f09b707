package seeded

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seeds = flag.Uint64("seeds", 20_000, "how many seeds to run")
	first = flag.Uint64("first", 1, "the first seed")
	seed  = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	blow  = flag.String("blow", "", "strike only with the blow of this name")
	limit = flag.Int("breaches", 20, "stop after this many breaches")
)

// TestMain runs few seeds with -short, which then cost about half a minute of one core.
func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*seeds, *healSeeds = min(*seeds, 200), min(*healSeeds, 2)
	}
	// Most runs make garbage fast and keep almost none, so the default would collect all the time. The limit is for the long ones.
	debug.SetGCPercent(2000)
	debug.SetMemoryLimit(1<<30 + int64(atOnce())<<28)
	m.Run()
}

// atOnce leaves half of the cores to the package that runs beside a short test, or to the other searches for a breach.
func atOnce() int {
	if testing.Short() || *limit == 1 {
		return max(runtime.GOMAXPROCS(0)/2, 1)
	}
	return runtime.GOMAXPROCS(0)
}

// tally is the sum of many runs.
type tally struct {
	runs     int
	counts   map[string]int
	breaches map[uint64]*Breach
}

// anyDisaster is a name for -blow that stands for all of them.
const anyDisaster = "disaster"

// anyChronic is the same for the faults that never end.
const anyChronic = "chronic"

// withOverload is the usual mix of faults, on a fleet that is overloaded too.
const withOverload = "overload"

func runWith(blow string, seed uint64, trace io.Writer) Result {
	return play(seed, trace, scriptOf(blow))
}

// scriptOf strikes with only one kind of blow if any is named, or else with the named disaster.
func scriptOf(blow string) func(*world) {
	return func(w *world) {
		if blow == wardensAlone {
			w.tryWardens()
			return
		}
		if blow == takeoversAlone {
			w.tryTakeovers()
			return
		}
		if among := willBlowsOf(blow); among != nil {
			if blow == anyWillDisaster {
				w.courtDisaster(disasters)
			}
			w.courtWills(among)
			return
		}
		if blow == anyChronic {
			w.afflict()
			return
		} else if blow == overrideErased.name {
			w.courtErasure()
		} else if blow == withOverload {
			w.courtOverload()
		} else if blow == anyDisaster {
			w.courtDisaster(disasters)
		} else if disaster := named(disasters, blow); disaster != nil {
			w.courtDisaster(disaster)
		} else if blow != "" {
			w.blows = named(slices.Concat(blows, aimed), blow)
		}
		w.direct()
	}
}

func runSeeds(blow string, from, n uint64) tally {
	sum := tally{counts: map[string]int{}, breaches: map[uint64]*Breach{}}
	var taken atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range atOnce() {
		workers.Go(func() {
			for i := taken.Add(1); i <= n; i = taken.Add(1) {
				result := runWith(blow, from+i-1, nil)
				mu.Lock()
				sum.runs++
				for what, count := range result.Counts {
					sum.counts[what] += count
				}
				if result.Breach != nil {
					sum.breaches[from+i-1] = result.Breach
				}
				if len(sum.breaches) >= *limit {
					taken.Store(n)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return sum
}

// check fails if a run broke a promise or too many were excused, and logs what happened in all.
func (sum tally) check(t *testing.T, blow string) {
	var report strings.Builder
	for _, what := range slices.Sorted(maps.Keys(sum.counts)) {
		fmt.Fprintf(&report, "%12d %s\n", sum.counts[what], what)
	}
	t.Logf("%d runs:\n%s", sum.runs, &report)
	for _, s := range slices.Sorted(maps.Keys(sum.breaches)) {
		t.Errorf("seed %d: %v", s, sum.breaches[s])
	}
	require.False(t, t.Failed(), "replay one with: go test ./internal/lab/seeded -run TestSeeds -blow %q -seed N", blow)
	if *first == 1 && excusedPerThousand[blow] != nil {
		require.Empty(t, sum.overused(blow))
	}
	if testing.Short() {
		t.Skip("no promise was broken, but these are too few seeds to expect every fault")
	}
}

func TestDisasters(t *testing.T) {
	sum := runSeeds(anyDisaster, *first, *seeds/4)
	sum.check(t, anyDisaster)
	for _, f := range disasters {
		require.Positive(t, sum.counts["fault "+f.name], f.name)
	}
	for _, what := range []string{
		"restated as Open", "restated as Closing", "restated as unproved", "override of what was unproved", "old ledger shown by the scheduler",
		"old ledger shown by two machines", "ended deleted", "deletion confirmed stopped",
	} {
		require.Positive(t, sum.counts[what], what)
	}
	require.Greater(t, sum.counts["ended whole"]+sum.counts["ended deleted"], sum.runs*8/10)
}

func TestAimedBlows(t *testing.T) {
	for _, f := range aimed {
		t.Run(f.name, func(t *testing.T) {
			sum := runSeeds(f.name, *first, *seeds/100)
			sum.check(t, f.name)
			require.Positive(t, sum.counts["fault "+f.name])
		})
	}
}

func TestSeeds(t *testing.T) {
	require.True(t, *blow == "" || willBlowsOf(*blow) != nil || *blow == anyDisaster || *blow == anyChronic || *blow == withOverload || *blow == wardensAlone || *blow == takeoversAlone || named(slices.Concat(blows, aimed, disasters, []fault{overrideErased}), *blow) != nil, "there is no blow %q", *blow)
	if *seed != 0 {
		require.Nil(t, runWith(*blow, *seed, os.Stdout).Breach)
		return
	}
	sum := runSeeds(*blow, *first, *seeds)
	sum.check(t, *blow)

	// Runs in which little happened would prove little.
	if *blow != "" {
		require.True(t, *blow == anyDisaster || willBlowsOf(*blow) != nil || *blow == anyChronic || *blow == withOverload || *blow == wardensAlone || *blow == takeoversAlone || sum.counts["fault "+*blow] > 0)
		return
	}
	for _, f := range slices.Concat(faults, blows) {
		require.Positive(t, sum.counts["fault "+f.name], "the fault %q never took effect", f.name)
	}
	for _, step := range allSteps {
		require.Positive(t, sum.counts["fault at step "+step], "no fault came at the step %q", step)
	}
	require.Greater(t, sum.counts["recovery without loss"], sum.runs/4)
	require.Greater(t, sum.counts["ended whole"], sum.runs*9/10)
	for _, what := range []string{
		"closed while Opening", "blocked while Opening", "override with the old generation alive", "override from a backup", "lease from the voters", "warden's lease renewed", "wardens changed", "opened with no lease round", "clocks stopped", "events sent", "snapshot installed", "swap lost",
		"freeze", "carry", "top-up", "rewrite with a tail", "tail from a mirror", "tail from a volume", "tail joined", "mirror testified",
		"opened on a mirror", "mirror ahead of its volume", "mirror full", "mirror deleted", "call held through a recovery", "pass with no look", "poll won",
		"write proposed again", "commit by a follower's own count", "rejoin", "place taken for down",
	} {
		require.Positive(t, sum.counts[what], what)
	}
}

func TestASeedReplaysItsRun(t *testing.T) {
	for s := range *healSeeds {
		var once, again bytes.Buffer
		traced := Run(s, &once)
		Run(s, &again)
		require.Equal(t, once.String(), again.String(), "seed %d", s)
		require.Equal(t, traced, Run(s, nil), "tracing changed seed %d", s)
	}
}

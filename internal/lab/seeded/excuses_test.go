package seeded

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// excusedByChance is how many runs of one test any excuse may cover, since a change can move the draws.
const excusedByChance = 8

const (
	unknownStart  = "start that only another operator knew of"
	nothingLeft   = "with nothing left"
	detachedPanic = "a detached process's panic"
	unshownLedger = "with an old ledger that no volume in reach showed, from phase "
)

// excusedPerThousand is how many more it may cover, for each kind of run. Each is up to about twice what was counted.
// The other blows have no bounds, since many aim at a limit.
var excusedPerThousand = map[string]map[string]int{
	"": {unknownStart: 35, nothingLeft: 3, detachedPanic: 3},
	anyDisaster: {
		unknownStart: 8, nothingLeft: 200, detachedPanic: 3, "a mirror that lacks a promise after the ledger forgot": 8,
		unshownLedger + "Opening": 8, unshownLedger + "Open": 1, unshownLedger + "Closing": 1,
	},
	anyChronic:          {"blocked": 15, "serving, with too few machines to grow": 15},
	restartBlow:         {unshownLedger + "Open": 500},
	overrideErased.name: {nothingLeft: 50},
	lateDeleteBlow:      {nothingLeft: 100},
}

// overused describes each excuse that covered more runs than it may.
func (sum tally) overused(blow string) (found []string) {
	for _, what := range slices.Sorted(maps.Keys(sum.counts)) {
		excuse, is := strings.CutPrefix(what, excusedPrefix)
		if most := excusedByChance + sum.runs*excusedPerThousand[blow][excuse]/1000; is && sum.counts[what] > most {
			found = append(found, fmt.Sprintf("%q excused %d of %d runs, and may excuse %d", excuse, sum.counts[what], sum.runs, most))
		}
	}
	return found
}

func TestAnExcuseMayCoverOnlyAFewRuns(t *testing.T) {
	sum := tally{runs: 1000, counts: map[string]int{"ended whole": 900, excusedPrefix + "new": excusedByChance}}
	require.Empty(t, sum.overused(""))
	sum.counts[excusedPrefix+"new"]++
	require.Len(t, sum.overused(""), 1)
}

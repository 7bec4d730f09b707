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
const excusedByChance = 6

// excusedPerThousand is how many more it may cover, for each kind of run. Each is about twice what the fixed seeds give.
var excusedPerThousand = map[string]map[string]int{
	// TABLE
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

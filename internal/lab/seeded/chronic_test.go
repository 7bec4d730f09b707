package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestChronicFaults(t *testing.T) {
	sum := runSeeds(anyChronic, *first, *seeds/40)
	sum.check(t, anyChronic)
	for _, f := range chronic {
		require.Positive(t, sum.counts["fault "+f.name], f.name)
	}
	require.Positive(t, sum.counts["ended blocked"])
	require.Greater(t, sum.counts["ended well"], sum.runs*9/10)
}

func TestAZoneThatIsAwayForFifteenSecondsKeepsItsMembers(t *testing.T) {
	for s := *first; s < *first+*healSeeds; s++ {
		assertHealed(t, s, treat(s, nil, func(w *ward) {
			w.mix.mirror = fleet.MirrorExposed
			zone := filter(w.machines, func(m *machine) bool { return m.Zone == w.leader.machine.Zone })
			stay := len(w.disksOn(zone))
			for _, m := range zone {
				m.powerOff()
			}
			w.after(nil, 15*time.Second, func() {
				w.expect(len(w.disksOn(zone)) == stay, fmt.Sprintf("only %d volumes stayed", len(w.disksOn(zone))))
				for _, m := range zone {
					m.powerOn()
				}
				w.heals(0)
			})
		}))
	}
}

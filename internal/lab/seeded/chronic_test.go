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

func TestALoneVoterRegrowsBesideACutLink(t *testing.T) {
	for s := *first; s < *first+*healSeeds; s++ {
		assertHealed(t, s, treat(s, nil, func(w *ward) {
			hostsBy := func(one *machine) (zone []host) {
				for _, m := range filter(w.machines, func(m *machine) bool { return m.Zone == one.Zone }) {
					zone = append(zone, m.host)
				}
				return zone
			}
			closed := w.ledger.record.Generation
			w.at("certified", func() {
				source := w.volume(w.ledger.record.Origin.Source).on
				far := pick(w.world, filter(w.machines, func(m *machine) bool { return m.Zone != source.Zone }))
				w.net.cut(hostsBy(source), hostsBy(far))
				w.net.cut(hostsBy(far), hostsBy(source))
			})
			w.edit(func(c *fleet.Cluster) { c.Phase = fleet.Closing })
			w.within(50*time.Second, "it has two voters", func() bool {
				c := w.ledger.record
				return c.Opened > closed && len(w.truth.tips[c.Opened].members.Voters()) > 1
			}, w.done)
		}))
	}
}

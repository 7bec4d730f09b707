package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

// starve takes 60% of the CPU from one end of some ways. Their echoes are then as late as those of real hosts were.
func (r *region) starve(starved func(fleet.Zone, fleet.Site) bool) {
	r.withheld = func(from fleet.Zone, to fleet.Site) strain.Percent {
		return strain.Percent(60 * count(starved(from, to)))
	}
	r.delay = func(from fleet.Zone, to fleet.Site) time.Duration {
		if !starved(from, to) || r.random.Float64() > 0.2 {
			return 0
		}
		return time.Duration((50 + 60*r.random.ExpFloat64()) * float64(time.Millisecond))
	}
}

func TestStarvedHostsMakeNoPlaceSick(t *testing.T) {
	for name, starved := range map[string]func(fleet.Zone, fleet.Site) bool{
		"a rack":    func(_ fleet.Zone, to fleet.Site) bool { return to.Rack == "z1r2" },
		"a zone":    func(from fleet.Zone, to fleet.Site) bool { return from == "z1" || to.Zone == "z1" },
		"a machine": func(_ fleet.Zone, to fleet.Site) bool { return to.Machine == "z1r2m0" },
	} {
		for seed := range uint64(5) {
			r := newRegion(3, seed)
			r.pass(3 * time.Second)
			r.starve(starved)
			require.Empty(t, r.pass(time.Minute), "%s, seed %d", name, seed)
		}
	}
}

func TestAStarvedZoneIsStillSickIfItLosesPackets(t *testing.T) {
	for seed := range uint64(10) {
		r := newRegion(3, seed)
		r.starve(func(from fleet.Zone, to fleet.Site) bool { return from == "z1" || to.Zone == "z1" })
		r.pass(3 * time.Second)
		r.loss = across("z1", 0.3)
		require.Equal(t, thrice(Verdict{Health: Sick, Zone: "z1"}), r.pass(30*time.Second), "seed %d", seed)
	}
}

func TestNoZoneIsBothWellAndPoor(t *testing.T) {
	ps := paths{to: map[fleet.MachineID]*path{}, zones: map[fleet.Zone]*zonePaths{"z1": {}}}
	for i, id := range []fleet.MachineID{"a", "b"} {
		p := &path{site: fleet.Site{Zone: "z1", Machine: id}}
		for round := range p.tally {
			p.tally[round].all = 10
		}
		p.tally[i].bad, p.tally[roundsKept-1].bad = 1, 1
		ps.to[id] = p
	}
	view := ps.endRound("z2")
	require.Equal(t, []fleet.Zone{"z1"}, view.Poor)
	require.Empty(t, view.Well)
	require.False(t, view.witness())
}

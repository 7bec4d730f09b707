package detect

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// missReports has some machines miss a few, and be heard again.
func (r *region) missReports(place string) (verdicts []Verdict) {
	r.dead, r.unprobed = []string{place}, true
	defer func() { r.dead, r.unprobed = nil, false }()
	return r.pass(3 * Beat)
}

// Each operator samples two of the rack's three.
func TestOneMachineMayBeSick(t *testing.T) {
	for _, id := range []fleet.MachineID{"z0r1m0", "z0r1m1", "z0r1m2"} {
		r := newRegion(3, 0)
		r.pass(3 * time.Second)
		r.loss = lossWhere(func(_ fleet.Zone, to fleet.Site) bool { return to.Machine == id })
		r.missReports(string(id))
		require.Equal(t, thrice(Verdict{Machines: []fleet.MachineID{id}}), r.pass(8*time.Second))
		require.Equal(t, Sick, r.judges[0].Of(id, r.now).Health)
		require.Empty(t, r.pass(2*firstHold))
		r.loss = across("", 0.0)
		require.Empty(t, r.pass(firstHold))
		require.Equal(t, thrice(Verdict{}), r.pass(10*time.Second))
	}
}

func TestMachinesThatAreOnlyLateAreTriedAFewAtATime(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(3 * time.Second)
	usual := r.judges[0].Sampled()
	require.Empty(t, slices.Concat(r.missReports("z"), r.pass(2*time.Second)))
	require.Len(t, r.judges[0].Sampled(), len(usual)+maxTried)
	require.Empty(t, r.pass(30*time.Second))
	require.Equal(t, usual, r.judges[0].Sampled())
}

func TestAZoneThatIsHeardOnlyBetweenLostEchoesIsSick(t *testing.T) {
	r := newRegion(3, 0)
	r.pass(3 * time.Second)
	r.dead = []string{"z1"}
	loseOne := func() []Verdict {
		for _, j := range r.judges {
			for _, site := range r.sites[12:24] {
				j.Echoed(site.Machine, Echo{Lost: true})
			}
		}
		return r.pass(8 * time.Second)
	}
	require.Empty(t, slices.Concat(loseOne(), loseOne()))
	require.Equal(t, thrice(Verdict{Health: Sick, Zone: "z1"}), loseOne())
}

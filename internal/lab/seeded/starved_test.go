package seeded

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/fleet"
)

// stallInTurn stops one member's whole machine after another, for as long as a starved host of the full fleet did.
// It spares the zones that have lost a machine, where a second silence is taken for a sign that the zone is dying.
func (w *ward) stallInTurn(times int, then func()) {
	if times == 0 {
		then()
		return
	}
	victims := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool {
		return !slices.ContainsFunc(w.machines, func(other *machine) bool { return other.off && other.Zone == m.Zone })
	})
	length := w.between(200*ms, 1200*ms)
	w.after(nil, length, w.suspend([]*machine{pick(w.world, victims)}))
	w.after(nil, length+w.between(1500*ms, 3*time.Second), func() { w.stallInTurn(times-1, then) })
}

func TestAStalledMachineClosesNoGenerationThatCanSpareNoVoter(t *testing.T) {
	const stalls = 10
	for name, c := range map[string]struct {
		recoveries int
		ail        func(*ward)
	}{
		"a bare majority": {0, func(w *ward) {
			w.death(filter(w.machines, func(m *machine) bool { return m.Zone == w.follower.machine.Zone }))
			w.after(nil, 4*time.Second, func() { w.stallInTurn(stalls, w.servesAgain) })
		}},
		"a cluster that is growing back": {1, func(w *ward) {
			spared, was := w.follower.machine.Zone, w.ledger.record.Generation
			doomed := filter(w.machinesOf(w.memberDisks()), func(m *machine) bool { return m.Zone != spared })
			w.death(doomed[:fleet.Majority(len(w.processes))])
			w.within(calmLimit, "it is recovered", func() bool { return w.ledger.record.Opened > was }, func() { w.stallInTurn(stalls, w.servesAgain) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for s := *first; s < *first+*healSeeds; s++ {
				result := treat(s, nil, func(w *ward) {
					w.mix.impatient = true
					c.ail(w)
				})
				assert.Nil(t, result.Breach, "seed %d: %v", s, result.Breach)
				assert.Equal(t, c.recoveries, result.Counts["closed while Open"], "seed %d", s)
			}
		})
	}
}

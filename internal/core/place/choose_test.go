package place

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func named(names string) func(Holder) bool {
	return func(h Holder) bool {
		return slices.Contains(strings.Fields(names), string(h.Machine)+string(h.Operator))
	}
}

func TestDrainedMachinesHoldTheFloorOnlyWhereNoOtherCan(t *testing.T) {
	site := siteOf("a1 a2 b1 b2 c1", true)
	site.Drained = []fleet.MachineID{"a1", "b1", "c1"}
	require.Equal(t, siteOf("a2 b2 c1", true).Ideal(nil), site.Ideal(nil))

	small := siteOf("a1 a2", true)
	was := small.Ideal(nil)
	small.Drained = []fleet.MachineID{"a1"}
	require.Equal(t, was, small.Ideal(nil))
}

func TestAZoneStaysAPlaceWhileEveryOperatorAnswers(t *testing.T) {
	site := siteOf("a1 b1 c1", true)
	site.Operators = fleet.OperatorZones{"op0": "a", "op1": "b", "op2": "c"}
	for silent, stays := range map[string]bool{"a1": true, "a1 op0": false, "a1 op1": false} {
		require.Equal(t, stays, site.Ideal(nil).Without(site.Gone(named(silent))).Has(Holder{Machine: "a1"}), silent)
	}
}

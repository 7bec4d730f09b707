package place

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestDrainedMachinesHoldTheFloorOnlyWhereNoOtherCan(t *testing.T) {
	site := siteOf("a1 a2 b1 b2 c1", true)
	site.Drained = []fleet.MachineID{"a1", "b1", "c1"}
	require.Equal(t, siteOf("a2 b2 c1", true).Ideal(nil), site.Ideal(nil))

	small := siteOf("a1 a2", true)
	was := small.Ideal(nil)
	small.Drained = []fleet.MachineID{"a1"}
	require.Equal(t, was, small.Ideal(nil))
}

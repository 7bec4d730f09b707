package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestARebuildRemembersThatARecoveryWentOnWithoutAMirror(t *testing.T) {
	_, late := mirrored(holding(1, 1, 3))
	bypass := &fleet.Bypass{By: 2, Kept: late.Disk.Log}
	was := running(2, 3)
	was.Mirrors = []fleet.Mirror{{ID: late.ID, Of: late.Of, Keeper: late.Machine, State: fleet.InForce, Bypassed: bypass}}
	volumes := []Finding{noted(holding(1, 2, 3), was), holding(2, 2, 3), holding(3, 2, 3)}
	for name, old := range map[string]fleet.Cluster{"from the ledger": was, "from a volume's copy": nameOnly} {
		t.Run(name, func(t *testing.T) {
			mirror := new(with(old, Findings{Volumes: volumes})).Mirror(late.ID)
			require.NotNil(t, mirror)
			require.Equal(t, bypass, mirror.Bypassed)
		})
	}
}

package sim_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/node/volume"
	"requorum/internal/platform/orchestrator/contract"
)

func TestTheSimulationKeepsThePlatformContract(t *testing.T) {
	t.Parallel()
	f := must(sim.Up(t.Context(), t.TempDir(), sim.Options{File: small(), Bare: true}))
	defer func() { require.NoError(t, f.Down(context.Background())) }()
	contract.Run(t, contract.Platform{
		One: f.Scheduler(), Other: f.Scheduler(), Dir: f.MachineDir,
		Own: func(dir string, id fleet.Identity) error {
			return os.WriteFile(volume.ManifestPath(dir), volume.Manifest{Identity: id}.Encode(), 0o600)
		},
		Silence: func(m fleet.MachineID) func() {
			require.NoError(t, f.Kill(t.Context(), string(m), "unreachable"))
			return func() { require.NoError(t, f.Revive(t.Context(), string(m))) }
		},
	})
}

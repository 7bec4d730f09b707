package healing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/wire/api"
)

// The cluster `wide` needs five of the six machines, so an incident lasts for as long as two are dead.
func TestRebalancing(t *testing.T) {
	all := func(at time.Duration, check func(patient)) drill.Step {
		step := cases{"lopsided-0": check, "lopsided-1": check, "lopsided-2": check}.step(t)
		step.After = at
		return step
	}
	var began time.Time
	revive := func(targets ...string) drill.Step {
		return drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			began = time.Now()
			for _, target := range targets {
				if err := d.Fleet.Revive(ctx, target); err != nil {
					return err
				}
			}
			return nil
		}}
	}
	moves := func(want int) func(patient) {
		return func(p patient) { // a database that has grown large moves with its volume, and is not replaced
			require.EqualValues(p, want, int(p.record().Serial)-p.record().Spec.Members+p.steps("stop"))
		}
	}
	measure := func(what string) drill.Step {
		return cases{fleet.ClusterName("wide"): func(p patient) { p.measure(what, began) }}.step(t)
	}
	run(t, `
fleet:
  topology: {machinesPerRack: 2}
  rebalance: false
  clusters:
    - {name: lopsided, count: 3, layout: [z0r0m0, z0r0m1, z1r0m0]}
    - {name: wide, members: 5, layout: [z0r0m0, z0r0m1, z1r0m0, z1r0m1, z2r0m1]}
groups: [{name: lopsided, data: 1MB, generation: same}, {name: wide, generation: same}]
faults:
  - {at: 2s, do: kill, target: z1r0m1}
  - {do: kill, target: z2r0m1}
`,
		drill.Step{After: 8 * time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
			_, err := d.Admin.Apply(ctx, api.ApplyRequest{Rebalance: new(true)})
			return err
		}},
		all(watchFor, moves(0)),
		revive("z1r0m1", "z2r0m1"), drill.Step{Do: drill.Rebalance}, measure("rebalanced after an incident"), all(0, moves(1)),
		drill.Step{Do: drill.Kill, Target: "z0"}, drill.Step{Do: drill.AwaitWhole, Group: "lopsided"},
		revive("z0"), drill.Step{Do: drill.Rebalance}, measure("rebalanced after a zone's return"), all(watchFor, moves(2)),
	)
}

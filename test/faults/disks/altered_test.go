package disks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// The drill reads every preloaded value back, so none of the altered ones may survive. Two that are
// damaged alike would outvote the third, if copies voted. Their logs still prove the history, so the third volume, or else
// the archive, is brought up to it, and no write is lost.
func TestAlteredValuesUnderLoad(t *testing.T) {
	pass(t, drilltest.Scenario(t, `
fleet: {rebalance: false, lease: 5s, clusters: [{name: leader}, {name: two-of-five, members: 5}, {name: two-of-three}, {name: third-gone, layout: [z0, z0, z1]}]}
traffic: {writesPerSecond: 200}
groups:
  - {name: leader, data: 1MB}
  - {name: two-of-five, data: 1MB}
  - {name: two-of-three, data: 1MB, generation: new}
  - {name: third-gone, data: 1MB, generation: new}
faults:
  - {at: 5s, do: corrupt, damage: wrong-value, group: leader, members: leader}
  - {do: corrupt, damage: wrong-value, group: two-of-five, members: followers, count: 2}
  - {do: wipe, group: third-gone, members: z1}
  - {do: corrupt, damage: wrong-value, group: third-gone, members: z0}
  - {do: corrupt, damage: wrong-value, group: two-of-three, members: majority}
`))
}

// A database of this size starts with no scan, so the cold source begins its generation with the damaged row. The only
// other database lags behind it, and no mirror has the old generation's log.
func TestARecoveryGoesOnFromAnotherBaseIfItsSourceHasADamagedRow(t *testing.T) {
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, mirror: none, clusters: [{name: a, layout: [z0, z0, z1]}]}
traffic: {writesPerSecond: 50}
groups: [{name: a, data: 24MB, generation: new}]
faults: [{at: 5s, do: revive, target: z1}]
`)
	var damaged drill.Member
	spoil := drill.Step{At: sc.Faults[0].At, Func: func(ctx context.Context, d *drill.Drill) error {
		leader, others, err := roles(ctx, d, only)
		if err != nil {
			return err
		}
		all := slices.Concat(others, []drill.Member{leader})
		slices.SortFunc(all, func(a, b drill.Member) int { return cmp.Compare(a.Machine, b.Machine) })
		lagging, lost := all[0], all[1]
		damaged = all[2]
		wake, err := stop(ctx, d, controls)
		defer wake()
		return errors.Join(err, kill(ctx, d, lagging), put(ctx, d.Client(only), "canary"), kill(ctx, d, lost, damaged),
			disk.Empty(lost.Dir), drill.WrongValue.Apply(damaged.Dir), killMachines(ctx, d, sim.Keep, all...))
	}}
	// The cluster can be at full size before anything has read the row, so the fault is over only when that volume has left.
	found := drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
		return await(ctx, 250*time.Millisecond, func() error {
			record, err := d.Record(ctx, only)
			if slices.ContainsFunc(record.Members, func(m fleet.Member) bool { return m.Volume == damaged.Volume }) {
				return fmt.Errorf("%s has a damaged row, and is still a member's volume", damaged.Volume)
			}
			return err
		})
	}}
	sc.Faults = slices.Concat([]drill.Step{spoil}, sc.Faults, []drill.Step{found, {Do: drill.AwaitWhole}, expectKeys(only, "canary", 1), {Func: func(ctx context.Context, d *drill.Drill) error {
		all, err := certificates(ctx, d, only)
		if err == nil && (len(all) < 2 || all[1].Origin.Source != damaged.Volume) {
			err = fmt.Errorf("the first recovery did not begin from %s: %+v", damaged.Volume, all)
		}
		return err
	}}})
	pass(t, sc)
}

// With no backup and no sound volume, one flipped bit must not cost all the rest.
func TestAPersonCanAcceptTheOnlyCopyWithItsDamage(t *testing.T) {
	const key, altered = "canary-1", "canary-2"
	pass(t, alone(t, drill.Group{Data: 256 << 10, Outcome: drill.Overridden},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			leader, others, err := roles(ctx, d, only)
			if err = errors.Join(err, put(ctx, d.Client(only), key)); err != nil {
				return err
			}
			path := etcddir.DatabasePath(volume.DataDir(leader.Dir))
			err = await(ctx, 100*time.Millisecond, func() error {
				if content, err := os.ReadFile(path); !bytes.Contains(content, []byte(key)) {
					return fmt.Errorf("the key is not in the database yet: %w", err)
				}
				return nil
			})
			time.Sleep(time.Second) // for that commit to end
			wake, stopErr := stop(ctx, d, controls)
			defer wake()
			if err = errors.Join(err, stopErr, kill(ctx, d, append(others, leader)...)); err != nil {
				return err
			}
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(content, []byte(key), []byte(altered)), 0o600),
				disk.Empty(others[0].Dir), disk.Empty(others[1].Dir))
		}},
		drill.Step{Do: drill.AwaitBlocked},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			return await(ctx, 250*time.Millisecond, func() error {
				look, err := d.Admin.Assess(ctx, only)
				if err != nil || look.Block == nil || !look.Block.Altered {
					return fmt.Errorf("the plan does not say that the copy is altered: %+v: %w", look.Block, err)
				}
				_, err = access.Change(ctx, d.Admin, api.GiveOverride, message.OverrideRequest{Cluster: only, Plan: look.Block.Plan, Reason: "a test", ConfirmedStopped: true})
				if fleet.ReasonOf(err) == fleet.Mismatch {
					return err
				}
				require.ErrorContains(t, err, "--accept-damage")
				return nil
			})
		}},
		drill.Step{Do: drill.Override, ConfirmedStopped: true}, drill.Step{Do: drill.AwaitWhole},
		expectKeys(only, altered, 1),
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			all, err := certificates(ctx, d, only)
			if err == nil && !all[len(all)-1].Origin.Resum {
				err = errors.New("the certificate does not record it")
			}
			return err
		}}))
}

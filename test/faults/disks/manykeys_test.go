package disks

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

// Both clusters have an index of keys that is too large to stay in memory. Only the larger database saves it.
func TestClustersWithManyKeysOutliveRestartsABadIndexAndAZone(t *testing.T) {
	const keys, perTxn = 30_000, 125
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, clusters: [{name: small, layout: [z0, z0, z1]}, {name: large, layout: [z0, z0, z1]}]}
traffic: {writesPerSecond: 50}
groups: [{name: large, data: 24MB}]
faults: [{do: kill, target: z0}]
`)
	names := []fleet.ClusterName{"small", "large"}
	fill := func(ctx context.Context, d *drill.Drill) error {
		for _, name := range names {
			for first := 0; first < keys; first += perTxn {
				var puts []clientv3.Op
				for n := range perTxn {
					puts = append(puts, clientv3.OpPut(fmt.Sprintf("many/%.16x", sha256.Sum256(fmt.Append(nil, first+n))), ""))
				}
				if err := await(ctx, 100*time.Millisecond, func() error {
					_, err := d.Client(name).Txn(ctx).Then(puts...).Commit()
					return err
				}); err != nil {
					return err
				}
			}
		}
		return nil
	}
	restart := func(ctx context.Context, d *drill.Drill) error {
		var all []drill.Member
		for _, name := range names {
			members, err := d.Members(ctx, name, drill.All)
			if all = append(all, members...); err != nil {
				return err
			}
		}
		wake, err := stop(ctx, d, controls)
		defer wake()
		if err := errors.Join(err, kill(ctx, d, all...)); err != nil {
			return err
		}
		runs, _ := filepath.Glob(filepath.Join(walfile.Locate(volume.DataDir(all[len(all)-1].Dir)).Index(), "1-*.run"))
		if len(runs) == 0 {
			return errors.New("the large database has saved no index")
		}
		return os.Truncate(runs[0], 1000)
	}
	staysUp := func(ctx context.Context, d *drill.Drill) error {
		members := func() (all []drill.Member, err error) {
			err = await(ctx, 100*time.Millisecond, func() error {
				small, err1 := d.Members(ctx, "small", drill.All)
				large, err2 := d.Members(ctx, "large", drill.All)
				if all = slices.Concat(small, large); slices.Contains(pidsOf(all...), 0) {
					return errors.New("a member does not run")
				}
				return errors.Join(err1, err2)
			})
			return all, err
		}
		before, err1 := members()
		time.Sleep(10 * time.Second) // an agent looks at its members' files several times in that
		after, err2 := members()
		if !slices.Equal(before, after) || len(after) != 6 {
			return fmt.Errorf("members have been restarted again: first %+v, and then %+v", before, after)
		}
		return errors.Join(err1, err2)
	}
	sc.Faults = slices.Concat(
		[]drill.Step{{At: calm, Func: fill}, {Func: restart}, {Func: staysUp}}, sc.Faults,
		[]drill.Step{{Do: drill.AwaitWhole}, expectKeys("small", "many/", keys), expectKeys("large", "many/", keys)},
	)
	pass(t, sc)
}

package drill_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
)

func TestAnAgedClusterIsCompactedWhileItRecovers(t *testing.T) {
	t.Parallel()
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2}, clusters: [{name: old, layout: [z0, z0, z1]}]}
compactEvery: 2s
groups: [{name: old, data: 30MB, aged: true}]
faults: [{at: 5s, do: kill, target: z0}]
`)
	r := drilltest.Run(t, sc, drill.Options{Settled: func(ctx context.Context, d *drill.Drill) error {
		reply, err := d.Client("old").Get(ctx, "preload/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
		if err != nil {
			return err
		}
		var aged int64
		for _, kv := range reply.Kvs {
			if aged = max(aged, kv.ModRevision); kv.Version != 2 {
				return fmt.Errorf("%s has been written %d times", kv.Key, kv.Version)
			}
		}
		if _, err := d.Client("old").Get(ctx, "any", clientv3.WithRev(aged+1)); !errors.Is(err, rpctypes.ErrCompacted) {
			return fmt.Errorf("the run's first write has not been compacted: %w", err)
		}
		return nil
	}})
	require.Empty(t, r.Failures())
}

func TestAMachinesMemoryIsLimitedEvenAfterItIsRevived(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/sys/fs/cgroup/memory/memory.limit_in_bytes"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root, and control groups of version 1")
	}
	sc := drilltest.Scenario(t, `
fleet: {rebalance: false, topology: {zones: 3, racksPerZone: 1, machinesPerRack: 1}, clusters: [{name: shop}]}
machineMemory: {percent: 20, least: 1GiB}
faults: [{at: 2s, do: kill, target: z0}, {do: revive, target: z0}]
`)
	var groups []string
	r := drilltest.Run(t, sc, drill.Options{Settled: func(ctx context.Context, d *drill.Drill) error {
		running, err := d.Fleet.Ps(ctx)
		for _, p := range running {
			if p.Role != drill.MemberProcess {
				continue
			}
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", p.PID))
			_, rest, _ := strings.Cut(string(text), ":memory:")
			group := filepath.Join("/sys/fs/cgroup/memory", strings.Fields(rest)[0])
			limit, _ := os.ReadFile(filepath.Join(group, "memory.limit_in_bytes"))
			if groups = append(groups, group); filepath.Base(group) != p.Machine || string(limit) != fmt.Sprintln(1<<30) {
				err = errors.Join(err, fmt.Errorf("%s is in %s, with a limit of %s", p.Name, group, limit))
			}
		}
		return err
	}})
	require.Empty(t, r.Failures())
	require.Len(t, groups, 3)
	require.NoDirExists(t, filepath.Dir(groups[0]))
}

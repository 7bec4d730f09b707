package control_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
)

// The majority runs on while the override waits, where clients reach it and no operator does. It acknowledges writes
// until its lease ends, which must be before its successor answers. Salvage gives them back.
func TestAnOverriddenMajorityIsAliveAndIsSalvaged(t *testing.T) {
	const lost = "written-behind-the-override"
	play(t, `
fleet: {rebalance: false, lease: 30s, mirror: none, topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3, operators: 3},
  clusters: [{name: three, count: 2, layout: [z0, z0, z1]}, {name: five, count: 2, members: 5, layout: [z0, z0, z0, z1, z2]}]}
groups: [{name: three, outcome: overridden}, {name: five, outcome: overridden}]
faults: [{at: 2s, do: pause, target: z0, volumes: unreachable}, {do: override}]`, func(s *stage) {
		majority := s.processes(drill.MemberProcess, "z0")
		s.lose(func(c call) bool {
			return strings.Contains(c.Path, "/member/") && strings.HasPrefix(s.machine(c), "z0")
		})
		// A survivor that is not sealed yet would get the write, and the override would rightly keep it.
		s.eventually(func() error {
			if slices.ContainsFunc(s.processes(drill.MemberProcess, "z1", "z2"), func(p sim.Process) bool { return !p.Paused }) {
				return errors.New("a survivor still runs")
			}
			return nil
		})
		send(syscall.SIGCONT, majority)
		for _, name := range s.Clusters("") {
			s.eventually(func() error {
				ctx, cancel := context.WithTimeout(s.ctx, time.Second)
				defer cancel()
				_, err := s.Client(name).Put(ctx, lost, lost)
				return err
			})
		}
		for _, name := range s.Clusters("") {
			s.eventually(func() error {
				if r := s.record(name); len(r.Losses) == 0 || r.Phase != fleet.Open {
					return fmt.Errorf("the override of %s has not opened", name)
				}
				return nil
			})
		}
		s.heal()
		s.whole("")
		require.NoError(s, s.Fleet.Resume(s.ctx, "z0"))
		for _, name := range s.Clusters("") {
			var got *clientv3.GetResponse
			s.eventually(func() (err error) {
				ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
				defer cancel()
				got, err = s.Client(name).Get(ctx, lost)
				return err
			})
			require.Zero(s, got.Count)
			s.eventually(func() error {
				out, err := exec.CommandContext(s.ctx, must(os.Executable())(s), "salvage", string(name), "--dir", s.Dir()).CombinedOutput()
				if err != nil || !strings.Contains(string(out), lost) {
					return errors.Join(err, fmt.Errorf("the salvage of %s lacks an acknowledged write: %.500s", name, out))
				}
				return nil
			})
		}
	})
}

package control_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// graces is longer than an operator waits before it takes a member or a machine for dead.
const graces = 6 * time.Second

// There are enough clusters inside z2 for every operator to own one.
const zoned = `
fleet:
  rebalance: false
  topology: {machinesPerRack: 3}
  clusters:
    - {name: inside, count: 6, layout: [z2, z2, z2]}
    - {name: spread, count: 2, layout: [z0, z1, z2]}
traffic: {writesPerSecond: 80}
groups: [{name: spread, generation: same}]`

// working waits until just these operators share the clusters.
func (s *stage) working(want ...fleet.OperatorID) {
	s.Helper()
	s.eventually(func() error {
		view, err := s.Admin.Overview(s.ctx)
		if err == nil && !slices.Equal(view.Operators, want) {
			return fmt.Errorf("the operators at work are %v, not %v", view.Operators, want)
		}
		return err
	})
}

func TestAnOperatorThatIsCutOffForcesNothing(t *testing.T) {
	play(t, zoned, func(s *stage) {
		in := func(c call, place string) bool { return s.machine(c) != "" && strings.HasPrefix(s.machine(c), place) }
		for _, cut := range []struct {
			name string
			lost func(call) bool
			left []fleet.OperatorID
		}{
			{"from one zone", func(c call) bool { return c.Operator == "op0" && in(c, "z2") }, []fleet.OperatorID{"op1", "op2"}},
			{"from every machine", func(c call) bool { return c.Operator == "op1" && in(c, "z") }, []fleet.OperatorID{"op0", "op2"}},
			{"two from one zone", func(c call) bool { return c.Operator != "op1" && in(c, "z2") }, []fleet.OperatorID{"op1"}},
			{"from everything", func(c call) bool { return c.Operator == "op2" || c.From == "op2" }, nil},
			{"no operator's requests get through", func(c call) bool { return c.Moment == before && in(c, "z2") }, nil},
			{"no report gets through", func(c call) bool { return c.Moment == arriving && in(c, "z2") }, nil},
		} {
			s.Log(cut.name)
			s.undisturbed(func() {
				s.lose(cut.lost)
				if time.Sleep(graces); cut.left != nil {
					s.working(cut.left...)
				}
				s.heal()
				s.working("op0", "op1", "op2")
			})
		}

		s.Log("its requests are lost one way, and its clusters need a recovery")
		s.lose(func(c call) bool { return c.Operator == "op0" && c.Moment == before && in(c, "z") })
		s.kill(sim.Keep, "z2r0m0", "z2r0m1")
		for _, name := range s.Clusters("inside") {
			s.recovered(fleet.Cluster{Spec: fleet.Spec{Name: name}, State: fleet.State{Opened: 1}})
		}
		s.whole("")
		s.heal()
	})
}

// A cluster is looked at while its copies have yet to be compared, or when it loses a member.
func TestMembersThatNoOperatorCanReachAreNotForced(t *testing.T) {
	play(t, `
fleet: {rebalance: false, topology: {machinesPerRack: 2}, clusters: [{name: a}]}
groups: [{name: a, generation: same}]`, func(s *stage) {
		s.lose(func(c call) bool { return strings.Contains(c.Path, "/member/") })
		s.kill(sim.Keep, string(s.record("a").Members[0].Machine))
		s.undisturbed(func() { time.Sleep(2 * graces) })
		s.heal()
	})
}

func TestMembersOutliveTheirAgents(t *testing.T) {
	play(t, zoned, func(s *stage) {
		s.undisturbed(func() {
			agents := s.processes(drill.AgentProcess, "z2")
			send(syscall.SIGSTOP, agents)
			time.Sleep(2 * graces)
			send(syscall.SIGCONT, agents)
			s.whole("")
			for range 3 {
				send(syscall.SIGKILL, s.processes(drill.AgentProcess, "all"))
				time.Sleep(graces / 3)
			}
			s.whole("")
		})
	})
}

func TestTheControlPlaneIsDownForLongerThanALease(t *testing.T) {
	const lease = 4 * time.Second
	play(t, `
fleet:
  rebalance: false
  lease: 4s
  topology: {machinesPerRack: 2}
  clusters:
    - {name: whole, count: 2, layout: [z1, z1, z2]}
    - {name: degraded, layout: [z0, z1, z2]}
    - {name: lost, layout: [z0, z0, z1]}
traffic: {writesPerSecond: 80}
groups: [{name: whole, generation: same}, {name: degraded, generation: same}, {name: lost, generation: new}]`, func(s *stage) {
		s.kill(sim.Keep, "op0", "op1", "op2", "z0r0")
		agents := s.processes(drill.AgentProcess, "all")
		send(syscall.SIGSTOP, agents)
		time.Sleep(2 * lease)
		for range 3 {
			for _, name := range s.Clusters("whole") {
				s.eventually(func() error { return s.put(name) })
			}
			require.Error(s, s.put("degraded"))
			require.Error(s, s.put("lost"))
		}
		send(syscall.SIGCONT, agents)
		for _, id := range []string{"op0", "op1", "op2"} {
			s.revive(id)
		}
		s.whole("")
	})
}

func TestTheWholeFleetRestarts(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"none", "exposed"} {
		t.Run("mirror "+policy, func(t *testing.T) { restartTheFleet(t, policy) })
	}
}

func restartTheFleet(t *testing.T, mirror string) {
	play(t, strings.NewReplacer("generation: new", "generation: any", "mirror: none", "mirror: "+mirror).Replace(fourClusters), func(s *stage) {
		if mirror != "none" {
			s.mirrored("a-0")
		}
		s.kill(sim.Keep, "all")
		time.Sleep(time.Second)
		s.revive("all")
		s.whole("")
		s.outage("a-0")

		require.NoError(s, s.Fleet.Down(s.ctx))
		_, err := sim.Up(s.ctx, s.Fleet.Dir, sim.Options{})
		require.NoError(s, err)
		s.whole("")
	})
}

func TestDowntimeIsReportedWholeWhenTheOperatorsChange(t *testing.T) {
	t.Parallel()
	// A majority stays dead. What ends the block comes back while no operator runs, and only a recovery can use it.
	outage := func(s *stage, r fleet.Cluster, evidenceReturns func()) {
		require.Equal(s, fleet.OutOfReach, s.blocked("a").Cause)
		blocked := time.Now()
		s.kill(sim.Keep, "op0", "op1", "op2")
		evidenceReturns()
		for _, id := range []string{"op0", "op1", "op2"} {
			s.revive(id)
		}
		s.recovered(r)
		h, err := access.Read(s.ctx, s.Admin, api.GetHistory, "a")
		require.NoError(s, err)
		// An heir that was told to recover before its keeper was missed uses up a generation, which has no certificate.
		i := slices.IndexFunc(h.Certificates, func(c fleet.Certificate) bool { return c.Generation > r.Generation })
		require.GreaterOrEqual(s, i, 0, "no certificate follows generation %d", r.Generation)
		require.WithinRange(s, h.Certificates[i].DownSince, blocked.Add(-patience), blocked)
	}
	t.Run("a volume returns", func(t *testing.T) {
		play(t, oneCluster, func(s *stage) {
			r := s.record("a")
			majority := []string{string(r.Members[0].Machine), string(r.Members[1].Machine)}
			s.kill(sim.Unreachable, majority...)
			outage(s, r, func() { s.kill(sim.Keep, majority...) })
		})
	})
	t.Run("a mirror returns", func(t *testing.T) {
		play(t, exposed(`{name: a, THREE}`, `{name: a, data: 200KB, generation: new}`), func(s *stage) {
			r := s.mirrored("a")
			keeper := string(r.Mirrors[0].Keeper)
			must(s.try("pause", "a", "--reason", "so that both die before any step is taken"))(s)
			s.kill(sim.Unreachable, "z0", keeper)
			must(s.try("resume", "a"))(s)
			outage(s, r, func() { s.revive(keeper) })
			s.revive("z0")
		})
	})
}

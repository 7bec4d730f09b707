package control_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
)

// Of 18 machines, 15 are wardens and the rest borrow. No cluster has all its voters, so none can renew its own lease.
func TestClustersWithAQuorumServeWhileMostWardensLive(t *testing.T) {
	const lease = 5 * time.Second
	play(t, `
fleet:
  rebalance: false
  lease: 5s
  topology: {racksPerZone: 3, machinesPerRack: 2}
  clusters:
    - {name: three, count: 6, layout: [z0, z1, z2]}
    - {name: five, members: 5, layout: [z0, z1, z1, z2, z2]}
traffic: {writesPerSecond: 80}
groups: [{name: three, generation: same}, {name: five, generation: same}]`, func(s *stage) {
		s.eventually(func() error {
			view, err := s.Admin.Overview(s.ctx)
			if err == nil && (len(view.Wardens.Ready) != 15 || !view.Wardens.CanFence) {
				return fmt.Errorf("the wardens are %+v", view.Wardens)
			}
			return err
		})
		serve := func() {
			for _, name := range s.Clusters("") {
				s.eventually(func() error { return s.put(name) })
			}
		}
		restarted := string(s.record(s.Clusters("three")[0]).Members[1].Machine)
		s.kill(sim.Keep, "op0", "op1", "op2", "z0")
		time.Sleep(2 * lease)
		serve()

		s.Log("an agent that restarts has no vote, and borrows")
		send(syscall.SIGKILL, s.processes(drill.AgentProcess, restarted))
		time.Sleep(2 * lease)
		serve()

		s.Log("a minority of the wardens mints nothing")
		agents := s.processes(drill.AgentProcess, "z2r0", "z2r1")
		send(syscall.SIGSTOP, agents)
		time.Sleep(2 * lease)
		for _, name := range s.Clusters("") {
			require.Error(s, s.put(name))
		}
		send(syscall.SIGCONT, agents)
		serve()

		s.revive("all")
		s.whole("")
	})
}

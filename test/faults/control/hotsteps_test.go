package control_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
)

// With every voter mirrored, any two machines can be taken again and again.
const allMirrored = `
fleet: {rebalance: false, mirror: all, topology: {zones: 4, machinesPerRack: 2, operators: 3}, clusters: [{name: a}]}
groups: [{name: a, data: 200KB, generation: new}]` + byOperators

// hotOutage takes a cluster's majority while the survivor is behind, so that it needs a tail. First it
// takes a keeper, so that a mirror is released and another attached.
func (s *stage) hotOutage(name fleet.ClusterName, release bool) {
	s.Helper()
	r := s.mirrored(name)
	if release {
		keeper, _ := s.keeperOf(r)
		s.disturb(s.membersIn(name, "all"), func() { send(syscall.SIGSTOP, keeper) })
		s.eventually(func() error {
			if new(s.record(name)).Mirror(r.Mirrors[0].ID) != nil {
				return fmt.Errorf("mirror %s is still on record", r.Mirrors[0].ID)
			}
			return nil
		})
		send(syscall.SIGCONT, keeper)
		s.allHeard()
		r = s.mirrored(name)
	}
	doomed := []string{string(r.Members[0].Machine), string(r.Members[1].Machine)}
	s.crown(name, s.memberOn(name, doomed[0]))
	survivor, client := []sim.Process{s.memberOn(name, string(r.Members[2].Machine))}, s.dial(name, s.memberOn(name, doomed[0]))
	s.disturb(survivor, func() { send(syscall.SIGSTOP, survivor) })
	ctx, cancel := context.WithTimeout(s.ctx, traffic.Timeout)
	defer cancel()
	for range 12 { // more than the sockets hold. If a trap springs meanwhile, a later round has the tail
		_, _ = client.Put(ctx, "backlog", string(make([]byte, 1<<20)))
	}
	s.kill(sim.Keep, doomed...)
	send(syscall.SIGCONT, survivor)
	s.recovered(r)
	s.Logf("generation %d: %s", s.record(name).Opened, s.certificate(name).Path())
	s.revive("all")
	s.allHeard()
}

// memberOn waits until a cluster's member runs on a machine.
func (s *stage) memberOn(name fleet.ClusterName, machine string) (p sim.Process) {
	s.Helper()
	s.eventually(func() error {
		if found := s.membersIn(name, machine); len(found) > 0 {
			p = found[0]
			return nil
		}
		return fmt.Errorf("no member of %s runs on %s", name, machine)
	})
	return p
}

// exhaustHot has hot outages until every trap has sprung.
func (s *stage) exhaustHot(t *traps) {
	for round := 0; len(t.left()) > 0; round++ {
		require.Less(s, round, maxRounds, "no recovery reached %v", t.left())
		s.hotOutage("a", slices.ContainsFunc(t.left(), func(name string) bool { return strings.HasSuffix(name, "release") }))
	}
}

var hotSteps = []string{"attach-mirror", "release", "seal", "seal-mirror", "read-tail", "put-tail", "carry"}

func TestTheOperatorCrashesAroundEveryHotStep(t *testing.T) {
	play(t, allMirrored, func(s *stage) {
		traps := arm(around([]moment{before, after}, hotSteps...)...)
		var mu sync.Mutex
		dead := map[int]bool{}
		s.lose(func(c call) bool {
			mu.Lock()
			defer mu.Unlock()
			if !dead[c.PID] && traps.spring(fmt.Sprint(c.Moment, " ", c.effect().kind)) {
				dead[c.PID] = syscall.Kill(c.PID, syscall.SIGKILL) == nil
			}
			return dead[c.PID]
		})
		s.exhaustHot(traps)
	})
}

func TestEveryHotCommandAndReplyIsLost(t *testing.T) {
	play(t, allMirrored, func(s *stage) {
		traps := arm(around([]moment{before, after}, hotSteps...)...)
		s.lose(func(c call) bool { return traps.spring(fmt.Sprint(c.Moment, " ", c.effect().kind)) })
		s.exhaustHot(traps)
	})
}

// crashAround kills some processes before, during and after each kind of call to their machine.
func crashAround(s *stage, kinds []string, victims func(call) []sim.Process) {
	const during moment = "during"
	traps := arm(around([]moment{before, during, after}, kinds...)...)
	s.lose(func(c call) bool {
		switch kind := c.effect().kind; {
		case traps.spring(fmt.Sprint(c.Moment, " ", kind)):
			send(syscall.SIGKILL, victims(c))
		case c.Moment == before && traps.spring(fmt.Sprint(during, " ", kind)):
			doomed := victims(c)
			time.AfterFunc(3*time.Millisecond, func() { send(syscall.SIGKILL, doomed) }) // each has a sync or more
		}
		return false
	})
	s.exhaustHot(traps)
}

func TestAnAgentCrashesAroundEveryHotStep(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]string{"mirrors and seals": hotSteps[:4], "the top-up": hotSteps[4:]} {
		t.Run(name, func(t *testing.T) {
			play(t, allMirrored, func(s *stage) {
				crashAround(s, kinds, func(c call) []sim.Process { return s.processes(drill.AgentProcess, s.machine(c)) })
			})
		})
	}
}

func TestAMemberCrashesAroundEveryHotStep(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]string{"mirrors and the freeze": hotSteps[:3], "the top-up": hotSteps[5:]} {
		t.Run(name, func(t *testing.T) {
			play(t, allMirrored, func(s *stage) {
				crashAround(s, kinds, func(c call) []sim.Process {
					members := s.membersIn("a", s.machine(c))
					s.disturb(members, func() {})
					return members
				})
			})
		})
	}
}

func TestOperatorsRaceThroughHotRecoveries(t *testing.T) {
	play(t, allMirrored, func(s *stage) {
		var actors sync.Map
		s.lose(func(c call) bool {
			if slices.Contains(hotSteps, c.effect().kind) {
				actors.Store(c.Operator, true)
			}
			return false
		})
		reconcile := s.meddle(rivals)
		for round := range 4 {
			s.hotOutage("a", round == 1)
		}
		reconcile()
		count := 0
		for range actors.Range {
			count++
		}
		require.Greater(s, count, 1, "operators that acted on one cluster")
	})
}

package control_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/world"
)

// maxRounds bounds the outages that it may take to spring every trap. A crash at one step can hide
// the moment of another that was in flight.
const maxRounds = 12

// traps are the moments at which a fault has yet to strike.
type traps struct {
	mu    sync.Mutex
	armed map[string]bool
}

func arm(names ...string) *traps {
	t := &traps{armed: map[string]bool{}}
	for _, name := range names {
		t.armed[name] = true
	}
	return t
}

func around(moments []moment, kinds ...string) (names []string) {
	for _, kind := range kinds {
		for _, at := range moments {
			names = append(names, fmt.Sprint(at, " ", kind))
		}
	}
	return names
}

// spring reports whether the trap was armed.
func (t *traps) spring(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer delete(t.armed, name)
	return t.armed[name]
}

func (t *traps) left() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.armed))
}

// exhaust takes a cluster's quorum until every trap has sprung.
func (s *stage) exhaust(name fleet.ClusterName, t *traps) {
	for round := 0; len(t.left()) > 0; round++ {
		require.Less(s, round, maxRounds, "no recovery reached %v", t.left())
		s.outage(name)
	}
}

const oneCluster = `
fleet: {rebalance: false, mirror: none, topology: {machinesPerRack: 2}, clusters: [{name: a}]}
groups: [{name: a, data: 200KB, generation: new}]`

func TestTheOperatorCrashesAroundEverySideEffect(t *testing.T) {
	play(t, oneCluster, func(s *stage) {
		s.meddle(cold)
		traps := arm(around([]moment{before, after}, "detach", "attach", "start", "seal", "source", "warm", "run", "add-learner", "promote", "renew")...)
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
		s.exhaust("a", traps)
	})
}

func TestAnAgentCrashesAroundEverySideEffect(t *testing.T) {
	const during moment = "during"
	play(t, oneCluster, func(s *stage) {
		s.meddle(cold)
		traps := arm(around([]moment{before, during, after}, "seal", "source", "warm", "run")...)
		traps.armed["before renew"], traps.armed["after renew"] = true, true
		s.lose(func(c call) bool {
			kind := c.effect().kind
			switch {
			case traps.spring(fmt.Sprint(c.Moment, " ", kind)):
				send(syscall.SIGKILL, s.processes(drill.AgentProcess, s.machine(c)))
			case c.Moment == before && traps.spring(fmt.Sprint(during, " ", kind)):
				agent := s.processes(drill.AgentProcess, s.machine(c))
				time.AfterFunc(5*time.Millisecond, func() { send(syscall.SIGKILL, agent) }) // each takes 10 ms or more
			}
			return false
		})
		s.exhaust("a", traps)
	})
}

const fourClusters = `
fleet:
  rebalance: false
  mirror: none
  topology: {machinesPerRack: 2}
  clusters: [{name: a, count: 4, layout: [z0, z0, z1]}]
traffic: {writesPerSecond: 80}
groups: [{name: a, data: 100KB, generation: new}]`

func TestOperatorsRace(t *testing.T) {
	play(t, fourClusters, func(s *stage) {
		var actors sync.Map
		s.lose(func(c call) bool {
			if e := c.effect(); e.volume.Cluster() == "a-0" {
				actors.Store(c.Operator, true)
			}
			return false
		})
		reconcile := s.meddle(rivals)
		for range 4 {
			s.outage("a-0")
		}
		reconcile()
		count := 0
		for range actors.Range {
			count++
		}
		require.Greater(s, count, 1, "operators that acted on one cluster")
		s.spread()
	})
}

// Two operators with different views may each choose the same machine. Here the test is the rival.
func TestTwoMembersThatLandOnOneMachineAreSpreadAgain(t *testing.T) {
	play(t, oneCluster, func(s *stage) {
		was := s.record("a")
		var moved sync.Map
		s.lose(func(c call) bool {
			if e := c.effect(); c.Moment == before && e.kind == "attach" && was.Member(e.volume) != nil {
				v, err := world.Regardless(s.ctx, s.Fleet.Scheduler(), scheduling.Call{Verb: scheduling.Attach, Volume: e.volume, Machine: was.Members[2].Machine}, nil)
				moved.Store(v.Machine, err)
			}
			return false
		})
		s.kill(sim.Keep, string(was.Members[0].Machine), string(was.Members[1].Machine))
		s.recovered(was)
		s.spread()
		err, shared := moved.Load(was.Members[2].Machine)
		require.True(s, shared && err == nil, "no volume went to the survivor's machine: %v", err)
	})
}

// spread waits until every cluster is whole, with a machine for each member.
func (s *stage) spread() {
	for _, name := range s.Clusters("") {
		s.eventually(func() error {
			r, machines := s.record(name), map[fleet.MachineID]bool{}
			for _, m := range r.Members {
				machines[m.Machine] = true
			}
			if len(machines) != r.Spec.Members {
				return fmt.Errorf("%s is on %v", name, machines)
			}
			return s.isWhole(name)
		})
	}
}

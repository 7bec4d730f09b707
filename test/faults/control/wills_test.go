package control_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/intake"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/api"
)

// On two zones, with no volume leaving its own, a cluster has a majority in one of them and a will after every recovery.
func twoZones(layout string) string {
	return fmt.Sprintf(`
fleet:
  rebalance: false
  world: {volumes: zonal}
  topology: {zones: 2, racksPerZone: 4, machinesPerRack: 1, operators: 3, operatorZones: 3}
  clusters: [{name: a, members: %d, layout: [%s]}]
groups: [{name: a, data: 200KB, generation: new}]`, strings.Count(layout, "z"), layout)
}

const threeVoters, fiveVoters = "z0, z0, z1", "z0, z0, z0, z1, z1"

// willSteps are those of the agents, in order. The freeze and the mirror's seal are made at once.
var willSteps = []string{"will: heard", "freeze: marked", "will: mirror sealed", "will: decided", "will: carried", "will: opened"}

// showStep has an agent wait for the referee at each step of a will, while a test watches for those.
func showStep(step string) {
	if watchingWills.on() {
		_ = tap{referee: referee}.pass(context.Background(), call{Path: step}, reached) // no step can be lost
	}
}

// willed waits until a cluster is whole, and has a will.
func (s *stage) willed(name fleet.ClusterName) (r fleet.Cluster) {
	s.Helper()
	s.eventually(func() error {
		if r = s.mirrored(name); !r.Will.At(fleet.WillMade) {
			return fmt.Errorf("%s has the will %+v", name, r.Will)
		}
		return nil
	})
	return r
}

// majoritysZone is the one that a will is against.
func majoritysZone(w *fleet.Will) string {
	return string(w.Voters[slices.IndexFunc(w.Voters, func(v fleet.WillVoter) bool { return v.Tenure == "" })].Site.Zone)
}

// otherSurvivors are the members outside that zone, but for the heir.
func (s *stage) otherSurvivors(r fleet.Cluster) []sim.Process {
	return slices.DeleteFunc(s.membersIn(r.Spec.Name, "all"), func(p sim.Process) bool {
		return p.Name == string(r.Will.Heir.Volume) || r.Will.Voter(fleet.VolumeID(p.Name)).Tenure == ""
	})
}

// keepCalling sees to it that a call waits at a survivor. Its heir would otherwise leave it to an operator.
func (s *stage) keepCalling(client *clientv3.Client) (stop func()) {
	ctx, stop := context.WithCancel(s.ctx)
	must(client.Get(ctx, "k"))(s)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = client.Get(ctx, "k")
		}
	}()
	return stop
}

// leaveHeirBehind stops the heir until the majority has writes that it lacks, so that it needs a tail.
func (s *stage) leaveHeirBehind(r fleet.Cluster) (wake func()) {
	name, heir := r.Spec.Name, s.membersIn(r.Spec.Name, string(r.Will.HeirsMachine()))
	leader := s.membersIn(name, majoritysZone(r.Will))[0]
	s.crown(name, leader)
	client := s.dial(name, leader)
	s.disturb(heir, func() { send(syscall.SIGSTOP, heir) })
	ctx, cancel := context.WithTimeout(s.ctx, traffic.Timeout)
	defer cancel()
	for range 12 { // more than the sockets hold
		_, _ = client.Put(ctx, "backlog", string(make([]byte, 1<<20)))
	}
	return func() { send(syscall.SIGCONT, heir) }
}

// willFault is what goes wrong at a step. An agent waits at that step until strike returns.
type willFault struct {
	layout string
	// stalls has the majority's zone only stall, and wake just after the fault. Otherwise it dies.
	stalls bool
	// blocks is set if the cluster may need that zone back.
	blocks bool
	// after, if set, lets the agent go on for so long before the strike, which then lands inside the next step.
	after  time.Duration
	strike func(*stage, *fleet.Will)
}

// loseMajority takes the majority's zone away, with a fault at one step of the will, and then brings all back.
// It reports whether the will got as far as that step.
func (s *stage) loseMajority(r fleet.Cluster, step string, f willFault) (struck bool) {
	zone, trap, done := majoritysZone(r.Will), arm(step), make(chan struct{})
	s.lose(func(c call) bool {
		if c.Moment == reached && trap.spring(c.Path) {
			time.AfterFunc(f.after, func() {
				defer close(done)
				f.strike(s, r.Will)
			})
			if f.after == 0 {
				await(s, done)
			}
		}
		return false
	})
	defer s.heal()
	for _, other := range s.otherSurvivors(r) {
		defer s.keepCalling(s.dial("a", other))()
	}
	if f.stalls {
		s.disturb(s.membersIn("a", zone), func() { require.NoError(s, s.Fleet.Pause(s.ctx, zone, sim.Keep)) })
	} else {
		s.kill(sim.Keep, zone)
	}
	s.eventually(func() error {
		if len(trap.left()) > 0 && s.record("a").Opened == r.Opened {
			return fmt.Errorf("no agent has reached %q", step)
		}
		return nil
	})
	if struck = !trap.spring(step); struck {
		await(s, done)
	}
	if f.stalls {
		require.NoError(s, s.Fleet.Resume(s.ctx, zone))
	} else if f.blocks {
		s.revive("all")
	}
	s.recovered(r)
	s.Logf("at %q, struck %t: generation %d is followed by %d", step, struck, r.Opened, s.record("a").Opened)
	s.revive("all")
	s.allHeard()
	return struck
}

// atEachStep has as many outages as it takes for the fault to have come at each step. A busy host may cost a will.
func (s *stage) atEachStep(steps []string, f willFault) {
	defer s.meddle(watchingWills)()
	missed := 0
	for _, step := range steps {
		for ; !s.loseMajority(s.willed("a"), step, f); missed++ {
			require.Less(s, missed, len(willSteps), "no will reached %q", step)
		}
	}
}

// hit signals the processes of one role on a machine. Those that it stops go on after longer than an heir is waited for.
func (s *stage) hit(signal syscall.Signal, machine fleet.MachineID, roles ...string) {
	var victims []sim.Process
	for _, role := range roles {
		victims = append(victims, s.processes(role, string(machine))...)
	}
	s.disturb(s.membersIn("a", string(machine)), func() { send(signal, victims) })
	if signal == syscall.SIGSTOP {
		time.AfterFunc(4*time.Second, func() { send(syscall.SIGCONT, victims) })
	}
}

func hitHeir(signal syscall.Signal, roles ...string) func(*stage, *fleet.Will) {
	return func(s *stage, w *fleet.Will) { s.hit(signal, w.HeirsMachine(), roles...) }
}

// Every client's record is checked afterwards, so two generations that both answered, or a lost write, fail the test.
func TestAFaultAtEachStepOfAWill(t *testing.T) {
	t.Parallel()
	const agent, member = drill.AgentProcess, drill.MemberProcess
	for name, f := range map[string]willFault{
		"the heir is killed":                {layout: threeVoters, strike: hitHeir(syscall.SIGKILL, member)},
		"its agent is killed":               {layout: fiveVoters, strike: hitHeir(syscall.SIGKILL, agent)},
		"its machine stalls as others wake": {layout: threeVoters, stalls: true, strike: hitHeir(syscall.SIGSTOP, agent, member)},
		"its machine burns": {layout: threeVoters, blocks: true, strike: func(s *stage, w *fleet.Will) {
			s.kill(sim.Lose, string(w.HeirsMachine()))
		}},
		"the old keeper is killed as others wake": {layout: threeVoters, stalls: true, strike: func(s *stage, w *fleet.Will) {
			s.hit(syscall.SIGKILL, w.Mirrors[0].Site.Machine, agent)
		}},
		"a standby's keeper stalls": {layout: threeVoters, strike: func(s *stage, w *fleet.Will) {
			s.hit(syscall.SIGSTOP, w.Standbys[0].Site.Machine, agent)
		}},
		"the other survivor is killed": {layout: fiveVoters, strike: func(s *stage, w *fleet.Will) {
			for _, v := range w.Voters {
				if v.Tenure != "" && v.Volume != w.Heir.Volume {
					s.hit(syscall.SIGKILL, v.Site.Machine, member)
				}
			}
		}},
		"the operators are killed as others wake": {layout: fiveVoters, stalls: true, strike: func(s *stage, _ *fleet.Will) {
			send(syscall.SIGKILL, s.processes(drill.OperatorProcess, "all"))
		}},
	} {
		later := willSteps[3:]
		if f.layout == fiveVoters {
			later = append(slices.Clip(later), "will: rejoined")
		}
		for half, steps := range map[string][]string{"up to the decision": willSteps[:3], "after it": later} {
			t.Run(name+" "+half, func(t *testing.T) {
				play(t, twoZones(f.layout), func(s *stage) { s.atEachStep(steps, f) })
			})
		}
	}
}

// byHeir requires that the heir of a will recovered the cluster by itself.
func (s *stage) byHeir(was fleet.Cluster) fleet.Certificate {
	s.Helper()
	s.recovered(was)
	c := s.certificate(was.Spec.Name)
	require.Equal(s, fleet.OperatorID(was.Will.HeirsMachine()), c.By)
	return c
}

func TestAnHeirThatLagsFetchesItsTail(t *testing.T) {
	play(t, twoZones(threeVoters), func(s *stage) {
		r := s.willed("a")
		wake := s.leaveHeirBehind(r)
		// The heir wakes to old messages of the dead, and would decline a word that came before it had missed them.
		alarmed := make(chan struct{})
		s.lose(func(c call) bool {
			if c.Moment == before && c.Path == api.TellHeir.Path {
				await(s, alarmed)
			}
			return false
		})
		s.kill(sim.Lose, "z0")
		wake()
		heir, members := *r.Member(r.Will.Heir.Volume), s.asOperator()
		s.eventually(func() error {
			state, err := api.LookMember.Call(s.ctx, members, heir.Address.Control, api.LookRequest{Identity: r.Identity(heir)})
			if err == nil && !state.Alarm {
				return errors.New("the heir has yet to miss its majority")
			}
			return err
		})
		close(alarmed)
		require.NotEmpty(s, s.byHeir(r).Origin.Tail)
		s.revive("all")
	})
}

// A follower hears only its leader, so the heir's own alarm would stay down for a second.
func TestAnHeirThatFollowsTheOtherSurvivorActs(t *testing.T) {
	play(t, twoZones(fiveVoters), func(s *stage) {
		r := s.willed("a")
		s.crown("a", s.otherSurvivors(r)[0])
		r = s.willed("a")
		s.kill(sim.Keep, "z0")
		s.byHeir(r)
		s.revive("all")
	})
}

// Nothing reaches the ledger, since the operators never hear the heir's answer while the test waits. The survivor's
// return takes longer than that answer waits for it, as it does on a slow disk. The one put must outlast all of that.
func TestTheOtherSurvivorsClientsWaitForNoOperator(t *testing.T) {
	play(t, twoZones(fiveVoters), func(s *stage) {
		r := s.willed("a")
		other := s.otherSurvivors(r)[0]
		client, written := s.dial("a", other), make(chan struct{})
		defer s.keepCalling(client)()
		defer s.meddle(watchingWills)()
		s.lose(func(c call) bool {
			if c.Moment == reached && c.Path == "will: rejoined" {
				time.Sleep(heir.Patience / 3)
			} else if c.Moment == after && c.Path == api.TellHeir.Path || c.Moment == before && c.effect().kind != "" {
				await(s, written)
			}
			return false
		})
		s.kill(sim.Keep, "z0")
		ctx, cancel := context.WithTimeout(s.ctx, intake.StuckAfter) // for which a member holds a call
		defer cancel()
		_, err := client.Put(ctx, "k", "v")
		opened := s.record("a").Opened
		close(written)
		require.NoError(s, err)
		require.Equal(s, r.Opened, opened)
		s.recovered(r)
		s.revive("all")
		s.whole("")
		require.Contains(s, s.membersIn("a", "z1"), other, "it is still the same process")
	})
}

package control_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/disk"
)

// victim returns the source, or a learner, if the effect concerns one.
func (s *stage) victim(e effect, source bool) fleet.VolumeID {
	r, err := s.Record(s.ctx, e.volume.Cluster())
	if err != nil {
		s.Error(err)
	}
	v := e.volume
	if i := slices.IndexFunc(r.Members, func(m fleet.Member) bool { return m.ID == e.learner }); i >= 0 && !source {
		v = r.Members[i].Volume
	}
	if err != nil || source != (v == r.Origin.Source) {
		return ""
	}
	return v
}

// Each cluster is named for its second fault. All three of its volumes survive the first, so the
// two that the second leaves are a majority.
func TestTheSourceOrFirstLearnerFailsAtEveryStep(t *testing.T) {
	var names []string
	for _, fault := range []string{"dies", "wiped"} {
		for victim, rewrite := range map[string]string{"source": "source", "learner": "warm"} {
			for _, at := range []string{"before-" + rewrite, "after-" + rewrite, "after-run", "after-add-learner", "before-promote"} {
				names = append(names, victim+"-"+fault+"-"+at)
			}
		}
	}
	// After this the generation may open, and a wiped voter of two is then a lost majority.
	names = append(names, "source-dies-after-promote", "learner-dies-after-promote")
	scenario := "traffic: {writesPerSecond: 220}\nfleet:\n  rebalance: false\n  mirror: none\n  topology: {machinesPerRack: 2}\n  clusters:\n"
	for _, name := range names {
		scenario += fmt.Sprintf("  - {name: %s, layout: [z0, z0, z1]}\n", name)
	}
	play(t, scenario, func(s *stage) {
		s.meddle(cold)
		traps, struck := arm(names...), map[fleet.ClusterName]chan struct{}{}
		for _, name := range names {
			struck[fleet.ClusterName(name)] = make(chan struct{})
		}
		s.lose(func(c call) bool {
			e := c.effect()
			name := e.volume.Cluster()
			// The operator sees a step's effect without its reply, and would race on to open the
			// generation while a wipe that is named for that step was still being made. A death may race.
			if c.Moment == before && e.kind == "promote" && strings.Contains(string(name), "wiped") && !strings.HasSuffix(string(name), "-promote") {
				await(s, struck[name])
			}
			if e.kind == "" || !strings.HasSuffix(string(name), fmt.Sprint(c.Moment, "-", e.kind)) {
				return false
			}
			if victim := s.victim(e, strings.HasPrefix(string(name), "source")); victim != "" && traps.spring(string(name)) {
				if err := s.strike(victim, strings.Contains(string(name), "wiped")); err != nil {
					s.Error(err)
				}
				close(struck[name])
			}
			return false
		})
		var records []fleet.Cluster
		for _, name := range s.Clusters("") {
			records = append(records, s.record(name))
		}
		s.kill(sim.Keep, "z0r0")
		for _, r := range records {
			s.recovered(r)
		}
		s.whole("")
		require.Empty(s, traps.left())
	})
}

func await(s *stage, done <-chan struct{}) {
	select {
	case <-done:
	case <-s.ctx.Done():
	}
}

// strike kills a volume's member, if it runs. With wipe it empties the volume too. Otherwise, if
// there is no member yet, it kills the first that starts.
func (s *stage) strike(v fleet.VolumeID, wipe bool) error {
	running := func() []sim.Process {
		return slices.DeleteFunc(s.processes(drill.MemberProcess, "all"), func(p sim.Process) bool { return p.Name != string(v) })
	}
	member := running()
	if !wipe {
		go func() {
			for ; len(member) == 0 && s.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				member = running()
			}
			send(syscall.SIGKILL, member)
		}()
		return nil
	}
	send(syscall.SIGSTOP, member)
	defer send(syscall.SIGKILL, member)
	files, err := filepath.Glob(filepath.Join(s.Fleet.Dir, "machines", "*", "volumes", string(v), "*"))
	if len(files) == 0 {
		return fmt.Errorf("%s has nothing to wipe", v)
	}
	for _, file := range files {
		err = errors.Join(err, disk.Remove(file))
	}
	return err
}

// killHolder kills the machine that has a volume.
func (s *stage) killHolder(v fleet.VolumeID, volumes sim.Volumes) error {
	for _, m := range s.Fleet.Layout().Machines {
		if _, err := os.Stat(s.Fleet.MachineDir(m.ID).Volume(v)); err == nil {
			return s.Fleet.Kill(s.ctx, string(m.ID), volumes)
		}
	}
	return fmt.Errorf("no machine has %s", v)
}

func TestAThirdMachineDiesDuringARecovery(t *testing.T) {
	play(t, oneCluster, func(s *stage) {
		s.meddle(cold)
		for _, fault := range []struct {
			at      string
			source  bool
			volumes sim.Volumes
		}{
			{"after seal", false, sim.Lose},
			{"before source", true, sim.Lose},
			{"after source", true, sim.Keep},
			{"before add-learner", false, sim.Keep},
			{"after add-learner", true, sim.Lose},
			{"before promote", false, sim.Lose},
			{"after promote", true, sim.Keep},
		} {
			trap := arm(fault.at)
			var striking sync.RWMutex // as above, no promotion overtakes the loss of a volume
			s.lose(func(c call) bool {
				if e := c.effect(); fmt.Sprint(c.Moment, " ", e.kind) != fault.at && e.kind == "promote" && fault.volumes == sim.Lose {
					striking.RLock()
					defer striking.RUnlock()
				} else if fmt.Sprint(c.Moment, " ", e.kind) == fault.at {
					striking.Lock()
					defer striking.Unlock()
					if v := s.victim(e, fault.source); v != "" && trap.spring(fault.at) {
						if err := s.killHolder(v, fault.volumes); err != nil {
							s.Error(err)
						}
					}
				}
				return false
			})
			s.exhaust("a", trap)
		}
	})
}

// With no mirror, one voter of two is no majority.
func TestLosingOneOfTheTwoVotersThatOpenedBlocks(t *testing.T) {
	play(t, strings.Replace(oneCluster, "generation: new", "outcome: blocked", 1), func(s *stage) {
		was := s.record("a")
		s.lose(func(c call) bool { return c.Moment == before && c.effect().kind == "create" })
		s.kill(sim.Lose, string(was.Members[0].Machine))
		s.kill(sim.Keep, string(was.Members[1].Machine))
		s.recovered(was)
		s.eventually(func() error {
			if r := s.record("a"); r.Proposal != nil || r.HasLearner() || len(r.InForce(r.Generation)) > 0 {
				return fmt.Errorf("it is not yet on two voters alone: %+v", r)
			}
			return nil
		})
		source := s.record("a").Origin.Source
		require.NoError(s, s.killHolder(source, sim.Lose))
		block := s.blocked("a")
		require.Equal(s, fleet.Empty, block.Cause, block.Why)
		require.Empty(s, block.Missing, "no volume is left that could help")
		require.NotEmpty(s, block.Source, "the other voter is sound")
	})
}

package control_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
)

// keeperOf returns the agent that keeps a cluster's one mirror, and its directory of mirrors.
func (s *stage) keeperOf(r fleet.Cluster) (agent []sim.Process, dir string) {
	machine := r.Mirrors[0].Keeper
	return s.processes(drill.AgentProcess, string(machine)), filepath.Join(s.Fleet.MachineDir(machine).State(), "mirrors")
}

// restartOn kills a keeper, and has it find only what is in another directory, or nothing.
func (s *stage) restartOn(r fleet.Cluster, saved string) {
	agent, dir := s.keeperOf(r)
	send(syscall.SIGSTOP, agent)
	defer send(syscall.SIGKILL, agent)
	require.NoError(s, os.RemoveAll(dir))
	if saved != "" {
		require.NoError(s, os.CopyFS(dir, os.DirFS(saved)))
	}
}

// save copies a keeper's mirrors, and waits until they are well out of date.
func (s *stage) save(r fleet.Cluster) string {
	agent, dir := s.keeperOf(r)
	saved := s.TempDir()
	send(syscall.SIGSTOP, agent)
	err := os.CopyFS(saved, os.DirFS(dir))
	send(syscall.SIGCONT, agent)
	require.NoError(s, err)
	time.Sleep(3 * time.Second)
	return saved
}

// None of these may cost a generation, and the mirror that follows must be good enough for a recovery.
func TestAKeeperFails(t *testing.T) {
	play(t, exposed(`{name: a, THREE}`, `{name: a, data: 200KB, generation: new}`), func(s *stage) {
		replaced := func(r fleet.Cluster) {
			s.eventually(func() error {
				if s.record("a").InForce(r.Generation) == nil || new(s.record("a")).Mirror(r.Mirrors[0].ID) != nil {
					return fmt.Errorf("mirror %s is still on record", r.Mirrors[0].ID)
				}
				return nil
			})
		}
		for _, fault := range []struct {
			name string
			do   func(fleet.Cluster)
		}{
			{"crashes", func(r fleet.Cluster) { agent, _ := s.keeperOf(r); send(syscall.SIGKILL, agent) }},
			{"dies", func(r fleet.Cluster) {
				s.kill(sim.Keep, string(r.Mirrors[0].Keeper))
				replaced(r)
				s.revive("all")
			}},
			{"hangs", func(r fleet.Cluster) {
				agent, _ := s.keeperOf(r)
				send(syscall.SIGSTOP, agent)
				replaced(r)
				send(syscall.SIGCONT, agent)
			}},
			{"fills up", func(r fleet.Cluster) {
				agent, _ := s.keeperOf(r)
				require.NoError(s, unix.Prlimit(agent[0].PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 4096, Max: unix.RLIM_INFINITY}, nil))
				replaced(r)
				send(syscall.SIGKILL, agent)
			}},
			{"returns empty", func(r fleet.Cluster) { s.restartOn(r, "") }},
			{"returns old", func(r fleet.Cluster) { s.restartOn(r, s.save(r)) }},
		} {
			r := s.mirrored("a")
			s.Logf("the keeper on %s %s", r.Mirrors[0].Keeper, fault.name)
			s.undisturbed(func() {
				// The mirrored member stalls meanwhile, and may be the one that a client is at.
				s.disturb(s.membersIn("a", string(r.Member(r.Mirrors[0].Of.Volume).Machine)), func() { fault.do(r) })
				time.Sleep(3 * time.Second)
				s.allHeard()
				s.mirrored("a")
			})
		}
		was := s.mirrored("a")
		s.kill(sim.Lose, "z0")
		s.recovered(was)
		require.Equal(s, fleet.HotOnMirrors, s.certificate("a").Path())
	})
}

// The survivor lacks acknowledged writes, and so does what is left of the mirror.
func TestAMirrorThatReturnsEmptyOrOldIsNoEvidence(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"empty", "old"} {
		t.Run(how, func(t *testing.T) {
			play(t, exposed(`{name: a, THREE}`, `{name: a, generation: any}`), func(s *stage) {
				r, saved := s.mirrored("a"), ""
				if how == "old" {
					saved = s.save(r)
				}
				require.Equal(s, r.Mirrors, s.record("a").Mirrors)
				survivor := s.membersIn("a", "z1")
				s.disturb(survivor, func() { send(syscall.SIGSTOP, survivor) })
				time.Sleep(time.Second)
				s.kill(sim.Keep, "z0")
				s.restartOn(r, saved)
				send(syscall.SIGKILL, survivor) // with all that was on its way to it
				s.blocked("a")
				require.Error(s, s.put("a"))
				require.Equal(s, r.Opened, s.record("a").Opened)
				s.revive("z0")
			})
		})
	}
}

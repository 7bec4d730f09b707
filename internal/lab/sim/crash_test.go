package sim_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/slow"
	"requorum/internal/lab/world"
	"requorum/internal/wire/fleetfile"
)

// The simulation must never be what loses a write. Each volume counts its own moves in a file,
// while the scheduler and the disk hosts are killed under it.
func TestVolumesKeepTheirDataWhileTheSimulationsOwnPartsCrash(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const volumes, crashes = 12, 12
	dirs := spread(t, sim.Options{File: small(), Bare: true})
	f := up(t, dirs[0], sim.Options{})
	machines, scheduler := f.Layout().Machines, f.Scheduler()
	var crashing atomic.Bool
	var movers sync.WaitGroup
	crashing.Store(true)
	for i := range volumes {
		movers.Go(func() {
			id, random, at := fleet.NewVolumeID("a", uint32(i)), rand.New(rand.NewPCG(1, uint64(i))), machines[0]
			insist := func(verb scheduling.Verb, want fleet.MachineID) bool {
				return assert.Eventually(t, func() bool {
					v, err := world.Regardless(context.Background(), scheduler, scheduling.Call{Verb: verb, Volume: id, Machine: at.ID}, nil)
					return err == nil && v.Status != scheduling.Gone && v.Machine == want
				}, patience, glance, "%s %s", verb, id)
			}
			for tally, ok := "", insist(scheduling.Create, ""); ok && crashing.Load(); {
				if at = machines[random.IntN(len(machines))]; !insist(scheduling.Attach, at.ID) {
					return
				}
				file := filepath.Join(layout.Dir(filepath.Join(filepath.Dir(f.Dir), at.Host)).Machine(at.ID).Volume(id), "tally")
				text, _ := os.ReadFile(file)
				ok = assert.Equal(t, tally, string(text), id)
				tally += "|"
				ok = ok && assert.NoError(t, os.WriteFile(file, []byte(tally), 0o600)) && insist(scheduling.Detach, "")
			}
		})
	}
	random := rand.New(rand.NewPCG(2, 0))
	for range crashes {
		time.Sleep(time.Duration(500+random.IntN(1000)) * time.Millisecond)
		dir, role := dirs[0], proc.Scheduler
		if n := random.IntN(5); n < 3 {
			dir, role = dirs[4+n], proc.Host
		}
		assert.NoError(t, proc.Kill(slices.DeleteFunc(processesIn(dir), func(p sim.Process) bool { return p.Role != role })...))
	}
	crashing.Store(false)
	movers.Wait()
	require.Eventually(t, func() bool {
		shelved := must(filepath.Glob(filepath.Join(filepath.Dir(f.Dir), "*", "disks", "shelf", "*")))
		mounted := must(filepath.Glob(filepath.Join(filepath.Dir(f.Dir), "*", "machines", "*", "volumes", "*")))
		return len(shelved) == volumes && len(mounted) == 0
	}, patience, glance, "one copy of each")
	moves := 0
	for _, file := range must(filepath.Glob(filepath.Join(filepath.Dir(f.Dir), "*", "disks", "shelf", "*", "tally"))) {
		moves += len(must(os.ReadFile(file)))
	}
	t.Log(moves, "moves")
	require.GreaterOrEqual(t, moves, volumes)
}

// scribbleVariable makes the test binary an agent that rewrites the named file without end.
const scribbleVariable = "REQUORUM_TEST_SCRIBBLE"

func scribble(path string) {
	for file, n := must(os.Create(path)), 0; ; n++ {
		must(file.WriteAt(fmt.Append(nil, n), 0))
		if _, err := os.Stat(path); err != nil { // its next step by name would fail
			must(file.WriteString("too late"))
			return
		}
	}
}

func TestAnAgentInMidRewriteCannotWriteToTheMovedVolume(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	b.place("a.1", "z0r0m0")
	db := func(m fleet.MachineID) string { return filepath.Join(b.MachineDir(m).Volume("a.1"), "db") }
	agent := exec.Command(must(os.Executable()), "agent", "--machine-dir", string(b.MachineDir("z0r0m0")))
	agent.Env = append(os.Environ(), scribbleVariable+"="+db("z0r0m0"))
	require.NoError(t, agent.Start())
	require.Eventually(t, func() bool { text, _ := os.ReadFile(db("z0r0m0")); return len(text) > 0 }, patience, glance)
	require.NoError(t, b.Pause(t.Context(), "z0", sim.Keep))
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	b.do(scheduling.Attach, "a.1", "z1r0m0")
	moved := string(must(os.ReadFile(db("z1r0m0"))))
	require.NoError(t, b.Resume(t.Context(), "z0"))
	require.NoError(t, agent.Wait())
	require.Equal(t, moved, string(must(os.ReadFile(db("z1r0m0")))))
}

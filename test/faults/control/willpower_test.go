//go:build external

package control_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
)

// sharedDisk is one file system for all machines' disks and volumes, so that one cut takes all that any of them has yet
// to sync. It needs root, to mount it.
type sharedDisk struct{ image, mounted string }

func run(args ...string) error {
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, out)
	}
	return nil
}

func newSharedDisk(t *testing.T) sharedDisk {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d := sharedDisk{filepath.Join(t.TempDir(), "image"), t.TempDir()}
	require.NoError(t, run("/sbin/mkfs.ext4", "-q", d.image, "2G"))
	require.NoError(t, d.mount())
	t.Cleanup(func() { require.NoError(t, run("umount", "--lazy", d.mounted)) })
	return d
}

// mount keeps the journal from committing by itself, so that only a sync makes anything durable.
func (d sharedDisk) mount() error { return run("mount", "-o", "loop,commit=600", d.image, d.mounted) }

// moveOnto stops the machines, and starts them again on the disk.
func (s *stage) moveOnto(d sharedDisk) {
	s.kill(sim.Keep, "z0", "z1")
	for _, name := range []string{"machines", "disks"} {
		dir := filepath.Join(s.Fleet.Dir, name)
		require.NoError(s, errors.Join(run("cp", "-a", dir, d.mounted), os.Rename(dir, dir+".before"), os.Symlink(filepath.Join(d.mounted, name), dir)))
	}
	require.NoError(s, run("sync", "-f", d.mounted))
	s.revive("all")
	s.allHeard()
}

// cutPower stops the processes at once, and leaves the disk with only what was synced.
func (s *stage) cutPower(d sharedDisk, running []sim.Process) {
	const shutDown, withNoFlush = 0x8004587D, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	send(syscall.SIGSTOP, running)
	root := must(os.Open(d.mounted))(s)
	require.NoError(s, errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutDown, withNoFlush), root.Close()))
	s.kill(sim.Keep, "z0", "z1")
	s.eventually(func() error { return run("umount", d.mounted) })
	// Another test's mount namespace may still hold the dead file system, and the same file would bring that back.
	require.NoError(s, errors.Join(run("cp", "--sparse=always", d.image, d.image+".next"), os.Rename(d.image+".next", d.image)))
	require.NoError(s, d.mount())
}

// checkHeirsVolume checks what the order of its syncs promises, given the last step that is known to have ended.
func (s *stage) checkHeirsVolume(w *fleet.Will, step string) {
	dir, next := s.Fleet.MachineDir(w.HeirsMachine()).Volume(w.Heir.Volume), w.Heir.Generation()
	manifest, fault := volume.Read(dir)
	log, err := etcddir.Read(volume.DataDir(dir))
	if !assert.Nil(s, fault, step) || !assert.NoError(s, err, step) {
		return
	}
	s.Logf("after %q the heir is in generation %d, is sealed through %d, and has logged %v", step, manifest.Identity.Generation(), manifest.SealedThrough, log.Log.Last)
	assert.LessOrEqual(s, log.Log.Last.Term.Generation(), manifest.Identity.Generation(), "the manifest comes before the generation's entries")
	reached := func(least string) bool { return slices.Index(willSteps, step) >= slices.Index(willSteps, least) }
	if step == "freeze: marked" || reached("will: decided") {
		assert.GreaterOrEqual(s, manifest.SealedThrough, next-1, "%s: the freeze's mark", step)
	}
	if reached("will: carried") {
		assert.Equal(s, w.Heir, manifest.Identity, step)
		assert.Len(s, manifest.Mirrors.Waits, len(w.Standbys), step)
		assert.Greater(s, log.Log.Last.Term, next.FirstTerm(), "%s: its first entry as leader", step)
	}
}

// The zone that survives loses its power too, with the heir and every keeper.
func TestThePowerIsCutAtEachStepOfAWill(t *testing.T) {
	t.Parallel()
	type cut struct {
		step  string
		after time.Duration
	}
	for name, cuts := range map[string][]cut{
		"up to the decision": {{step: "will: heard", after: time.Millisecond}, {step: "freeze: marked"}, {step: "will: mirror sealed"}},
		"inside the carry":   {{"will: decided", time.Millisecond}, {"will: decided", 3 * time.Millisecond}, {"will: decided", 6 * time.Millisecond}},
		"after it":           {{step: "will: carried"}, {step: "will: opened"}, {step: "will: opened", after: 20 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSharedDisk(t)
			play(t, twoZones(threeVoters), func(s *stage) {
				s.moveOnto(disk)
				for _, c := range cuts {
					s.willed("a")
					running := slices.Concat(s.processes(drill.MemberProcess, "all"), s.processes(drill.AgentProcess, "all"))
					s.atEachStep([]string{c.step}, willFault{blocks: true, after: c.after, strike: func(s *stage, w *fleet.Will) {
						s.cutPower(disk, running)
						s.checkHeirsVolume(w, c.step)
					}})
				}
			})
		})
	}
}

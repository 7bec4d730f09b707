package disks

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

// A follower's volume undoes a write in a power cut, and the cluster recovers without the leader, whose log has that
// write above its commit. The drill's own verdict is not asked for: its probes may be lost too.
func TestAWriteThatOnlyAnOldLeadersTailHasCanBeSalvaged(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(dataDir string) error{
		"it rejoins":           func(string) error { return nil },
		"it lost its database": func(dataDir string) error { return os.Remove(etcddir.DatabasePath(dataDir)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var printed []byte
			outcome := errors.New("the step did not run")
			sc := alone(t, drill.Group{Generation: drill.NewGeneration}, drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
				outcome = recoverWithoutATail(ctx, t, d, harm)
				// It exits with an error for a damaged volume, which may have had more.
				printed, _ = exec.CommandContext(ctx, drilltest.Binary(t), "salvage", only, "--dir", d.Dir()).CombinedOutput()
				return outcome
			}})
			sc.Fleet.Mirror, sc.Writes = fleet.MirrorNone, 1
			drilltest.Run(t, sc, drill.Options{})
			t.Logf("the salvage printed:\n%s", printed)
			require.NoError(t, outcome)
			require.Contains(t, string(printed), `"key":"last"`)
		})
	}
}

// recoverWithoutATail returns once the leader is back, and a copy of its log is kept.
func recoverWithoutATail(ctx context.Context, t *testing.T, d *drill.Drill, harm func(dataDir string) error) error {
	cut := powerCut{wake: func() {}}
	cut.again = func() (bool, error) { // if the leader has had time to note the commit
		signal(syscall.SIGSTOP, cut.leader.PID)
		err := awaitNone(ctx, d, func(p sim.Process) bool { return p.PID == cut.leader.PID && !p.Paused })
		if err == nil && tailHas(volume.DataDir(cut.leader.Dir), "last") {
			return false, nil
		}
		signal(syscall.SIGCONT, cut.leader.PID)
		return true, err
	}
	// Another client's write would put the commit into the leader's log.
	wakeClients, err := stop(ctx, d, func(p sim.Process) bool { return p.Role == "gateway" })
	err = errors.Join(err, cut.strike(ctx, t, d, sim.Unreachable))
	wakeClients()
	defer cut.wake()
	if err != nil {
		return err
	}
	err = errors.Join(harm(volume.DataDir(cut.leader.Dir)), d.Fleet.Revive(ctx, string(cut.behind.Machine)),
		moveAway(ctx, d, cut.undone.Volume, cut.leader.Machine, cut.undone.Machine, cut.behind.Machine))
	if err != nil {
		return err
	}
	cut.wake()
	return errors.Join(awaitRecord(ctx, d, func(c fleet.Cluster) bool { return c.Opened > 1 }), d.Fleet.Revive(ctx, drill.All),
		awaitRecord(ctx, d, func(c fleet.Cluster) bool {
			return slices.ContainsFunc(c.Copies(), func(k fleet.Copy) bool { return k.Use == fleet.Kept && k.Volume == cut.leader.Volume })
		}))
}

// tailHas reports whether a log has a put of that key above all that its volume shows to be committed.
func tailHas(dataDir, key string) (found bool) {
	if disk, err := etcddir.Read(dataDir); err == nil { // it may have been stopped within a write
		_ = walfile.Locate(dataDir).Entries(disk.Log.After(max(disk.Commit.Index, disk.Applied.Index)), func(e walfile.Entry, _ []byte) error {
			found = found || string(etcddb.Request(e).GetPut().GetKey()) == key
			return nil
		})
	}
	return found
}

package sim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/access"
	"requorum/internal/wire/fleetfile"
)

const smallFleet = `
topology: {machinesPerRack: 2}
rebalance: false
clusters: [{name: a, layout: [z0, z0, z1]}]
`

func small() *fleetfile.File { return must(fleetfile.Parse("fleet.yaml", []byte(smallFleet))) }

func processesIn(dir string) []sim.Process { return must(proc.Scan(layout.Resolve(dir))) }

func etcdClient(t *testing.T, dir string) *clientv3.Client {
	tenant := must(must(access.Open(dir)).Tenant(t.Context(), "a"))
	client := must(clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: must(tenant.TLS()), Logger: zap.NewNop()}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// writes adds a key, and checks that it is the n'th.
func writes(t *testing.T, client *clientv3.Client, n int) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := client.Put(ctx, fmt.Sprint("key", n), "value")
		require.NoError(c, err)
		all, err := client.Get(ctx, "key", clientv3.WithPrefix())
		require.NoError(c, err)
		require.Len(c, all.Kvs, n)
	}, patience, glance)
}

func becomesHealthy(t *testing.T, dir string, generation fleet.Generation) {
	t.Helper()
	operators := must(access.Open(dir))
	defer operators.Close()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		view, err := operators.Overview(t.Context())
		require.NoError(c, err)
		require.Len(c, view.Clusters, 1)
		require.Equal(c, message.Healthy, view.Clusters[0].State)
		require.GreaterOrEqual(c, view.Clusters[0].Generation, generation)
	}, patience, glance)
}

func TestDownEndsEverythingOfOneFleetAndUpBringsItBack(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a fleet")
	neighbour := upBare(t, dir+"2", fleetfile.Instant)
	f := up(t, dir, sim.Options{File: small()})
	client := etcdClient(t, dir)
	writes(t, client, 1)
	member := find(t, f, "member", "")[0]
	require.DirExists(t, filepath.Join(member.DataDir, "member", "wal"))

	require.NoError(t, f.Kill(t.Context(), "z2", sim.Keep))
	require.NoError(t, f.Pause(t.Context(), "z1", sim.Keep))
	proc.Signal(syscall.SIGKILL, slices.Concat(find(t, f, "keeper", ""), find(t, f, "host", ""), find(t, f, "agent", member.Machine))...)
	before := processesIn(dir)
	require.NoError(t, sim.Down(t.Context(), dir))
	require.Empty(t, processesIn(dir))
	require.False(t, slices.ContainsFunc(before, sim.Process.Alive))
	require.NotZero(t, neighbour.place("b.1", "z0r0m0"))

	bigger := small()
	bigger.Topology.Zones++
	_, err := sim.Up(t.Context(), dir, sim.Options{File: bigger})
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	require.Empty(t, processesIn(dir))

	up(t, dir, sim.Options{})
	require.Len(t, find(t, f, "agent", ""), 6)
	writes(t, client, 2)
}

func TestUpLeavesABlockedFleetRunningAndSaysSo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir := t.TempDir()
	unmirrored := small()
	unmirrored.Mirror = fleet.MirrorNone
	f := up(t, dir, sim.Options{File: unmirrored})
	writes(t, etcdClient(t, dir), 1)
	members := find(t, f, "member", "")
	require.NoError(t, f.Down(t.Context()))
	require.NoError(t, errors.Join(os.RemoveAll(members[0].Volume), os.RemoveAll(members[1].Volume)))
	cmd := requorum("up", "--detach", "--dir", dir)
	out, _ := cmd.CombinedOutput()
	require.Contains(t, string(out), "a is Blocked")
	require.Equal(t, 3, cmd.ProcessState.ExitCode())
	require.Len(t, find(t, f, "operator", ""), 3)
}

func TestAnyPartThatIsKilledByHandComesBack(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir := t.TempDir()
	f := up(t, dir, sim.Options{File: small()})
	client := etcdClient(t, dir)
	writes(t, client, 1)
	for _, role := range []string{"keeper", "host", "scheduler", "gateway", "store", "agent", "operator"} {
		victim := find(t, f, role, "")[0]
		require.NoError(t, proc.Kill(victim))
		require.Eventually(t, func() bool { return len(find(t, f, role, victim.Name)) == 1 }, patience, glance, role)
	}
	require.Len(t, find(t, f, "agent", ""), 6, "a new host adopts what runs")
	writes(t, client, 2)
}

func TestAFailedUpLeavesNoProcess(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { _ = sim.Down(context.Background(), dir) })
	_, err := sim.Up(t.Context(), dir, sim.Options{File: small(), OperatorFlags: []string{"--no-such-flag"}})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
	require.Empty(t, processesIn(dir))

	b := upBare(t, t.TempDir(), fleetfile.Instant)
	require.NoError(t, b.Down(t.Context()))
	squatter := must(net.Listen("tcp", b.Layout().Machines[0].Relay(0)))
	defer squatter.Close()
	_, err = sim.Up(t.Context(), b.Dir, sim.Options{})
	require.ErrorContains(t, err, "address already in use")
	require.Empty(t, processesIn(b.Dir))
}

func requorum(args ...string) *exec.Cmd { return exec.Command(must(os.Executable()), args...) }

func TestWrongInputExits2AndChangesNothing(t *testing.T) {
	t.Parallel()
	home, b := t.TempDir(), upBare(t, t.TempDir(), fleetfile.Instant)
	wrong, dir := filepath.Join(home, "wrong.yaml"), filepath.Join(home, "new")
	require.NoError(t, os.WriteFile(wrong, []byte("clusters:\n  - {name: a, count: 3.7}\n"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(home, "machines"), 0o700))
	for want, args := range map[string][]string{
		"wrong.yaml: line 2: count": {"up", "-f", wrong, "--dir", dir},
		"is in the way":             {"up", "--dir", home},
		"holds no fleet":            {"sim", "ps", "--dir", dir},
		`no target "z3"`:            {"sim", "kill", "z3", "--dir", b.Dir},
		`not "lose"`:                {"sim", "pause", "z0", "--volumes", "lose", "--dir", b.Dir},
		"a factor from 1":           {"sim", "slow", "--factor", "NaN", "--dir", b.Dir},
	} {
		cmd := requorum(args...)
		out, _ := cmd.CombinedOutput()
		require.Contains(t, string(out), want)
		require.Equal(t, 2, cmd.ProcessState.ExitCode(), want)
	}
	require.Len(t, must(os.ReadDir(home)), 2)
}

func TestUpInTheForegroundStopsTheFleetOnInterrupt(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	require.NoError(t, b.Down(t.Context()))
	cmd := requorum("up", "--dir", b.Dir)
	out := must(cmd.StdoutPipe())
	require.NoError(t, cmd.Start())
	must(out.Read(make([]byte, 1000)))
	require.NotEmpty(t, processesIn(b.Dir))
	require.NoError(t, errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait()))
	require.Empty(t, processesIn(b.Dir))
}

// spread starts a fleet on seven loopback hosts: the scheduler's, the operators' and one for each zone.
func spread(t *testing.T, o sim.Options) (dirs []string) {
	var hosts []string
	block := rand.N(1 << 13) // outside the blocks of local fleets
	for i := range 7 {
		hosts = append(hosts, fmt.Sprintf("127.255.%d.%d", block>>5, block&31<<3+i))
	}
	out := t.TempDir()
	must(sim.Spread(out, hosts, 0, o))
	for _, host := range hosts {
		dir := filepath.Join(out, host)
		t.Cleanup(func() { _ = sim.Down(context.Background(), dir) })
		require.NoError(t, must(sim.Open(dir)).StartHost(t.Context(), ""))
		dirs = append(dirs, dir)
	}
	return dirs
}

func powerOff(t *testing.T, dir string) {
	require.NoError(t, proc.KillAll(layout.Resolve(dir), func(sim.Process) bool { return true }))
}

func TestAFleetOnManyHostsOutlivesAZoneAndAPowerLoss(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dirs := spread(t, sim.Options{File: small()})
	f, client := up(t, dirs[0], sim.Options{}), etcdClient(t, dirs[0])
	writes(t, client, 1)
	require.Len(t, find(t, f, "member", ""), 3)

	require.NoError(t, must(sim.Open(dirs[5])).Kill(t.Context(), "z0", sim.Keep))
	writes(t, client, 2)
	becomesHealthy(t, dirs[2], 2)
	require.Positive(t, must(f.Counters(t.Context())).BytesMoved)

	for _, dir := range dirs {
		powerOff(t, dir)
	}
	for _, dir := range dirs {
		require.NoError(t, requorum("sim", "host", "--detach", "--dir", dir).Run())
	}
	writes(t, client, 3)
	require.Len(t, find(t, f, "agent", ""), 4, "the killed zone stays down")

	require.NoError(t, sim.Down(t.Context(), dirs[3]))
	for _, dir := range dirs {
		require.Eventually(t, func() bool { return len(processesIn(dir)) == 0 }, patience, glance)
	}
}

func TestAVolumeCrossesHostsAtTheCopyRateUnlessItsHostIsLost(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	file := small()
	file.World.Preset = fleetfile.Reference
	dirs := spread(t, sim.Options{File: file, Bare: true})
	b, data := bench{up(t, dirs[0], sim.Options{}), t}, bytes.Repeat([]byte("data"), 16e6)
	path := func(host int, m fleet.MachineID) string {
		return filepath.Join(layout.Dir(dirs[host]).Machine(m).Volume("a.1"), "db")
	}
	b.place("a.1", "z0r0m0")
	require.NoError(t, os.WriteFile(path(4, "z0r0m0"), data, 0o600))
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	require.NoError(t, b.Enforce(t.Context()))
	becomes := func(status scheduling.Status) {
		require.Eventually(t, func() bool { return must(b.Scheduler().Volumes(t.Context()))[0].Status == status }, patience, glance)
	}
	powerOff(t, dirs[4])
	becomes(scheduling.Unreachable)
	require.Empty(t, b.do(scheduling.Attach, "a.1", "z1r0m0").Machine)
	require.NoError(t, must(sim.Open(dirs[4])).StartHost(t.Context(), ""))
	becomes(scheduling.Available)

	require.EqualValues(t, "z1r0m0", b.do(scheduling.Attach, "a.1", "z1r0m0").Machine)
	require.True(t, bytes.Equal(data, must(os.ReadFile(path(5, "z1r0m0")))))
	counters := must(b.Counters(t.Context()))
	require.InEpsilon(t, len(data), counters.BytesMoved, 0.01)
	require.Greater(t, counters.MoveTime, 500*time.Millisecond)
	require.Eventually(t, func() bool { return len(must(os.ReadDir(filepath.Join(dirs[4], "disks", "shelf")))) == 0 }, patience, glance)
}

package sim_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAForcedDetachCutsWritesAndStopsNoProcess(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	member, address := b.standIn("a.1", "z0r0m0")
	require.Equal(t, "a.1", member.say("write before"))
	require.NoError(t, b.Pause(t.Context(), "z0", sim.Keep))
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	b.do(scheduling.Attach, "a.1", "z1r0m0")
	require.Eventually(t, func() bool { return find(t, b.Fleet, "member", "a.1")[0].Paused }, patience, glance)
	require.NoError(t, b.Resume(t.Context(), "z0"))

	require.Contains(t, member.say("write after"), "file too large")
	require.Contains(t, member.say("create other"), "no such file or directory")
	moved := b.MachineDir("z1r0m0").Volume("a.1")
	require.Equal(t, "before\n", string(must(os.ReadFile(filepath.Join(moved, "log")))))
	must(volume.TryLock(moved)).Release()
	zombie := find(t, b.Fleet, "member", "a.1")[0]
	require.True(t, zombie.Detached)
	require.Equal(t, address.ClientURL(), zombie.ClientURL)

	b.do(scheduling.Detach, "a.1", "z1r0m0")
	require.Equal(t, address, b.place("a.1", "z0r0m0"))
	require.Empty(t, find(t, b.Fleet, "member", ""), "it would have found its volume at the old path")
}

func TestEveryWriteAcknowledgedDuringAForcedDetachIsInTheCopy(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	machines := []fleet.MachineID{"z0r0m0", "z1r0m0"}
	for round := range 20 {
		from, to := machines[round%2], machines[(round+1)%2]
		member, _ := b.standIn("a.1", from)
		var acknowledged []string
		var writing sync.WaitGroup
		writing.Go(func() {
			for i := 0; member.say(fmt.Sprint("write ", round, "/", i)) == "a.1"; i++ {
				acknowledged = append(acknowledged, fmt.Sprint(round, "/", i))
			}
		})
		b.do(scheduling.Detach, "a.1", from)
		b.do(scheduling.Attach, "a.1", to)
		writing.Wait()
		require.Subset(t, strings.Fields(string(must(os.ReadFile(filepath.Join(b.MachineDir(to).Volume("a.1"), "log"))))), acknowledged)
	}
}

func TestADeadMachineIsSilentAndLetsGoOfItsVolumes(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	member, address := b.standIn("a.1", "z0r0m0")
	other, _ := b.standIn("a.2", "z0r0m1")
	member.say("write kept")
	before := must(os.Stat(b.MachineDir("z0r0m0").Volume("a.1")))
	require.NoError(t, b.Kill(t.Context(), "z0r0m0", sim.Keep))

	require.Empty(t, find(t, b.Fleet, "member", "a.1"))
	require.Equal(t, "a.2", other.say("name"))
	for _, l := range []*line{member, dial(t, address.Client)} {
		_, err := l.within(time.Second, "name")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	require.Empty(t, b.do(scheduling.Attach, "a.1", "z0r0m0").Machine)
	successor, _ := b.standIn("a.1", "z1r0m0")
	require.Equal(t, "a.1", successor.say("name"))
	require.True(t, os.SameFile(before, must(os.Stat(b.MachineDir("z1r0m0").Volume("a.1")))), "a rename, not a copy")

	require.NoError(t, b.Revive(t.Context(), "z0"))
	_, err := net.Dial("tcp", address.Client)
	require.ErrorIs(t, err, unix.ECONNREFUSED)
}

func TestTheFatesOfVolumes(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	for i, m := range []fleet.MachineID{"z0r0m0", "z1r0m0", "z2r0m0", "z2r0m1"} {
		b.place(fleet.NewVolumeID("a", uint32(i)), m)
	}
	operatorsFile := func(id string) string { return filepath.Join(b.Dir, "operators", id, "file") }
	for _, id := range []string{"op0", "op1"} {
		require.NoError(t, os.WriteFile(operatorsFile(id), nil, 0o600))
	}
	require.NoError(t, b.Kill(t.Context(), "z0", sim.Lose))
	require.NoError(t, b.Kill(t.Context(), "op1", sim.Lose))
	require.NoError(t, b.Kill(t.Context(), "z1r0", sim.Unreachable))
	require.NoError(t, b.Pause(t.Context(), "z2r0m0", sim.Unreachable))
	require.NoError(t, os.RemoveAll(b.MachineDir("z2r0m1").Volume("a.3")))
	statuses := func() (all []scheduling.Status) {
		for _, v := range must(b.Scheduler().Volumes(t.Context())) {
			all = append(all, v.Status)
		}
		return all
	}
	const available, unreachable, gone = scheduling.Available, scheduling.Unreachable, scheduling.Gone
	require.Equal(t, []scheduling.Status{gone, unreachable, unreachable, available}, statuses())
	require.NoDirExists(t, b.MachineDir("z0r0m0").Volume("a.0"))
	require.FileExists(t, operatorsFile("op0"))
	require.NoFileExists(t, operatorsFile("op1"))
	require.EqualValues(t, "z1r0m0", b.do(scheduling.Detach, "a.1", "z1r0m0").Machine)
	b.do(scheduling.Detach, "a.3", "z2r0m1")

	require.NoError(t, b.Resume(t.Context(), "all"))
	require.Equal(t, []scheduling.Status{gone, unreachable, available, gone}, statuses())
	require.NoError(t, b.Revive(t.Context(), "all"))
	require.Equal(t, []scheduling.Status{gone, available, available, gone}, statuses())
}

func TestAddressesPassToOtherTenantsButNeverFromALiveMember(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	_, zombies := b.standIn("zombie.1", "z0r0m0")
	b.do(scheduling.Detach, "zombie.1", "z0r0m0")
	given := map[fleet.Address]bool{zombies: true, b.place("resident.1", "z0r0m0"): true}
	passed := map[fleet.Address]bool{}
	for i := range 8 {
		address := b.place(fleet.NewVolumeID("a", uint32(i)), "z0r0m0")
		require.False(t, given[address])
		passed[address] = true
		b.do(scheduling.Delete, fleet.NewVolumeID("a", uint32(i)), "")
	}
	require.Len(t, passed, 2)
}

func TestTheGatewayLearnsOfHealthOnlyByProbing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	endpoint := must(b.Scheduler().Endpoint(t.Context(), "a"))
	reaches := func(name string) (l *line) {
		require.Eventually(t, func() bool {
			l = dial(t, endpoint)
			reply, _ := l.within(10*time.Second, "name")
			return reply == name
		}, patience, glance)
		return l
	}
	isClosed := func(l *line) {
		_ = l.SetDeadline(time.Now().Add(patience))
		_, err := l.replies.ReadString('\n')
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	held := dial(t, endpoint)
	time.Sleep(6 * time.Second)
	first, _ := b.standIn("a.1", "z0r0m0")
	require.Equal(t, "a.1", held.say("name"), "a connection is held while no member is ready")
	b.standIn("a.2", "z1r0m0")
	b.standIn("other.1", "z2r0m0")
	toFirst, toSecond := reaches("a.1"), reaches("a.2")
	first.say("be sick")
	isClosed(toFirst)
	for range 20 {
		require.Equal(t, "a.2", dial(t, endpoint).say("name"))
	}
	began := time.Now()
	require.NoError(t, b.Kill(t.Context(), "z1", sim.Keep))
	isClosed(toSecond)
	require.Greater(t, time.Since(began), 500*time.Millisecond, "nothing tells it of the death")
	first.say("be ready")
	toSurvivor := reaches("a.1")
	first.say("be frozen")
	time.Sleep(4 * time.Second)
	require.Equal(t, "a.1", toSurvivor.say("name"), "the last member keeps its clients")

	// With no better member, only word of the death itself could close the connection.
	require.NoError(t, b.Kill(t.Context(), "z0", sim.Keep))
	_, err := toSurvivor.within(2*time.Second, "name")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestAReattachedVolumeIsCold(t *testing.T) {
	t.Parallel()
	dir := must(os.MkdirTemp("/var/tmp", "requorum")) // /tmp may be in memory
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	b := upBare(t, dir, fleetfile.Reference)
	b.place("a.1", "z0r0m0")
	require.NoError(t, b.Enforce(t.Context()))
	const size = 4 << 20
	cached := func(m fleet.MachineID) int {
		file := must(os.Open(filepath.Join(b.MachineDir(m).Volume("a.1"), "db")))
		defer file.Close()
		mapped, pages := must(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)), make([]byte, size/os.Getpagesize())
		defer func() { _ = unix.Munmap(mapped) }()
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), size, uintptr(unsafe.Pointer(&pages[0])))
		require.Zero(t, errno)
		return bytes.Count(pages, []byte{1})
	}
	require.NoError(t, os.WriteFile(filepath.Join(b.MachineDir("z0r0m0").Volume("a.1"), "db"), bytes.Repeat([]byte{1}, size), 0o600))
	require.Positive(t, cached("z0r0m0"))
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	b.do(scheduling.Attach, "a.1", "z1r0m0")
	require.Zero(t, cached("z1r0m0"))
}

func TestALargeVolumeThatMovedIsReadAt125MBASecond(t *testing.T) {
	t.Parallel()
	dir := must(os.MkdirTemp("/var/tmp", "requorum"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	b := upBare(t, dir, fleetfile.Reference)
	b.place("a.1", "z0r0m0")
	require.NoError(t, b.Enforce(t.Context()))
	require.NoError(t, os.WriteFile(filepath.Join(b.MachineDir("z0r0m0").Volume("a.1"), "db"), bytes.Repeat([]byte{1}, 250e6), 0o600))
	b.do(scheduling.Detach, "a.1", "z0r0m0")
	b.do(scheduling.Attach, "a.1", "z1r0m0")

	reader := exec.Command("sh", "-c", `read go; exec cat "$0"`, filepath.Join(b.MachineDir("z1r0m0").Volume("a.1"), "db"))
	release := must(reader.StdinPipe())
	require.NoError(t, reader.Start())
	require.NoError(t, b.RunsOn("z1r0m0", reader.Process.Pid))
	began := time.Now()
	require.NoError(t, errors.Join(release.Close(), reader.Wait()))
	took, unlimited := time.Since(began), must(b.Counters(t.Context())).Unlimited
	t.Log(took, unlimited)
	require.True(t, took > 1700*time.Millisecond || unlimited == 1, "a host that can't limit it must say so")
}

func TestAMachinesOwnDiskIsLostWithItsVolumes(t *testing.T) {
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	own := filepath.Join(b.MachineDir("z0r0m0").State(), "seals.json")
	require.NoError(t, os.WriteFile(own, nil, 0o600))
	require.NoError(t, b.Kill(t.Context(), "z0r0m0", sim.Unreachable))
	require.FileExists(t, own)
	require.NoError(t, b.Kill(t.Context(), "z0r0m0", sim.Lose))
	require.NoFileExists(t, own)
}

// copyTwice has two members of one machine each send a snapshot, and returns how long that took.
func copyTwice(t *testing.T, verb string, bytesEach int64) time.Duration {
	b := upBare(t, t.TempDir(), fleetfile.Reference)
	var copies []func()
	for i, to := range []fleet.MachineID{"z1r0m0", "z2r0m0"} {
		cluster := fleet.ClusterName(strconv.Itoa(i))
		sender, _ := b.standIn(fleet.NewVolumeID(cluster, 1), "z0r0m0")
		_, receiver := b.standIn(fleet.NewVolumeID(cluster, 2), to)
		copies = append(copies, func() { sender.say(verb + " " + receiver.Peer) })
	}
	require.NoError(t, b.Enforce(t.Context()))
	var copying sync.WaitGroup
	began := time.Now()
	for _, send := range copies {
		copying.Go(send)
	}
	copying.Wait()
	took := time.Since(began)
	t.Log(2*bytesEach, "bytes took", took)
	require.Eventually(t, func() bool { return must(b.Counters(t.Context())).BytesCopied == 2*bytesEach }, patience, glance)
	return took
}

func TestCopiesFromOneMachineShareItsRateAndAreCounted(t *testing.T) {
	t.Parallel()
	require.Greater(t, copyTwice(t, "send", snapshotBytes), 1800*time.Millisecond)
}

func TestCopiesThatRunAheadOfTheHostAreHeldBack(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	require.Greater(t, copyTwice(t, "rush", 2*snapshotBytes), 2700*time.Millisecond, "4 s at 125 MB/s, less a head start of a quarter")
}

func TestDelayedReportsArriveLateEvenIfTheAgentGivesUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	b := upBare(t, t.TempDir(), fleetfile.Instant)
	credentials := func(name string) *pki.Credentials { return must(pki.Load(layout.Dir(b.Dir).Credentials(name))) }
	type arrival struct {
		from string
		echo int64
	}
	arrivals, mux := make(chan arrival, 100), http.NewServeMux()
	api.SendReport.Handle(mux, func(ctx context.Context, r api.Report) (api.ReportAck, error) {
		arrivals <- arrival{rpc.Caller(ctx).Name, r.Echo}
		return api.ReportAck{}, nil
	})
	listener := must(net.Listen("tcp", b.Layout().Operators[1].Addr()))
	go func() { _ = rpc.Serve(t.Context(), listener, credentials("op1"), mux) }()
	report := func(machine int, echo int64, timeout time.Duration) error {
		m := b.Layout().Machines[machine]
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := api.SendReport.Call(ctx, rpc.NewClient(credentials(string(m.ID)), pki.Operator), m.Relay(1), api.Report{Echo: echo})
		return err
	}
	const by = 12 * time.Second // longer than any handshake's or ping's time-out
	require.NoError(t, b.DelayStatus(t.Context(), "z0r0m0", by, time.Hour))
	began := time.Now()
	require.ErrorIs(t, report(0, 1, by/3), context.DeadlineExceeded)
	require.NoError(t, report(1, 2, patience))
	require.NoError(t, b.DelayStatus(t.Context(), "z0r0m0", 0, time.Hour))
	require.NoError(t, report(0, 3, patience))
	require.Equal(t, []arrival{{"z0r0m1", 2}, {"z0r0m0", 3}, {"z0r0m0", 1}}, []arrival{<-arrivals, <-arrivals, <-arrivals})
	require.GreaterOrEqual(t, time.Since(began), by)
}

package grey

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/wire/access"
)

const (
	zones = 3
	// outside has the scheduler, the gateway and the clients. It is this process's own network namespace.
	outside   = "198.18.0.1"
	fleetFile = `
topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
clusters: [{name: a, layout: [z0, z1, z2]}]`
)

func operatorIn(zone int) string { return fmt.Sprintf("198.18.0.1%d", zone) }
func machinesIn(zone int) string { return fmt.Sprintf("198.18.0.2%d", zone) }

// bed is three zones, each a network namespace with an operator, a member of each cluster and a spare machine.
type bed struct {
	*testing.B
	dir string
	// holders are processes in the zones' namespaces.
	holders [zones]int
	// ours and stock have a member in each zone.
	ours, stock subject
	// leader is the zone that leads both, and follower and third are the others.
	leader, follower, third int
}

type subject struct {
	client    *clientv3.Client
	pids      [zones]int
	endpoints [zones]string
}

func newBed(b *testing.B) *bed {
	devices, err := net.Interfaces()
	require.NoError(b, err)
	require.False(b, slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&net.FlagUp != 0 }), "run this in a new network namespace")
	d := &bed{B: b}
	d.dir, err = os.MkdirTemp("", "requorum-grey-")
	require.NoError(b, err)
	b.Cleanup(func() {
		if b.Failed() {
			b.Logf("the logs are in %s", d.dir)
		} else {
			require.NoError(b, os.RemoveAll(d.dir))
		}
	})
	d.run("ip", "link", "add", "switch", "up", "type", "bridge")
	d.run("ip", "link", "set", "lo", "up")
	d.run("ip", "address", "add", outside+"/24", "dev", "switch")
	b.Cleanup(func() {
		d.run("ip", "link", "delete", "switch")
		d.run("ip", "link", "set", "lo", "down")
	})
	for z := range zones {
		d.addZone(z)
	}
	d.startOurs()
	d.startStock()
	d.leader = d.leaderOf(d.ours)
	d.follower, d.third = (d.leader+1)%zones, (d.leader+2)%zones
	d.until(func() bool { return d.crownStock() })
	return d
}

func (d *bed) run(command ...string) []byte {
	cmd, complaints := exec.Command(command[0], command[1:]...), new(strings.Builder)
	cmd.Stderr = complaints
	out, err := cmd.Output()
	require.NoError(d, err, "%v: %s", command, complaints)
	return out
}

// start runs a command until stop is called, or the benchmark ends.
func (d *bed) start(command ...string) (pid int, stop func()) {
	cmd := exec.Command(command[0], command[1:]...)
	require.NoError(d, cmd.Start())
	stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	d.Cleanup(stop)
	return cmd.Process.Pid, stop
}

func (d *bed) in(zone int, command ...string) []string {
	return append([]string{"nsenter", "--net", "--target", strconv.Itoa(d.holders[zone])}, command...)
}

func (d *bed) until(holds func() bool) {
	d.Helper()
	require.Eventually(d, holds, 2*time.Minute, 50*time.Millisecond)
}

func (d *bed) addZone(z int) {
	d.holders[z], _ = d.start("unshare", "--net", "sleep", "infinity")
	own, _ := os.Readlink("/proc/self/ns/net")
	d.until(func() bool {
		its, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", d.holders[z]))
		return err == nil && its != own
	})
	port := fmt.Sprint("zone", z)
	d.run("ip", "link", "add", port, "up", "master", "switch", "type", "veth", "peer", "name", "eth0", "netns", strconv.Itoa(d.holders[z]))
	d.Cleanup(func() { d.run("ip", "link", "delete", port) })
	d.run(d.in(z, "sh", "-ec", fmt.Sprintf("ip link set lo up; ip link set eth0 up; ip address add %s/24 dev eth0; ip address add %s/24 dev eth0", machinesIn(z), operatorIn(z)))...)
}

func (d *bed) requorum(host string, args ...string) []string {
	return append([]string{drilltest.Binary(d), "--dir", filepath.Join(d.dir, "hosts", host)}, args...)
}

func (d *bed) startOurs() {
	file := filepath.Join(d.dir, "fleet.yaml")
	require.NoError(d, os.WriteFile(file, []byte(fleetFile), 0o600))
	d.run(drilltest.Binary(d), "sim", "layout", "-f", file, "--out", filepath.Join(d.dir, "hosts"),
		outside, operatorIn(0), operatorIn(1), operatorIn(2), machinesIn(0), machinesIn(1), machinesIn(2))
	d.run(d.requorum(outside, "sim", "host", "--detach")...)
	d.Cleanup(func() { d.run(d.requorum(outside, "down")...) })
	for z := range zones {
		for _, host := range []string{operatorIn(z), machinesIn(z)} {
			d.run(d.in(z, d.requorum(host, "sim", "host", "--detach")...)...)
			d.Cleanup(func() {
				_ = exec.Command("sh", append([]string{"-c", `"$@"`, "sh"}, d.in(z, d.requorum(host, "down")...)...)...).Run()
			})
		}
	}
	d.run(d.requorum(outside, "up", "--detach")...)
	for _, m := range d.members() {
		d.ours.pids[m.zone()], d.ours.endpoints[m.zone()] = m.PID, m.ClientURL
	}
	admin, err := access.Open(filepath.Join(d.dir, "hosts", outside))
	require.NoError(d, err)
	defer admin.Close()
	tenant, err := admin.Tenant(d.Context(), "a")
	require.NoError(d, err)
	config, err := tenant.TLS()
	require.NoError(d, err)
	d.ours.client = d.dial(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config})
}

type process struct {
	Role, Machine, ClientURL string
	PID                      int
}

func (p process) zone() int { return int(p.Machine[1] - '0') }

func (d *bed) members() (all []process) {
	require.NoError(d, json.Unmarshal(d.run(d.requorum(outside, "sim", "ps", "-o", "json")...), &all))
	return slices.DeleteFunc(all, func(p process) bool { return p.Role != "member" })
}

// startStock gives stock etcd its best case: no TLS, and a client that spreads its calls over every member.
func (d *bed) startStock() {
	var peers []string
	for z := range zones {
		peers = append(peers, fmt.Sprintf("z%d=http://%s:2380", z, machinesIn(z)))
	}
	for z := range zones {
		name, peer, _ := strings.Cut(peers[z], "=")
		client := "http://" + machinesIn(z) + ":2379"
		d.stock.endpoints[z] = client
		d.stock.pids[z], _ = d.start(d.in(z, "env", "-u", "ETCD", "etcd", "--name", name, "--data-dir", filepath.Join(d.dir, name), "--initial-cluster", strings.Join(peers, ","),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--listen-client-urls", client, "--advertise-client-urls", client)...)
	}
	d.stock.client = d.dial(clientv3.Config{Endpoints: d.stock.endpoints[:]})
}

func (d *bed) dial(config clientv3.Config) *clientv3.Client {
	config.Logger = zap.NewNop()
	client, err := clientv3.New(config)
	require.NoError(d, err)
	d.Cleanup(func() { _ = client.Close() })
	return client
}

func (s subject) status(ctx context.Context, zone int) (id uint64, leads bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, err := s.client.Status(ctx, s.endpoints[zone])
	if err != nil {
		return 0, false
	}
	return status.Header.MemberId, status.Leader == status.Header.MemberId
}

func (d *bed) leaderOf(s subject) (zone int) {
	d.until(func() (leads bool) {
		zone = (zone + 1) % zones
		_, leads = s.status(d.Context(), zone)
		return leads
	})
	return zone
}

// crownStock moves stock etcd's lead to the zone that has ours, and reports whether it was there.
func (d *bed) crownStock() bool {
	id, leads := d.stock.status(d.Context(), d.leader)
	for z := range zones {
		if _, ok := d.stock.status(d.Context(), z); ok && !leads {
			ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
			_, _ = d.dial(clientv3.Config{Endpoints: d.stock.endpoints[z : z+1]}).MoveLeader(ctx, id)
			cancel()
		}
	}
	return leads
}

// delaySyncs holds up each sync of a zone's two members.
func (d *bed) delaySyncs(zone int, by time.Duration) (mend func()) {
	var stops []func()
	for _, pid := range []int{d.ours.pids[zone], d.stock.pids[zone]} {
		_, stop := d.start("strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(pid),
			"-e", "trace=fsync,fdatasync", "-e", fmt.Sprintf("inject=fsync,fdatasync:delay_enter=%d", by.Microseconds()))
		stops = append(stops, stop)
	}
	return func() { stops[0](); stops[1]() }
}

// deafen makes a zone lose, without a word, all that some hosts send to its own.
func (d *bed) deafen(zone int, own []string, to ...string) {
	d.run(d.in(zone, "nft", fmt.Sprintf("table ip cut { chain in { type filter hook input priority 0; ip saddr {%s} ip daddr {%s} drop; }; }",
		strings.Join(to, ","), strings.Join(own, ",")))...)
}

// partMachines cuts two zones' machines off from each other. Each operator still has every agent's line, but dials
// from its zone's first address, and so reaches no member across the cut.
func (d *bed) partMachines(a, b int) {
	d.deafen(a, []string{machinesIn(a)}, machinesIn(b))
	d.deafen(b, []string{machinesIn(b)}, machinesIn(a))
}

func (d *bed) mend() {
	for z := range zones {
		d.run(d.in(z, "nft", "flush", "ruleset")...)
	}
}

// takeAway cuts a zone and its operator off from everything for a time. Its links stay up, so neither end is told.
func (d *bed) takeAway(zone int, during time.Duration) {
	port := fmt.Sprint("zone", zone)
	d.run("ip", "link", "set", port, "nomaster")
	time.Sleep(during)
	d.run("ip", "link", "set", port, "master", "switch")
}

package member

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

var bootMB = flag.Int("boot-mb", 2000, "the size of the database in BenchmarkBoot")

// target is a cluster, Requorum's or stock.
type target struct {
	clients []*clientv3.Client
	pids    []int
	// web has each member's URL for JSON.
	web []string
	c   *cluster
}

// contenders are stock etcd as it comes, stock etcd at its fastest (gRPC on a port of its own), and ours.
var contenders = []struct {
	name  string
	start func(b *testing.B, size int) target
}{
	{"stock", func(b *testing.B, size int) target { return stock(b, size, false) }},
	{"stock-split", func(b *testing.B, size int) target { return stock(b, size, true) }},
	{"gate", func(b *testing.B, size int) target { return ours(newCluster(b), size, nil) }},
}

// ours is a cluster whose members report as they do to an agent. The first leads.
func ours(c *cluster, size int, prepare func([]*process)) (t target) {
	members := c.form(size)
	serve(time.Hour, members...)
	if prepare != nil {
		prepare(members)
	}
	for _, p := range members {
		states, err := api.FollowMember.Open(c.t.Context(), c.agent, p.Address.Control, p.Identity)
		require.NoError(c.t, err)
		go io.Copy(io.Discard, states) //nolint:errcheck // it ends with the member
		t.add(p, p.Address.ClientURL())
	}
	return t
}

func (t *target) add(p *process, web string) {
	t.clients, t.pids, t.web, t.c = append(t.clients, p.client()), append(t.pids, p.cmd.Process.Pid), append(t.web, web), p.c
}

var stockPath = sync.OnceValues(exec.Command("go", "tool", "-n", "go.etcd.io/etcd/server/v3").Output)

func stockCommand(b *testing.B, p *process, args ...string) *exec.Cmd {
	path, err := stockPath()
	require.NoError(b, err)
	args = append(args, "--name", string(p.Identity.Volume), "--data-dir", p.dataDir(), "--log-level", "error", "--peer-skip-client-san-verification",
		"--quota-backend-bytes", strconv.Itoa(fleet.DefaultQuotaBytes),
		"--listen-client-urls", p.Address.ClientURL(), "--advertise-client-urls", p.Address.ClientURL(),
		"--listen-peer-urls", p.Address.PeerURL(), "--initial-advertise-peer-urls", p.Address.PeerURL())
	for _, port := range []string{"--", "--peer-"} {
		args = append(args, port+"cert-file", p.Credentials.Cert(), port+"key-file", p.Credentials.Key(), port+"trusted-ca-file", p.Credentials.CA())
	}
	cmd := exec.Command(strings.TrimSpace(string(path)), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func stock(b *testing.B, size int, split bool) (t target) {
	c := newCluster(b)
	var members []*process
	var initial []string
	for range size {
		p := c.place(1)
		members, initial = append(members, p), append(initial, string(p.Identity.Volume)+"="+p.Address.PeerURL())
	}
	for _, p := range members {
		args := []string{"--initial-cluster", strings.Join(initial, ",")}
		web := p.Address.ClientURL()
		if split {
			web = "https://" + p.Address.Control
			args = append(args, "--listen-client-http-urls", web)
		}
		p.launch(stockCommand(b, p, args...))
		t.add(p, web)
	}
	for _, client := range t.clients {
		c.put(client, "k", "v")
	}
	return t
}

// cpu is the time that the members have run for, from each process's own clock.
func (t target) cpu(b *testing.B) (sum time.Duration) {
	for _, pid := range t.pids {
		var used unix.Timespec
		require.NoError(b, unix.ClockGettime(int32(^pid<<3|2), &used))
		sum += time.Duration(used.Nano())
	}
	return sum
}

func kilobyte() string {
	value := make([]byte, 1024)
	_, _ = rand.Read(value) // never fails
	return string(value)
}

// closedLoop makes n calls from so many workers, and returns how long each took.
func closedLoop(b *testing.B, n, workers int, call func(i int) error) []time.Duration {
	took := make([]time.Duration, n)
	var next atomic.Int64
	var all errgroup.Group
	for range workers {
		all.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				start := time.Now()
				if err := call(i); err != nil {
					return err
				}
				took[i] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, all.Wait())
	return took
}

// BenchmarkGate sends 1 KB values to all three members in turn, over mutual TLS.
func BenchmarkGate(b *testing.B) {
	for _, call := range []string{"put", "get"} {
		for _, workers := range []int{1, 64} {
			for _, contender := range contenders {
				b.Run(fmt.Sprintf("call=%s/clients=%d/etcd=%s", call, workers, contender.name), func(b *testing.B) {
					contender.start(b, 3).measure(b, call, workers)
				})
			}
		}
	}
}

func (t target) measure(b *testing.B, call string, workers int) {
	value := kilobyte()
	put := func(i int) error {
		return errOf(t.clients[i%len(t.clients)].Put(b.Context(), strconv.Itoa(i%1000), value))
	}
	do := put
	if call == "get" {
		do = func(i int) error { return errOf(t.clients[i%len(t.clients)].Get(b.Context(), strconv.Itoa(i%1000))) }
	}
	closedLoop(b, 1000, 64, put)
	for warm := time.Now().Add(2 * time.Second); time.Now().Before(warm); {
		closedLoop(b, 20*workers, workers, do)
	}
	cpu := t.cpu(b)
	var took []time.Duration
	for b.Loop() {
		took = append(took, closedLoop(b, 50*workers, workers, do)...)
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(took))/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((t.cpu(b)-cpu).Seconds()*1e6/float64(len(took)), "cpu-µs/call")
}

// BenchmarkJoin times a booted learner from the first proposal until, as a voter, it has answered
// the burst of 200 writes that waited for it.
func BenchmarkJoin(b *testing.B) {
	for _, kind := range []fleet.RewriteKind{fleet.AsEmpty, fleet.AsWarm} {
		b.Run("learner="+string(kind), func(b *testing.B) {
			var boot, slowest time.Duration
			for b.Loop() {
				b.StopTimer()
				c, old := whole(b)
				c.put(old[0].client(), "k", "v")
				for _, p := range old {
					p.kill()
				}
				next := c.recover(old[0], old[1])
				if kind == fleet.AsEmpty {
					require.NoError(b, os.RemoveAll(next[1].dataDir()))
					next[1].rewrite(kind, fleet.Origin{})
				}
				start := time.Now()
				next[0].run()
				boot += time.Since(start)
				next[1].run().grant(time.Hour)
				client := next[1].client()
				require.NoError(b, errOf(client.Status(b.Context(), next[1].Address.ClientURL())))
				time.Sleep(time.Second)
				b.StartTimer()
				start = time.Now()
				next[0].join(next[1])
				closedLoop(b, 200, 200, func(int) error { return errOf(client.Put(b.Context(), "k", "w")) })
				slowest = max(slowest, time.Since(start))
				b.StopTimer()
				next[0].kill()
				next[1].kill()
				b.StartTimer()
			}
			b.ReportMetric(slowest.Seconds()*1e3, "max-ms")
			b.ReportMetric(boot.Seconds()*1e3/float64(b.N), "source-boot-ms")
		})
	}
}

// BenchmarkBoot times a sole voter with 1 KB values from the start of its process to its first write.
func BenchmarkBoot(b *testing.B) {
	c := newCluster(b)
	p := c.form(1)[0]
	serve(time.Hour, p)
	preload(b, p.client(), *bootMB)
	time.Sleep(2 * BatchInterval)
	b.Logf("the database has %d MB", p.state().Bytes>>20)
	p.kill()
	for _, cache := range []string{"warm", "cold"} {
		for _, etcd := range []string{"stock", "gate"} {
			b.Run(fmt.Sprintf("cache=%s/etcd=%s", cache, etcd), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					cmd := p.command()
					if etcd == "stock" {
						cmd = stockCommand(b, p)
					}
					if cache == "cold" {
						evict(b, p)
					}
					b.StartTimer()
					p.launch(cmd)
					if etcd == "gate" {
						if cache == "cold" {
							require.NoError(b, etcddir.Prefetch(p.dataDir())) // as its agent would
						}
						p.state()
						p.grant(time.Hour)
					} else {
						eventually(b, func() error { return p.web(http.MethodGet, "/version", "") })
					}
					c.put(p.client(), "k", "v")
					b.StopTimer()
					b.ReportMetric(target{pids: []int{cmd.Process.Pid}}.cpu(b).Seconds(), "cpu-s")
					p.kill()
					b.StartTimer()
				}
			})
		}
	}
}

func evict(b *testing.B, p *process) {
	logs, err := filepath.Glob(filepath.Join(datadir.ToWALDir(p.dataDir()), "*"))
	require.NoError(b, err)
	for _, path := range append(logs, datadir.ToBackendFileName(p.dataDir())) {
		f, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, f.Sync())
		require.NoError(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, f.Close())
	}
}

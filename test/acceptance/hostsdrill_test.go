package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	drillreport "requorum/internal/lab/drill/report"
	"requorum/internal/platform/hosts"
)

// killIn ends every process whose command line names the directory.
func killIn(dir string) {
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // the pattern is well formed
	for _, path := range lines {
		line, _ := os.ReadFile(path) // it may have ended
		if pid, err := strconv.Atoi(filepath.Base(filepath.Dir(path))); err == nil && strings.Contains(string(line), dir) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

func TestADrillJudgesAFleetOnPlainHostsThatSomethingElseBreaks(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	u.run("init", "--operator", "z1="+host+":5000", "--backup-url", t.TempDir(), "--endpoint", host+":{port}")
	u.serve(filepath.Join(u.dir, "operators", "op0"))
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, name := range []string{"z0r0m0", "z0r0m1", "z1r0m0", "z1r0m1", "z2r0m0"} {
		dir := filepath.Join(sites, name)
		u.run("join", dir, "--token-file", token, "--name", name, "--zone", name[:2], "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	scenario := u.file(`
fleet: {topology: {operators: 1}, rebalance: false, clusters: [{name: shop, layout: [z0, z0, z1]}]}
traffic: {writesPerSecond: 20}
groups: [{name: shop, data: 100KB}]
faults: [{at: 5s, do: kill, target: z0}]
steady: 3s
`)
	u.run("apply", "-f", u.file(u.run("drill", "fleet", scenario)))
	out, err := u.try("drill", scenario, "--dir", u.dir)
	require.Error(t, err)
	require.Contains(t, out, "--outside-faults")

	u.run("drill", scenario, "--dir", u.dir, "--load-only")
	require.Contains(t, must(t, u.etcdctl()("get", "preload/", "--prefix", "--keys-only")), "preload/000000097")
	start, result := time.Now().Add(12*time.Second).Truncate(time.Second), filepath.Join(t.TempDir(), "report.json")
	defer time.AfterFunc(time.Until(start)+5*time.Second, func() { killIn(filepath.Join(sites, "z0")) }).Stop()
	u.run("drill", scenario, "--dir", u.dir, "--outside-faults", "--start", fmt.Sprint(start.Unix()), "--json", result)
	r, err := drillreport.Load(result)
	require.NoError(t, err)
	shop := r.Clusters[0]
	require.True(t, shop.LostQuorum, "the drill knows which members were in z0")
	require.Len(t, shop.Generations, 2)
	require.Positive(t, shop.TwoVoters)
	require.LessOrEqual(t, shop.TwoVoters, shop.FullSize)
}

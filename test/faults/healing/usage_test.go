package healing

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/client"
	"requorum/internal/control/review"
)

func (p patient) used(name string) (c client.ClusterUsage) {
	var all client.Usage
	if out, err := p.try("usage", name, "--since", "2h", "-o", "json"); err == nil {
		require.NoError(p, json.Unmarshal([]byte(out), &all))
		c = all.Clusters[0]
	}
	return c
}

func TestUsageCountsEachCallOnceAndAgreesWithTheReport(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  clusters: [{name: lost, layout: [z0, z0, z1]}]
faults: [{at: 10s, do: kill, target: z0}]
`, cases{"lost": func(p patient) {
		var outages []review.Outage
		p.until("the report has the outage", func() bool {
			out, err := p.try("report", "lost", "-o", "json")
			return err == nil && json.Unmarshal([]byte(out), &outages) == nil && len(outages) > 0 && !outages[len(outages)-1].Ongoing
		})
		p.until("usage has it too", func() bool {
			u := p.used("lost")
			return u.DownSeconds >= outages[0].Seconds-1e-6 && u.Availability < 1
		})
		p.until("top shows its writes", func() bool {
			var top client.Top
			out, err := p.try("top", "-o", "json")
			return err == nil && json.Unmarshal([]byte(out), &top) == nil && slices.ContainsFunc(top.Clusters, func(c client.ClusterLoad) bool {
				require.InDelta(p, c.WriteMeanSeconds, c.QueueSeconds+c.DiskSeconds+c.PeersSeconds+c.MirrorSeconds, 1e-6)
				return c.WritesPerSecond > 0 && c.DiskSeconds > 0
			})
		})

		// The drill's own traffic does not go to this one.
		file := filepath.Join(p.TempDir(), "brief.yaml")
		require.NoError(p, os.WriteFile(file, []byte("clusters: [{name: brief}]"), 0o600))
		p.command("apply", "-f", file)
		brief := patient{p.T, p.ctx, p.d, "brief"}
		brief.whole()
		tenant := brief.dial("")
		var acknowledged, tried int64
		for ; acknowledged < 50; tried++ {
			if _, err := p.do(tenant, clientv3.OpPut(fmt.Sprint(tried), "v")); err == nil {
				acknowledged++
			}
			require.NoError(p, p.ctx.Err())
		}
		p.until("its writes are counted", func() bool { return p.used("brief").Writes >= acknowledged })
		p.command("delete", "brief", "--destroy-data")
		running, err := p.d.Fleet.Ps(p.ctx)
		require.NoError(p, err)
		for _, process := range running {
			if process.Role == "operator" && process.PID > 0 {
				require.NoError(p, syscall.Kill(process.PID, syscall.SIGKILL)) // the simulation starts it again
			}
		}
		var after client.ClusterUsage
		p.until("it is listed as deleted", func() bool {
			after = p.used("brief")
			return after.Deleted && after.Writes >= acknowledged && after.BackupBytes > 0
		})
		require.LessOrEqual(p, after.Writes, tried)
		require.Positive(p, after.ByteHours)
	}}.step(t))
}

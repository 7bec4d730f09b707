package healing

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestUpkeep(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  clusters:
    - {name: bloated, quota: 32MB, compaction: 1h}
    - {name: tuned, maxRequest: 3MiB, maxTxnOps: 300, watchProgress: 200ms, logLevel: warn}
    - {name: scraped}
    - {name: trusting}
    - {name: limited, limits: {watches: 40, writesPerSecond: 100000}}
traffic: {writesPerSecond: 60}
groups: [{name: scraped, generation: any}]
`, cases{"bloated": outgrowAndShrink, "tuned": useTuning, "limited": changeLimits, "trusting": changeClientCA, "scraped": scrapeWithNoQuorum}.step(t))
}

// Nobody defragments or disarms, and no member is restarted.
func outgrowAndShrink(p patient) {
	client, before := p.d.Client(p.name), p.members(drill.All)
	put := func() error {
		_, err := p.do(client, clientv3.OpPut("big", strings.Repeat("x", 1<<20)))
		return err
	}
	p.until("the quota is reached", func() bool { return errors.Is(put(), rpctypes.ErrNoSpace) })
	p.until("it is listed", func() bool { return strings.Contains(p.command("list", "--near-quota"), string(p.name)) })
	now, err := client.Get(p.ctx, "any")
	require.NoError(p, err)
	_, err = client.Compact(p.ctx, now.Header.Revision)
	require.NoError(p, err)
	p.until("it takes puts again", func() bool { return put() == nil })
	p.until("every member has shrunk", func() bool { return !strings.Contains(p.command("list", "--near-quota"), string(p.name)) })
	require.Equal(p, before, p.members(drill.All))
}

func useTuning(p patient) {
	tenant, err := p.d.Admin.Tenant(p.ctx, p.name)
	require.NoError(p, err)
	config, err := tenant.TLS()
	require.NoError(p, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config, MaxCallSendMsgSize: 10 << 20})
	require.NoError(p, err)
	defer client.Close()
	_, err = client.Put(p.ctx, "large", strings.Repeat("x", 5<<19))
	require.NoError(p, err)
	_, err = client.Put(p.ctx, "large", strings.Repeat("x", 3<<20+1))
	require.ErrorIs(p, err, rpctypes.ErrRequestTooLarge)
	_, err = client.Txn(p.ctx).Then(slices.Repeat([]clientv3.Op{clientv3.OpGet("k")}, 300)...).Commit()
	require.NoError(p, err)
	_, err = client.Txn(p.ctx).Then(slices.Repeat([]clientv3.Op{clientv3.OpGet("k")}, 301)...).Commit()
	require.ErrorIs(p, err, rpctypes.ErrTooManyOps)
	select {
	case news := <-client.Watch(p.ctx, "idle", clientv3.WithProgressNotify()):
		require.True(p, news.IsProgressNotify())
	case <-time.After(deadline): // the default is 10 minutes
		p.Fatal("an idle watch was told nothing")
	}
}

// Members start with their limits, and take new ones with no restart.
func changeLimits(p patient) {
	refused := func(m drill.Member) bool {
		client := p.dial(m.ClientURL)
		ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
		defer cancel()
		news := <-client.Watch(ctx, strings.Repeat("k", 50<<10), clientv3.WithCreatedNotify()) // its key counts as 51 watches
		return news.Err() != nil && strings.Contains(news.Err().Error(), "its cluster's limits allow")
	}
	before := p.members(drill.All)
	for _, m := range before {
		p.until("a watch is refused", func() bool { return refused(m) })
	}
	p.respecify(func(s *fleet.Spec) { s.Limits.Watches = 0 })
	for _, m := range before {
		p.until("the limit is lifted", func() bool { return !refused(m) })
	}
	p.respecify(func(s *fleet.Spec) { s.Limits.Watches = 45 })
	for _, m := range before {
		p.until("the limit is back", func() bool { return refused(m) })
	}
	require.Equal(p, before, p.members(drill.All))
	require.Contains(p, p.command("export"), "watches: 45")
}

// It follows the operator's list to a member, and finds every series that the dashboard draws.
func scrapeWithNoQuorum(p patient) {
	authority, err := p.d.Fleet.Authority()
	require.NoError(p, err)
	get := func(as pki.Identity, server pki.Role, url string) (int, string) {
		dir := pki.Dir(p.TempDir())
		require.NoError(p, authority.Issue(dir, as))
		creds, err := pki.Load(dir)
		require.NoError(p, err)
		client := rpc.NewClient(creds, server)
		defer client.CloseIdleConnections()
		reply, err := client.Get(url)
		require.NoError(p, err)
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		require.NoError(p, err)
		return reply.StatusCode, string(body)
	}
	viewer := pki.Identity{Role: pki.Viewer, Name: "prometheus"}
	operator := "https://" + p.d.Fleet.Layout().Operators[0].At(2)
	_, listed := get(viewer, pki.Operator, operator+"/members")
	var targets []struct {
		Targets []string
		Labels  struct{ Instance fleet.VolumeID }
	}
	require.NoError(p, json.Unmarshal([]byte(listed), &targets))
	survivor, others := p.leader(), p.members(drill.Followers)
	member := ""
	for _, target := range targets {
		if target.Labels.Instance == survivor.Volume {
			member = "https://" + target.Targets[0] + "/metrics"
		}
	}

	var own string
	p.until("the operator has timed its calls", func() bool {
		_, own = get(viewer, pki.Operator, operator+"/metrics")
		return strings.Contains(own, `requorum_cluster_p99_seconds{cluster="scraped"`)
	})

	p.pause()
	defer p.resume()
	require.NoError(p, p.d.Harm(p.ctx, others, func() error { signal(syscall.SIGSTOP, others...); return nil }))
	defer signal(syscall.SIGCONT, others...)
	var series string
	p.until("it says that it has no leader", func() bool {
		_, series = get(viewer, pki.Member, member)
		return strings.Contains(series, "\netcd_server_has_leader 0\n")
	})
	code, _ := get(pki.TenantOf(p.name, p.record().UID), pki.Member, member)
	require.Equal(p, http.StatusForbidden, code)

	for _, measured := range []string{`machine_bytes\{resource="disk",zone="z0"\}`, `machine_bytes\{resource="memory",zone="z0"\}`} {
		require.Regexp(p, `\nrequorum_`+measured+` [1-9]`, own)
	}
	dashboard, err := os.ReadFile("../../../deploy/dashboard.json")
	require.NoError(p, err)
	require.True(p, json.Valid(dashboard))
	for _, name := range regexp.MustCompile(`\b(etcd|requorum)_\w+`).FindAllString(string(dashboard), -1) {
		// Only a queue with steps in it has a series, and the simulation's gateways know no operator.
		if name != "requorum_waiting_steps" && !strings.HasPrefix(name, "requorum_gateway_") {
			require.Contains(p, series+own, "\n"+name, name)
		}
	}
}

package acceptance

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAFleetOnPlainHostsShowsItsWorkAndKeepsItsEvents(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	store, began := t.TempDir(), time.Now()
	u.run("init", "--operator", "a="+host+":5000", "--backup-url", store, "--endpoint", host+":{port}")
	operator := filepath.Join(u.dir, "operators", "op0")
	stopOperator := u.serve(operator, "--lease", "5s")
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	u.run("apply", "-f", u.file("clusters: [{name: shop}]"))
	u.await(message.Healthy, 1)
	api, err := client.Open(u.dir)
	require.NoError(t, err)
	defer api.Close()

	etcd, tried := u.client("shop"), int64(0)
	u.eventually(func(c *assert.CollectT) {
		tried++
		_, err := etcd.Do(t.Context(), clientv3.OpPut("k", "v"))
		require.NoError(c, err)
		top, err := api.Top(t.Context())
		require.NoError(c, err)
		require.Len(c, top.Clusters, 1)
		require.Positive(c, top.Clusters[0].WriteMeanSeconds)
	})
	requireWrites := func() {
		u.eventually(func(c *assert.CollectT) {
			used, err := api.Usage(t.Context(), began, time.Time{})
			require.NoError(c, err)
			require.Len(c, used.Clusters, 1)
			require.Equal(c, tried, used.Clusters[0].Writes+used.Clusters[0].Failed)
		})
	}
	requireWrites()
	_, err = api.Usage(t.Context(), began.Add(24*time.Hour), time.Time{})
	require.Equal(t, http.StatusBadRequest, statusOf(t, err))
	copies, err := api.Copies(t.Context())
	require.NoError(t, err)
	require.Empty(t, copies)

	creds, err := pki.Load(pki.Dir(filepath.Join(u.dir, "access", "viewer")))
	require.NoError(t, err)
	scraper := rpc.NewClient(creds, pki.Operator)
	defer scraper.CloseIdleConnections()
	for priority := range fleet.ClusterEvents + 5 {
		u.run("prioritize", "shop", fmt.Sprint(priority+1))
	}
	u.eventually(func(c *assert.CollectT) {
		reply, err := scraper.Get("https://" + host + ":5002/metrics")
		require.NoError(c, err)
		defer reply.Body.Close()
		series, err := io.ReadAll(reply.Body)
		require.NoError(c, err)
		require.Regexp(c, `\nrequorum_gateway_connections\{gateway="clients",.*\} [1-9]`, string(series))
		require.Regexp(c, `\nrequorum_machine_entries_total\{machine="in-a",zone="a"\} [1-9]`, string(series))
	})
	require.Contains(t, u.run("events", "shop"), "created with 3 members")
	u.eventually(func(c *assert.CollectT) {
		var trail []byte
		objects, _ := filepath.Glob(filepath.Join(store, "~operators", "*", "events", "*", "*.jsonl"))
		for _, path := range objects {
			lines, err := os.ReadFile(path)
			require.NoError(c, err)
			trail = append(trail, lines...)
		}
		require.Contains(c, string(trail), `"cluster":"shop","what":"created with 3 members"`)
	})

	stopOperator()
	stopOperator = u.serve(operator, "--lease", "5s")
	requireWrites()

	stopOperator()
	require.NoError(t, os.RemoveAll(filepath.Join(operator, "ledger")))
	u.serve(operator, "--lease", "10s")
	var said []byte
	u.eventually(func(c *assert.CollectT) {
		said, err = exec.CommandContext(t.Context(), u.binary, "ledger", "rebuild", "--accept-data-loss", "--reason", "its disk died", "--dir", u.dir).CombinedOutput()
		require.NoError(c, err, string(said))
	})
	require.Regexp(t, `op0 is at step \d of 5`, string(said))
}

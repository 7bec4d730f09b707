package acceptance

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// serve runs a part until the test ends, or it is stopped.
func (u user) serve(dir string, flags ...string) (stop func()) {
	cmd := exec.Command(u.binary, append([]string{"serve", dir, "--"}, flags...)...)
	printed := background(u.t, cmd)
	u.t.Cleanup(func() {
		if u.t.Failed() {
			u.t.Logf("%s:\n%s", dir, printed())
		}
	})
	return func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
}

// onHosts returns a user with no fleet yet, a loopback address of its own, and a directory for the parts.
func onHosts(t *testing.T) (u user, host, sites string) {
	u = user{t, drilltest.Binary(t), filepath.Join(t.TempDir(), "fleet")}
	drilltest.AwaitRoom(t)
	host = net.IPv4(127, 128+rand.N[byte](127), rand.N[byte](255), 1+rand.N[byte](254)).String() // one of eight million
	// Members end when their directories go, and must not be writing while those are removed.
	sites, err := os.MkdirTemp("", "requorum-hosts")
	require.NoError(t, err)
	t.Cleanup(func() { assert.Eventually(t, func() bool { return os.RemoveAll(sites) == nil }, patience, pollEvery) })
	return u, host, sites
}

// rebuildFromNothing starts a stopped operator again with only its keys, so that it has no word of what there is.
func (u user) rebuildFromNothing(operator string, flags ...string) {
	require.NoError(u.t, os.RemoveAll(filepath.Join(operator, "ledger")))
	require.NoError(u.t, os.RemoveAll(filepath.Join(operator, "hosts.json")))
	u.serve(operator, flags...)
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("ledger", "rebuild", "--accept-data-loss", "--reason", "its disk died")
		require.NoError(t, err, out)
	})
	u.run("list")
}

func TestARebuildFindsAClusterWithNoBackupWhoseMachinesAreSilent(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	store := t.TempDir()
	u.run("init", "--operator", "a="+host+":5000", "--backup-url", store, "--endpoint", host+":{port}")
	operator, flags := filepath.Join(u.dir, "operators", "op0"), []string{"--lease", "2s", "--backup-every", "0"}
	stops := []func(){u.serve(operator, flags...)}
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token, zones := u.file(u.run("token")), []string{"a", "b", "c"}
	for i, zone := range zones {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		stops = append(stops, u.serve(dir))
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	file := u.file("clusters: [{name: shop}]")
	// A file in the place of its directory keeps its record out of the store.
	require.NoError(t, os.WriteFile(filepath.Join(store, "shop"), nil, 0o600))
	u.run("apply", "-f", file)
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("explain", "shop")
		require.Contains(t, out, "stays shut until the backup store has its record")
	})
	require.NoError(t, os.Remove(filepath.Join(store, "shop")))
	u.await(message.Healthy, 1)
	must(t, u.etcdctl()("put", "greeting", "hello"))
	for _, stop := range stops {
		stop()
	}

	u.rebuildFromNothing(operator, flags...)
	u.await(message.Blocked, 1)
	for _, zone := range zones {
		u.serve(filepath.Join(sites, zone))
	}
	u.run("apply", "-f", file)
	u.await(message.Healthy, 1)
	u.eventually(func(t *assert.CollectT) {
		out, err := output(u.etcdctl()("get", "greeting"))
		require.NoError(t, err, out)
		require.Contains(t, out, "hello")
	})
}

func TestAnEmptiedStoreGivesNoNamesakeAfterARebuild(t *testing.T) {
	t.Parallel()
	u, host, _ := onHosts(t)
	store := t.TempDir()
	u.run("init", "--operator", "a="+host+":6500", "--backup-url", store, "--endpoint", host+":{port}")
	operator := filepath.Join(u.dir, "operators", "op0")
	stop := u.serve(operator, "--lease", "2s")
	var complete []string
	u.eventually(func(t *assert.CollectT) {
		complete, _ = filepath.Glob(filepath.Join(store, "~operators", "*", "complete.txt"))
		require.Len(t, complete, 1)
	})
	stop()
	require.NoError(t, os.RemoveAll(filepath.Join(store, "~operators")))

	u.rebuildFromNothing(operator, "--lease", "2s")
	out, err := u.try("apply", "-f", u.file("clusters: [{name: shop}]"))
	require.Error(t, err)
	require.Contains(t, out, strings.TrimPrefix(complete[0], store+"/"))
}

func TestAFleetOnPlainHostsOutlivesItsLedger(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	initial := []string{"init", "--operator", "a=" + host + ":5000", "--backup-url", t.TempDir(), "--endpoint", host + ":{port}"}
	u.run(initial...)
	out, err := u.try(initial...)
	require.Error(t, err)
	require.Contains(t, out, "only once")
	operator := filepath.Join(u.dir, "operators", "op0")
	stopOperator := u.serve(operator, "--lease", "2s")
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })

	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c", "d"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	u.run("apply", "-f", u.file("clusters: [{name: shop, layout: [a, b, c]}]"))
	u.await(message.Healthy, 1)
	etcdctl := u.etcdctl()
	must(t, etcdctl("put", "greeting", "hello"))

	u.run("drain", "a")
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("machines", "remove", "in-a")
		require.NoError(t, err, out)
	})

	dana := user{t, u.binary, filepath.Join(t.TempDir(), "dana")}
	u.run("credentials", "dana", "--role", "admin", "--out", dana.dir)
	hers := u.file(dana.run("token"))
	u.run("revoke", "admin/dana")
	u.eventually(func(t *assert.CollectT) {
		for _, args := range [][]string{{"list"}, {"join", filepath.Join(sites, "late"), "--token-file", hers, "--gateway"}} {
			out, _ := dana.try(args...)
			require.Contains(t, out, "was revoked")
		}
	})

	// Agents and members turn away whom the operators do, and so does a client's open connection end.
	ask := func(dir pki.Dir) error {
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		client := rpc.NewClient(creds, pki.Agent)
		defer client.CloseIdleConnections()
		_, err = api.GetInventory.Call(t.Context(), client, host+":5400", rpc.None{})
		return err
	}
	require.Equal(t, fleet.Denied, fleet.ReasonOf(ask(hosts.Site(filepath.Join(sites, "c")).Credentials())), "it gets as far as the call")
	u.eventually(func(t *assert.CollectT) {
		require.ErrorContains(t, ask(hosts.Site(filepath.Join(sites, "a")).Credentials()), "bad certificate")
		require.ErrorContains(t, ask(pki.Dir(filepath.Join(dana.dir, "access", "admin"))), "bad certificate")
	})
	leaked := report[access.Tenant](t, u, "env", "shop")
	pair, err := tls.LoadX509KeyPair(leaked.Cert, leaked.Key)
	require.NoError(t, err)
	config, err := leaked.TLS()
	require.NoError(t, err)
	config.GetClientCertificate, config.Certificates, config.NextProtos = nil, []tls.Certificate{pair}, []string{"http/1.1"}
	thief := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config}}
	watch := func() (*http.Response, error) {
		return thief.Post(leaked.Members[0]+"/v3/watch", "application/json", strings.NewReader(`{"create_request": {"key": "aw=="}}`))
	}
	var open *http.Response
	u.eventually(func(t *assert.CollectT) {
		open, err = watch() //nolint:bodyclose // below
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, open.StatusCode)
	})
	defer open.Body.Close()
	u.run("revoke", "--certificate", leaked.Cert)
	_, err = io.Copy(io.Discard, open.Body)
	require.False(t, os.IsTimeout(err), "its watch went on")
	u.eventually(func(t *assert.CollectT) {
		_, err := watch() //nolint:bodyclose // there is none
		require.ErrorContains(t, err, "bad certificate")
	})
	must(t, u.etcdctl()("put", "greeting", "hello"))

	stopOperator()
	u.rebuildFromNothing(operator, "--lease", "2s")
	u.await(message.Healthy, 1)
	u.eventually(func(t *assert.CollectT) {
		out, err := output(u.etcdctl()("get", "greeting"))
		require.NoError(t, err, out)
		require.Contains(t, out, "hello")
	})
	require.Contains(t, u.run("audit"), "its evidence was lost with the ledger")
	require.True(t, slices.ContainsFunc(report[[]hosts.MachineState](t, u, "machines"), func(m hosts.MachineState) bool { return m.ID == "in-d" && m.Volumes == 1 }))
}

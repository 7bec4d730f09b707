package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/message"
	"requorum/internal/lab/ownca"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// keepWriting uses etcd's own client, which reads its certificate for each connection and ca.pem only once. It repeats no
// write. Only etcd's own answers are excused, such as a time-out on a busy machine, since those came over a good connection.
func keepWriting(t *testing.T, tenant access.Tenant) (finish func()) {
	config, err := transport.TLSInfo{CertFile: tenant.Cert, KeyFile: tenant.Key, TrustedCAFile: tenant.CACert}.ClientConfig()
	require.NoError(t, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config, Logger: zap.NewNop()})
	require.NoError(t, err)
	put := func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		_, err := etcd.Put(ctx, "counter", "")
		if _, answered := errors.AsType[rpctypes.EtcdError](err); !answered {
			assert.NoError(t, err)
		}
	}
	put()
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; writing.Err() == nil; time.Sleep(pollEvery) {
			put()
		}
	})
	finish = sync.OnceFunc(func() {
		stop()
		writer.Wait()
		_ = etcd.Close()
	})
	t.Cleanup(finish)
	return finish
}

func TestACompanysAuthorityIsRotatedUnderLoadAndStaysRetired(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	root := ownca.New(t, "the company")
	intermediate := func() []string {
		ca := root.Intermediate("etcd")
		return []string{"--authority-cert", u.file(ca.PEM() + root.PEM()), "--authority-key", u.file(ca.KeyPEM())}
	}
	u.run(append([]string{"init", "--operator", "a=" + host + ":5000", "--backup-url", t.TempDir(), "--endpoint", host + ":{port}"}, intermediate()...)...)
	operator := filepath.Join(u.dir, "operators", "op0")
	stopOperator := u.serve(operator)
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	join := func(i int, zone string) (dir string) {
		dir = filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", u.file(u.run("token")), "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		return dir
	}
	for i, zone := range []string{"a", "b", "c"} {
		u.serve(join(i, zone))
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", u.file(u.run("token")), "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	u.run("apply", "-f", u.file("clusters: [{name: shop}]"))
	u.await(message.Healthy, 1)
	off := join(3, "d")
	tenant := report[access.Tenant](t, u, "env", "shop")
	stolen := user{t, u.binary, t.TempDir()}
	for _, name := range []string{"authority", "access"} {
		require.NoError(t, os.CopyFS(filepath.Join(stolen.dir, name), os.DirFS(filepath.Join(u.dir, name))))
	}
	finishWriting := keepWriting(t, tenant)

	u.run(append([]string{"authority", "rotate"}, intermediate()...)...)
	out, err := u.try("authority", "retire")
	require.Error(t, err)
	require.Contains(t, out, "requorum env shop")
	u.run("env", "shop")
	u.eventually(func(t *assert.CollectT) {
		_, _ = u.try("authority", "retire") // which has the client connect again
		require.Equal(t, []api.OldUser{{Kind: api.SilentMachine, Name: "in-d"}}, report[api.Authority](t, u, "authority", "status").Users)
	})
	u.run("authority", "retire", "--force")
	must(t, u.etcdctl()("put", "greeting", "hello"))
	finishWriting()

	opensNothing := func() {
		out, _ := stolen.try("list")
		require.Contains(t, out, "retired")
		out, _ = stolen.try("credentials", "eve", "--role", "admin", "--out", t.TempDir())
		require.Contains(t, out, "retired")
	}
	opensNothing()
	late := exec.Command(u.binary, "serve", off)
	printed := background(t, late)
	u.eventually(func(t *assert.CollectT) { require.Contains(t, printed(), "run `requorum join`") })
	_, _ = late.Process.Kill(), late.Wait()
	u.serve(join(3, "d"))
	u.eventually(func(t *assert.CollectT) {
		for _, m := range report[[]hosts.MachineState](t, u, "machines") {
			require.False(t, m.Silent, m.ID)
		}
	})

	stopOperator()
	require.NoError(t, os.Remove(filepath.Join(operator, "credentials", "revoked")))
	u.rebuildFromNothing(operator, "--lease", "2s")
	opensNothing()
	u.eventually(func(t *assert.CollectT) {
		out, err := output(u.etcdctl()("get", "greeting"))
		require.NoError(t, err, out)
		require.Contains(t, out, "hello")
	})
}

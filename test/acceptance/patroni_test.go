//go:build external

package acceptance

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// patroniConfig leaves every timing at its default.
const patroniConfig = `
scope: %[1]s
name: only
restapi: {listen: "%[2]s", connect_address: "%[2]s"}
etcd3: {hosts: ["%[3]s"], protocol: https, cacert: %[4]s/ca, cert: %[4]s/cert, key: %[4]s/key, username: root, password: secret}
bootstrap: {dcs: {}, initdb: [no-sync]}
watchdog: {mode: "off"}
postgresql:
  listen: "%[5]s"
  connect_address: "%[5]s"
  data_dir: %[4]s/data
  bin_dir: %[6]s
  pgpass: %[4]s/pgpass
  parameters: {unix_socket_directories: %[4]s, shared_buffers: 16MB}
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: unused}}
`

var portsTried atomic.Int32

// freeAddress is for a program that listens some seconds later. Its port is below those that the kernel
// hands out, so that no other test's server is given it meanwhile.
func freeAddress(t *testing.T) string {
	for {
		free, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 10000+os.Getpid()%200*100+int(portsTried.Add(1))))
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			require.NoError(t, free.Close())
			return free.Addr().String()
		}
	}
}

// startPatroni starts a PostgreSQL primary with no replica, and returns its log and its postmaster's file.
func (u user) startPatroni(scope string) (log func() string, pidFile string) {
	t, tenant := u.t, report[access.Tenant](u.t, u, "env", "shop")
	binaries, err := filepath.Glob("/usr/lib/postgresql/*/bin")
	require.NoError(t, err)
	require.NotEmpty(t, binaries, "it needs Debian's postgresql")
	dir, err := os.MkdirTemp("", "patroni") // another user can't enter the test's own
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	files := map[string][]byte{"config.yaml": fmt.Appendf(nil, patroniConfig,
		scope, freeAddress(t), strings.TrimPrefix(tenant.Endpoints[0], "https://"), dir, freeAddress(t), binaries[0])}
	for name, from := range map[string]string{"ca": tenant.CACert, "cert": tenant.Cert, "key": tenant.Key} {
		files[name], err = os.ReadFile(from)
		require.NoError(t, err)
	}
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	cmd := exec.Command("patroni", "config.yaml")
	cmd.Dir, cmd.Env = dir, []string{"PATH=/usr/bin:/bin", "HOME=" + dir}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		const nobody = 65534
		must(t, exec.Command("chown", "-R", fmt.Sprint(nobody), dir))
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	log = background(t, cmd)
	t.Cleanup(func() { // before it is killed, so that it stops PostgreSQL
		if t.Failed() {
			t.Log(log())
		}
		_, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()
	})
	return log, filepath.Join(dir, "data", "postmaster.pid")
}

func TestNoPatroniPrimaryStopsInAHotRecoveryOrARoll(t *testing.T) {
	t.Parallel()
	// Whether an outage hurts depends on where it falls in Patroni's loop, so the primaries are spread over it.
	const primaries, loop, lockLife = 12, 10 * time.Second, 30 * time.Second
	u := up(t, zonalShop)
	etcd := u.etcd()
	_, err1 := etcd.UserAdd(t.Context(), "root", "secret")
	_, err2 := etcd.UserGrantRole(t.Context(), "root", "root")
	_, err3 := etcd.AuthEnable(t.Context())
	login, err4 := etcd.Authenticate(t.Context(), "root", "secret")
	require.NoError(t, errors.Join(err1, err2, err3, err4))
	asRoot := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, login.Token)
	var logs []func() string
	var pidFiles []string
	for i := range primaries {
		log, pidFile := u.startPatroni(fmt.Sprint("db", i))
		logs, pidFiles = append(logs, log), append(pidFiles, pidFile)
		time.Sleep(loop / primaries)
	}
	u.eventually(func(t *assert.CollectT) {
		for _, log := range logs {
			require.Contains(t, log(), "the leader with the lock")
		}
	})
	// A postmaster's process ID and start time, and the revision at which its lock was taken.
	incumbents := func() (all []string) {
		for i, path := range pidFiles {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			lock, err := etcd.Get(asRoot, fmt.Sprintf("/service/db%d/leader", i), clientv3.WithKeysOnly())
			require.NoError(t, err)
			require.Len(t, lock.Kvs, 1)
			all = append(all, fmt.Sprint(strings.Split(string(text), "\n")[:3], lock.Kvs[0].CreateRevision))
		}
		return all
	}
	members := func() (pids []int) {
		for _, p := range report[[]sim.Process](t, u, "sim", "ps") {
			if p.Role == "member" {
				pids = append(pids, p.PID)
			}
		}
		return pids
	}
	before := incumbents()
	var earlier []int
	for _, log := range logs {
		earlier = append(earlier, len(log()))
	}
	u.loseTheZone()
	// A call that hangs on a dead member is logged only when it times out, so each primary must get round its loop again.
	rounds := func(log func() string) int { return strings.Count(log(), "the leader with the lock") }
	var done []int
	for _, log := range logs {
		done = append(done, rounds(log))
	}
	for i, log := range logs {
		u.eventually(func(t *assert.CollectT) { require.Greater(t, rounds(log), done[i]) })
		require.NotRegexp(t, "ERROR|WARNING", log()[earlier[i]:])
	}
	old := members()
	u.run("apply", "-f", u.file(strings.Replace(zonalShop, "name: shop", "name: shop, quota: 8GiB", 1)))
	u.eventually(func(t *assert.CollectT) {
		require.False(t, slices.ContainsFunc(members(), func(pid int) bool { return slices.Contains(old, pid) }))
	})
	time.Sleep(lockLife + loop)
	require.Equal(t, before, incumbents())
	for _, log := range logs {
		require.NotContains(t, strings.ToLower(log()), "demot")
	}
}

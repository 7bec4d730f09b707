package acceptance

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
)

// oldCluster is stock etcd, as somebody ran it before the fleet.
type oldCluster struct {
	u       user
	urls    []string
	members []*exec.Cmd
	// With TLS it has auth too, with the users root and app, whose passwords are their names.
	tls *tls.Config
	// from has the flags of `adopt start`.
	from []string
	root *clientv3.Client
	// filledTo is the revision that a mover's watch leaves out the history up to, or zero.
	filledTo int64
}

// ownEtcd builds the stock program of the etcd that members are made of.
func ownEtcd(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "etcd")
	must(t, exec.Command("go", "build", "-o", program, "go.etcd.io/etcd/server/v3"))
	return program
}

var oldHosts atomic.Uint32

func (u user) startOld(program string, size int, secure bool, more ...string) *oldCluster {
	o := u.launchOld(program, size, secure, more...)
	o.root = u.dial(o.urls, o.tls, "")
	u.eventually(func(t *assert.CollectT) { require.NoError(t, o.write()) })
	if secure {
		o.enableAuth()
	}
	return o
}

func (u user) launchOld(program string, size int, secure bool, more ...string) *oldCluster {
	t, o, scheme, dir := u.t, &oldCluster{u: u}, "http", u.t.TempDir()
	// A loopback address of its own keeps its ports free while a member restarts.
	host := net.IPv4(127, byte(128|os.Getpid()>>8), byte(os.Getpid()), byte(oldHosts.Add(1))).String()
	if secure {
		scheme = "https"
		signer, server, client := pki.Dir(filepath.Join(dir, "ca")), pki.Dir(filepath.Join(dir, "server")), pki.Dir(filepath.Join(dir, "client"))
		authority, err := pki.CreateAuthority(string(signer))
		require.NoError(t, err)
		require.NoError(t, authority.Issue(server, pki.Identity{Role: pki.Platform, Name: "etcd"}, host, "127.0.0.1"))
		require.NoError(t, authority.Issue(client, pki.TenantOf("old", "old").As("root")))
		o.tls, err = transport.TLSInfo{TrustedCAFile: client.CA(), CertFile: client.Cert(), KeyFile: client.Key()}.ClientConfig()
		require.NoError(t, err)
		more = append(more, "--cert-file", server.Cert(), "--key-file", server.Key(), "--trusted-ca-file", server.CA(), "--client-cert-auth",
			"--peer-cert-file", server.Cert(), "--peer-key-file", server.Key(), "--peer-trusted-ca-file", server.CA(), "--peer-client-cert-auth")
		o.from = []string{"--cacert", client.CA(), "--cert", client.Cert(), "--key", client.Key(), "--peer-cert", signer.Cert(), "--peer-key", signer.Key()}
	}
	var peers, founders []string
	for i := range size {
		o.urls, peers = append(o.urls, fmt.Sprint(scheme, "://", host, ":", 2400+i)), append(peers, fmt.Sprint(scheme, "://", host, ":", 2500+i))
		founders = append(founders, fmt.Sprint("old", i, "=", peers[i]))
	}
	token := rand.Text()
	for i := range size {
		o.members = append(o.members, exec.Command(program, append([]string{
			"--name", fmt.Sprint("old", i), "--data-dir", filepath.Join(dir, fmt.Sprint(i)), "--log-level", "warn",
			"--listen-client-urls", o.urls[i], "--advertise-client-urls", o.urls[i], "--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i],
			"--initial-cluster", strings.Join(founders, ","), "--initial-cluster-token", token,
		}, more...)...))
		o.start(i)
	}
	o.from = append(o.from, "--from", strings.Join(o.urls, ","))
	return o
}

func (o *oldCluster) start(i int) {
	o.members[i] = exec.Command(o.members[i].Path, o.members[i].Args[1:]...)
	log := background(o.u.t, o.members[i])
	o.u.t.Cleanup(func() {
		if text := log(); o.u.t.Failed() {
			o.u.t.Log(text[max(0, len(text)-1500):])
		}
	})
}

func (o *oldCluster) kill(i int) {
	require.NoError(o.u.t, o.members[i].Process.Kill())
	require.Error(o.u.t, o.members[i].Wait(), "it had ended by itself")
}

func (o *oldCluster) restartAfterCutover(i int) {
	require.NoError(o.u.t, o.members[i].Process.Kill())
	_ = o.members[i].Wait() // the cutover may have stopped it first
	o.start(i)
}

func (o *oldCluster) enableAuth() {
	ctx, ok := o.u.t.Context(), func(_ any, err error) { require.NoError(o.u.t, err) }
	for _, name := range []string{"root", "app"} {
		ok(o.root.UserAdd(ctx, name, name))
		ok(o.root.RoleAdd(ctx, name))
		ok(o.root.UserGrantRole(ctx, name, name))
	}
	ok(o.root.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite)))
	ok(o.root.AuthEnable(ctx))
}

func (o *oldCluster) write() error {
	ctx, cancel := context.WithTimeout(o.u.t.Context(), 3*time.Second)
	defer cancel()
	_, err := o.root.Put(ctx, "direct", "")
	return err
}

// requireAsItWas requires that it has only its own members, and takes writes.
func (o *oldCluster) requireAsItWas() {
	o.u.t.Helper()
	list, err := o.root.MemberList(o.u.t.Context())
	require.NoError(o.u.t, err)
	require.Len(o.u.t, list.Members, len(o.members))
	o.u.eventually(func(t *assert.CollectT) { require.NoError(t, o.write()) })
}

func (u user) dial(urls []string, config *tls.Config, login string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: urls, TLS: config, Username: login, Password: login, DialTimeout: patience, Logger: zap.NewNop()})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { _ = client.Close() })
	return client
}

// dialShop takes the flags of `env`.
func (u user) dialShop(login string, flags ...string) *clientv3.Client {
	tenant := report[access.Tenant](u.t, u, append([]string{"env", "shop"}, flags...)...)
	config, err := tenant.TLS()
	require.NoError(u.t, err)
	return u.dial(tenant.Endpoints, config, login)
}

// mover is an application that keeps working while its cluster moves. It records what it is told.
type mover struct {
	u       user
	working context.Context
	stop    context.CancelFunc
	writers sync.WaitGroup
	// after is the revision that its watch follows.
	after int64

	mu sync.Mutex
	// acknowledged has the revision of each key that was put. No key is put twice.
	acknowledged map[string]int64
	watched      map[string]int64
	failed       int
	longest      time.Duration
	longestAt    int64
	broken       []string
	// waits has each write that took over longWait. Those at the old address show whether it was the old cluster that stalled.
	waits []string
}

const longWait, toTheMillisecond = 200 * time.Millisecond, "15:04:05.000"

func (u user) newMover() *mover {
	m := &mover{u: u, acknowledged: map[string]int64{}, watched: map[string]int64{}}
	m.working, m.stop = context.WithCancel(u.t.Context())
	return m
}

// write puts keys, some under leases that run out or are revoked. With timed it counts failures and waits.
func (m *mover) write(c *clientv3.Client, timed bool, rest time.Duration) {
	name := rand.Text()[:6]
	m.writers.Go(func() {
		for i, last := 0, time.Now(); m.working.Err() == nil; i++ {
			ctx, cancel := context.WithTimeout(m.working, 10*time.Second)
			key := fmt.Sprint("app/kept/", name, "/", i)
			ops := []clientv3.Op{clientv3.OpPut(key, "paid"), clientv3.OpPut("app/last", key), clientv3.OpDelete(fmt.Sprint("app/brief/", name, "/", i-30))}
			var err error
			began := time.Now()
			if i%20 == 0 {
				var lease *clientv3.LeaseGrantResponse
				if lease, err = c.Grant(ctx, 5); err == nil {
					ops = append(ops, clientv3.OpPut(fmt.Sprint("app/brief/", name, "/", i), "", clientv3.WithLease(lease.ID)), clientv3.OpPut("app/expiring/"+key, "", clientv3.WithLease(lease.ID)))
				}
			}
			var reply *clientv3.TxnResponse
			if err == nil {
				reply, err = c.Txn(ctx).Then(ops...).Commit()
			}
			cancel()
			m.mu.Lock()
			if took := time.Since(began); took > longWait && err == nil {
				m.waits = append(m.waits, fmt.Sprintf("%s from %s (moved: %t, revision %d)", took.Round(time.Millisecond), began.Format(toTheMillisecond), timed, reply.Header.Revision))
			}
			if err == nil {
				m.acknowledged[key] = reply.Header.Revision
			} else if timed && m.working.Err() == nil {
				m.failed++
			}
			if err == nil && timed {
				if time.Since(last) > m.longest {
					m.longest, m.longestAt = time.Since(last), reply.Header.Revision
				}
				last = time.Now()
			}
			m.mu.Unlock()
			time.Sleep(rest)
		}
	})
}

func (m *mover) complain(format string, args ...any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.broken = append(m.broken, fmt.Sprintf(format, args...))
}

// hold makes one watch of all history, and renews one lease, and never makes either again.
func (m *mover) hold(c *clientv3.Client) {
	t := m.u.t
	lease, err := c.Grant(t.Context(), 45)
	require.NoError(t, err)
	_, err = c.Put(t.Context(), "app/held", "", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	renewals, err := c.KeepAlive(t.Context(), lease.ID)
	require.NoError(t, err)
	go func() {
		for range renewals {
		}
		m.complain("the lease was lost")
	}()
	go func() {
		var last int64
		for news := range c.Watch(t.Context(), "app/kept/", clientv3.WithPrefix(), clientv3.WithRev(m.after+1)) {
			if news.Err() != nil {
				m.complain("the watch ended: %v", news.Err())
			}
			for _, e := range news.Events {
				if e.Kv.ModRevision <= last {
					m.complain("the watch went back from revision %d to %d", last, e.Kv.ModRevision)
				}
				m.mu.Lock()
				m.watched[string(e.Kv.Key)], last = e.Kv.ModRevision, e.Kv.ModRevision
				m.mu.Unlock()
			}
		}
	}()
}

func (m *mover) count() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.acknowledged)
}

func (m *mover) awaitMore(n int) {
	m.u.t.Helper()
	goal := m.count() + n
	m.u.eventually(func(t *assert.CollectT) { require.GreaterOrEqual(t, m.count(), goal) })
}

// check stops the writers, and requires that a cluster has every write at the revision that it was given.
func (m *mover) check(c *clientv3.Client) {
	t := m.u.t
	t.Helper()
	m.awaitMore(20)
	m.stop()
	m.writers.Wait()
	all, err := c.Get(t.Context(), "app/kept/", clientv3.WithPrefix())
	require.NoError(t, err)
	stored := map[string]int64{}
	for _, kv := range all.Kvs {
		stored[string(kv.Key)] = kv.ModRevision
	}
	for key, revision := range m.acknowledged {
		require.Equal(t, revision, stored[key], key)
	}
	m.u.eventually(func(t *assert.CollectT) {
		m.mu.Lock()
		defer m.mu.Unlock()
		require.Empty(t, m.broken)
		for key, revision := range stored {
			require.Equal(t, revision, m.watched[key], "the watch of %s", key)
		}
	})
	held, err := c.Get(t.Context(), "app/held")
	require.NoError(t, err)
	require.Len(t, held.Kvs, 1)
	t.Logf("%d writes were acknowledged. At the new address %d failed, and the longest wait was %s, for revision %d",
		len(m.acknowledged), m.failed, m.longest.Round(time.Millisecond), m.longestAt)
	t.Log("long waits:", strings.Join(m.waits, "; "))
}

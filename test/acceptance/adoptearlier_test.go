//go:build external

package acceptance

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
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
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/adoption"
)

const (
	etcd35, etcd36 = "3.5.36", "3.6.18"
	// unpatched allows a transaction that those deny. So does mislabelled, but its version hides that, so only a comparison can show it.
	unpatched, mislabelled = "3.5.16", "3.5.16-as-3.5.36"
)

var buildEarlier = sync.OnceValues(func() (string, error) {
	cache, err := os.UserCacheDir()
	dir := filepath.Join(cmp.Or(os.Getenv("REQUORUM_TOOLS"), filepath.Join(cache, "requorum-tools")), "bin")
	if out, failure := output(exec.Command("../../scripts/stock-etcd", dir, etcd35, etcd36, unpatched, mislabelled)); failure != nil {
		return "", errors.Join(err, failure, errors.New(out))
	}
	return dir, nil
})

// earlier returns the path of etcd or etcdutl of one of those versions.
func earlier(t *testing.T, program, version string) string {
	dir, err := buildEarlier()
	require.NoError(t, err)
	return filepath.Join(dir, program+"-"+version)
}

var adoptMB = flag.Int("adopt-mb", 8, "the size of the database in TestAdoptEarlierVersions")

func TestAdoptEarlierVersions(t *testing.T) {
	t.Parallel()
	for version, size := range map[string]int{etcd35: 5, etcd36: 3} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			program := earlier(t, "etcd", version)
			u := up(t, emptyFleet)
			old := u.startOld(program, size, true, "--quota-backend-bytes", fmt.Sprint(8<<30))
			old.fill(*adoptMB << 20)
			began := time.Now()
			m := u.follow(old, "--members", fmt.Sprint(size))
			t.Logf("it caught up in %s", time.Since(began).Round(time.Second))
			u.cutOver(old, m)

			// The way back.
			saved, data := filepath.Join(t.TempDir(), "shop.db"), filepath.Join(t.TempDir(), "data")
			u.run("adopt", "export", "shop", saved, "--for", version[:3])
			must(t, exec.Command(earlier(t, "etcdutl", version), "snapshot", "restore", saved, "--data-dir", data, "--name", "old0", "--initial-cluster", "old0=http://localhost:2380"))
			back := u.dial(u.launchOld(program, 1, false, "--data-dir", data, "--quota-backend-bytes", fmt.Sprint(8<<30)).urls, nil, "app")
			for key, revision := range m.acknowledged {
				kept, err := back.Get(t.Context(), key)
				require.NoError(t, err)
				require.Equal(t, revision, kept.Kvs[0].ModRevision)
			}
			_, err := back.Put(t.Context(), "app/held", "still", clientv3.WithIgnoreLease())
			require.NoError(t, err)
		})
	}
}

func (o *oldCluster) fill(bytes int) {
	const keysAtOnce, valueBytes = 64, 3900 // which fills a page
	var writers errgroup.Group
	writers.SetLimit(8)
	for i := range bytes / (keysAtOnce * 4096) {
		writers.Go(func() error {
			var puts []clientv3.Op
			for k := range keysAtOnce {
				value := make([]byte, valueBytes)
				rand.Read(value)
				puts = append(puts, clientv3.OpPut(fmt.Sprint("bulk/", i, "/", k), string(value)))
			}
			_, err := o.root.Txn(o.u.t.Context()).Then(puts...).Commit()
			return err
		})
	}
	require.NoError(o.u.t, writers.Wait())
}

func TestAdoptionRefusesWhatWouldBeLost(t *testing.T) {
	t.Parallel()
	program := earlier(t, "etcd", mislabelled)
	u := up(t, emptyFleet)
	withV2 := u.startOld(program, 1, false, "--enable-v2")
	v2 := func(method string) {
		request, err := http.NewRequestWithContext(t.Context(), method, withV2.urls[0]+"/v2/keys/legacy?value=1", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	v2(http.MethodPut)
	u.requireExit(3, `v2 API, such as "/legacy"`, u.adoptStart(withV2)...)
	v2(http.MethodDelete)
	u.run(u.adoptStart(withV2)...)
	v2(http.MethodPut)
	u.requireExit(3, `v2 API, such as "/legacy"`, "adopt", "cutover", "shop")
	withV2.requireAsItWas()

	old := u.startOld(program, 1, true)
	_, err := old.root.RoleGrantPermission(t.Context(), "app", "blind", "", clientv3.PermissionType(clientv3.PermWrite))
	require.NoError(t, err)
	blind := u.dial(old.urls, old.tls, "app")
	u.run(u.adoptStart(old)...)
	_, err = blind.Txn(t.Context()).Then(clientv3.OpPut("blind", "", clientv3.WithPrevKV())).Commit()
	require.NoError(t, err)
	m := u.newMover() // each of whose writes differs too, by its revision
	m.write(blind, false, writerRest)
	m.awaitMore(20)
	u.requireExit(3, `the key "blind" differs`, "adopt", "cutover", "shop")
	m.stop()
	old.requireAsItWas()

	// The same, after the comparison of all keys.
	old = u.startOld(program, 3, true)
	_, err = old.root.RoleGrantPermission(t.Context(), "app", "blind", "", clientv3.PermissionType(clientv3.PermWrite))
	require.NoError(t, err)
	blind = u.dial(old.urls, old.tls, "app")
	u.run(u.adoptStart(old)...)
	u.run("adopt", "cutover", "shop", "--wait", "0")
	old.awaitVotes(1)
	_, err = blind.Txn(t.Context()).Then(clientv3.OpPut("blind", "", clientv3.WithPrevKV())).Commit()
	require.NoError(t, err)
	u.requireExit(3, `the key "blind" differs`, "adopt", "cutover", "shop")
	u.run("adopt", "abort", "shop")
	old.requireAsItWas()
}

// followWithBlindUser returns an old cluster whose copy has a backup, and a user who may only write the key "blind".
func (u user) followWithBlindUser(program string) (*oldCluster, *clientv3.Client) {
	old := u.startOld(program, 1, true)
	_, err := old.root.RoleGrantPermission(u.t.Context(), "app", "blind", "", clientv3.PermissionType(clientv3.PermWrite))
	require.NoError(u.t, err)
	blind := u.dial(old.urls, old.tls, "app")
	u.run(u.adoptStart(old)...)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "backup", "shop") })
	return old, blind
}

// etcd 3.5.16 lets a user who may only write ask for the previous value, and the copy's etcd would deny that as it applied it.
func TestAnEtcdThatChecksFewerRightsIsAdoptedOnlyWithAuthOff(t *testing.T) {
	t.Parallel()
	const advice = "upgrade every member to 3.5.30"
	program := earlier(t, "etcd", unpatched)
	u := up(t, emptyFleet)
	old := u.startOld(program, 1, true)
	u.requireExit(3, advice, u.adoptStart(old)...)
	old.requireAsItWas()

	_, err := old.root.AuthDisable(t.Context())
	require.NoError(t, err)
	u.run(u.adoptStart(old)...)
	_, err = old.root.AuthEnable(t.Context())
	require.NoError(t, err)
	u.eventually(func(t *assert.CollectT) { require.Equal(t, adoption.Aborted, u.adoption(t).Stage) })
	require.Contains(t, u.adoption(t).Cause.Detail, advice)
	old.requireAsItWas()
}

func TestAnAdoptionIsGivenUpIfAMemberGoesBackToAReleaseThatChecksFewerRights(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(earlier(t, "etcd", etcd35), 1, true)
	u.run(u.adoptStart(old)...)
	old.kill(0)
	old.members[0].Path = earlier(t, "etcd", unpatched)
	old.start(0)
	u.eventually(func(t *assert.CollectT) { require.Equal(t, adoption.Aborted, u.adoption(t).Stage) })
	require.Contains(t, u.adoption(t).Cause.Detail, "runs etcd "+unpatched)
}

func TestABusyCopyGivesABackupOnlyIfItHasLeftNoWriteOut(t *testing.T) {
	t.Parallel()
	program := earlier(t, "etcd", mislabelled)
	u := up(t, emptyFleet)
	old, blind := u.followWithBlindUser(program)
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for ; writing.Err() == nil; time.Sleep(writerRest) {
			_ = old.write() // or the next time
		}
	})
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "backup", "shop") })

	_, err := blind.Txn(t.Context()).Then(clientv3.OpPut("blind", "", clientv3.WithPrevKV())).Commit()
	require.NoError(t, err)
	var passed atomic.Bool
	u.eventually(func(t *assert.CollectT) { // a slow try is refused for being slow
		if out, err := u.try("backup", "shop"); err == nil {
			passed.Store(true)
		} else {
			require.Contains(t, out, "applied a write differently")
		}
	})
	require.False(t, passed.Load(), "a backup lacks an acknowledged write")
}

// Kubernetes runs on stock etcd. Its API server is restarted at the new address, and then never again.
func TestAdoptKubernetes(t *testing.T) {
	t.Parallel()
	program := earlier(t, "etcd", etcd36)
	u := up(t, emptyFleet)
	old := u.startOld(program, 3, false)
	var server atomic.Pointer[apiServer]
	first := u.startAPIServerOn("--etcd-servers", strings.Join(old.urls, ","))
	server.Store(&first)

	var count, failed atomic.Int64
	var longest time.Duration
	acknowledged, written := map[string]string{}, make(chan struct{})
	writing, stop := context.WithCancel(t.Context())
	go func() {
		defer close(written)
		for i, last := 0, time.Now(); writing.Err() == nil; i++ {
			var made configMap
			object := fmt.Sprintf(`{"metadata":{"name":"order-%d"}}`, i)
			if server.Load().call(writing, http.MethodPost, configMaps+"?timeout=5s", object, func(d *json.Decoder) error { return d.Decode(&made) }) == nil {
				acknowledged[made.Metadata.Name] = made.Metadata.ResourceVersion
				longest, last = max(longest, time.Since(last)), time.Now()
				count.Add(1)
			} else if writing.Err() == nil {
				failed.Add(1)
			}
			time.Sleep(writerRest)
		}
	}()
	createMore := func() {
		goal := count.Load() + 50
		u.eventually(func(t *assert.CollectT) { require.GreaterOrEqual(t, count.Load(), goal) })
	}
	createMore()
	u.run(u.adoptStart(old)...)
	moved := u.startAPIServer()
	server.Store(&moved)

	var watched atomic.Int64
	ended := make(chan error, 1)
	go func() {
		ended <- moved.call(t.Context(), http.MethodGet, configMaps+"?watch=true", "", func(d *json.Decoder) error {
			for ; ; watched.Add(1) {
				var event struct{ Type string }
				if err := d.Decode(&event); err != nil || event.Type != "ADDED" {
					return fmt.Errorf("event %q: %w", event.Type, err)
				}
			}
		})
	}()
	createMore()
	t.Log(u.run("adopt", "cutover", "shop"))
	createMore()
	stop()
	<-written

	var all struct{ Items []configMap }
	require.NoError(t, moved.call(t.Context(), http.MethodGet, configMaps, "", func(d *json.Decoder) error { return d.Decode(&all) }))
	stored := map[string]string{}
	for _, item := range all.Items {
		stored[item.Metadata.Name] = item.Metadata.ResourceVersion
	}
	require.Subset(t, stored, acknowledged)
	keys, err := u.dialShop("").Get(t.Context(), "/registry/configmaps/default/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, len(stored), keys.Count, "they are in the cluster, and not only in the server's cache")
	u.eventually(func(t *assert.CollectT) { require.EqualValues(t, len(stored), watched.Load()) })
	require.Empty(t, ended)
	require.Error(t, first.call(t.Context(), http.MethodPost, configMaps+"?timeout=2s", `{"metadata":{"name":"late"}}`, nil), "a server that stayed behind")
	t.Logf("%d objects were acknowledged, %d failed, and the longest wait was %s", len(acknowledged), failed.Load(), longest.Round(time.Millisecond))
}

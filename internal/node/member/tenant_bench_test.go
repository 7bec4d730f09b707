package member

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/wire/pki"
)

var largeMB = flag.Int("large-mb", 2000, "the size of the large database in BenchmarkTenant")

// BenchmarkTenant compares each kind of call with stock etcd, by each interface and on each shape of cluster.
func BenchmarkTenant(b *testing.B) {
	for _, shape := range []struct {
		name    string
		size    int
		prepare func(*tenant, *testing.B)
	}{
		{"plain", 3, nil}, {"auth", 3, (*tenant).logIn}, {"five", 5, nil}, {"large", 3, (*tenant).fill},
	} {
		b.Run("shape="+shape.name, func(b *testing.B) {
			tenants := []*tenant{{name: "stock", target: stock(b, shape.size, true)}, {name: "gate", target: ours(newCluster(b), shape.size, nil)}}
			var all [][]tenantCall
			for _, t := range tenants {
				if shape.prepare != nil {
					shape.prepare(t, b)
				}
				all = append(all, t.calls(b))
			}
			for n, call := range all[0] {
				for _, workers := range []int{1, 32} {
					for i, t := range tenants {
						b.Run(fmt.Sprintf("call=%s/clients=%d/etcd=%s", call.name, workers, t.name), func(b *testing.B) {
							t.time(b, workers, all[i][n].do)
						})
					}
				}
			}
		})
	}
}

type tenant struct {
	name string
	target
	token string
}

type tenantCall struct {
	name string
	do   func(i int) error
}

// logIn turns auth on, and makes every call that of an ordinary user.
func (t *tenant) logIn(b *testing.B) {
	admin, ctx := t.clients[0], b.Context()
	require.NoError(b, errors.Join(
		errOf(admin.RoleAdd(ctx, "app")), errOf(admin.RoleGrantPermission(ctx, "app", "/", "0", clientv3.PermissionType(clientv3.PermReadWrite))),
		errOf(admin.UserAdd(ctx, "app", "secret")), errOf(admin.UserGrantRole(ctx, "app", "app")),
		errOf(admin.UserAdd(ctx, "root", "secret")), errOf(admin.UserGrantRole(ctx, "root", "root")), errOf(admin.AuthEnable(ctx)),
	))
	login, err := admin.Authenticate(ctx, "app", "secret")
	require.NoError(b, err)
	t.token = login.Token
	for i, old := range t.clients {
		client, err := clientv3.New(clientv3.Config{Endpoints: old.Endpoints(), TLS: t.c.tenant.Client(pki.Member), Username: "app", Password: "secret", Logger: zap.NewNop()})
		require.NoError(b, err)
		b.Cleanup(func() { _ = client.Close() })
		t.clients[i] = client
	}
}

func (t *tenant) fill(b *testing.B) { preload(b, t.clients[0], *largeMB) }

func preload(b *testing.B, loader *clientv3.Client, megabytes int) {
	const batch = 100
	// With its key and its share of a page, a value takes about a third more.
	closedLoop(b, megabytes*750/batch, 16, func(int) error {
		var puts []clientv3.Op
		for range batch {
			puts = append(puts, clientv3.OpPut("/preload/"+rand.Text(), kilobyte()))
		}
		return errOf(loader.Txn(b.Context()).Then(puts...).Commit())
	})
}

func (t *tenant) calls(b *testing.B) []tenantCall {
	ctx, value := b.Context(), kilobyte()
	client := func(i int) *clientv3.Client { return t.clients[i%len(t.clients)] }
	name := func(i int) string { return fmt.Sprint("/k/", i%200) }
	encode := func(s string) string { return base64.StdEncoding.EncodeToString([]byte(s)) }
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: t.c.tenant.Client(pki.Member), MaxIdleConnsPerHost: 64}}
	post := func(i int, path, body string) error {
		request, _ := http.NewRequest(http.MethodPost, t.web[i%len(t.web)]+path, strings.NewReader(body)) // the URL is well formed
		if t.token != "" {
			request.Header.Set("Authorization", t.token)
		}
		reply, err := web.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return errOf(io.Copy(io.Discard, reply.Body))
	}
	put := func(i int) error { return errOf(client(i).Put(ctx, name(i), value)) }
	closedLoop(b, 200, 16, put)
	lease := t.c.tenantLease(client(0), 3600)
	return []tenantCall{
		{"get", func(i int) error { return errOf(client(i).Get(ctx, name(i))) }},
		{"page", func(i int) error {
			return errOf(client(i).Get(ctx, "/", clientv3.WithPrefix(), clientv3.WithLimit(100)))
		}},
		{"prefix", func(i int) error { return errOf(client(i).Get(ctx, "/k/", clientv3.WithPrefix())) }},
		{"renew", func(i int) error { return errOf(client(i).KeepAliveOnce(ctx, lease)) }},
		{"ttl", func(i int) error { return errOf(client(i).TimeToLive(ctx, lease)) }},
		{"json-get", func(i int) error { return post(i, "/v3/kv/range", fmt.Sprintf(`{"key":%q}`, encode(name(i)))) }},
		{"json-prefix", func(i int) error {
			return post(i, "/v3/kv/range", fmt.Sprintf(`{"key":%q,"range_end":%q}`, encode("/k/"), encode("/k0")))
		}},
		{"json-renew", func(i int) error { return post(i, "/v3/lease/keepalive", fmt.Sprintf(`{"ID":"%d"}`, lease)) }},
		{"json-put", func(i int) error {
			return post(i, "/v3/kv/put", fmt.Sprintf(`{"key":%q,"value":%q}`, encode(name(i)), encode(value)))
		}},
		{"put", put},
		{"grant", func(i int) error { return errOf(client(i).Grant(ctx, 3600)) }},
	}
}

func (t *tenant) time(b *testing.B, workers int, call func(int) error) {
	for warm := time.Now().Add(time.Second); time.Now().Before(warm); {
		closedLoop(b, 3*workers, workers, call)
	}
	cpu := t.cpu(b)
	var took []time.Duration
	for b.Loop() {
		took = append(took, closedLoop(b, 15*workers, workers, call)...)
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(took))/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric((t.cpu(b)-cpu).Seconds()*1e6/float64(len(took)), "cpu-µs/call")
}

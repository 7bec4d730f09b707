//go:build external

package acceptance

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
)

const configMaps = "/api/v1/namespaces/default/configmaps"

type apiServer struct {
	url, token, ca string
	client         *http.Client
}

type configMap struct {
	Metadata struct{ Name, ResourceVersion string }
}

// startAPIServer starts kube-apiserver on shop, once: nothing restarts it.
func (u user) startAPIServer() apiServer {
	tenant := report[access.Tenant](u.t, u, "env", "shop")
	return u.startAPIServerOn("--etcd-servers", strings.Join(tenant.Endpoints, ","), "--etcd-cafile", tenant.CACert, "--etcd-certfile", tenant.Cert, "--etcd-keyfile", tenant.Key)
}

func (u user) startAPIServerOn(etcd ...string) apiServer {
	t, own := u.t, pki.Dir(u.t.TempDir())
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(own, pki.Identity{Role: pki.Platform, Name: "kubernetes"}, "127.0.0.1"))
	ca, err := os.ReadFile(own.CA())
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(ca)
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, free.Close())

	s := apiServer{"https://" + free.Addr().String(), rand.Text(), own.CA(), &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}}
	log := background(t, exec.Command("kube-apiserver", append(etcd,
		"--bind-address=127.0.0.1", fmt.Sprint("--secure-port=", free.Addr().(*net.TCPAddr).Port), "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--tls-cert-file", own.Cert(), "--tls-private-key-file", own.Key(), "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file", own.Key(), "--service-account-signing-key-file", own.Key(),
		"--token-auth-file", u.file(s.token+",tester,1,system:masters\n"), "--authorization-mode=RBAC")...))
	t.Cleanup(func() {
		if text := log(); t.Failed() {
			t.Log(text[max(0, len(text)-6000):])
		}
	})
	u.eventually(func(t *assert.CollectT) {
		require.NoError(t, s.call(u.t.Context(), http.MethodGet, "/readyz", "", nil))
		require.NoError(t, s.call(u.t.Context(), http.MethodGet, "/api/v1/namespaces/default", "", nil))
	})
	return s
}

func (s apiServer) call(ctx context.Context, method, path, body string, read func(*json.Decoder) error) error {
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {"application/json"}}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	if read == nil {
		return nil
	}
	return read(json.NewDecoder(response.Body))
}

func TestKubeAPIServerThroughAZoneLoss(t *testing.T) {
	t.Run("three members", func(t *testing.T) { up(t, shopFleet).createThroughAZoneLoss() })
	t.Run("five members", func(t *testing.T) { up(t, shopOfFive).createThroughAZoneLoss() })
}

// createThroughAZoneLoss requires that no request fails.
func (u user) createThroughAZoneLoss() {
	const writers, eachSide = 4, 200
	t := u.t
	s := u.startAPIServer()
	list := func() (all struct {
		configMap
		Items []configMap
	}) {
		require.NoError(t, s.call(t.Context(), http.MethodGet, configMaps, "", func(d *json.Decoder) error { return d.Decode(&all) }))
		return all
	}
	var (
		mu           sync.Mutex
		acknowledged = map[string]string{} // name to resource version
		watched      = map[string][]string{}
		watchEnded   error
		group        sync.WaitGroup
	)
	// One watch, never made again, must carry every object.
	watch := configMaps + "?watch=true&resourceVersion=" + list().Metadata.ResourceVersion
	go func() {
		err := s.call(t.Context(), http.MethodGet, watch, "", func(d *json.Decoder) error {
			for {
				var event struct {
					Type   string
					Object configMap
				}
				if err := d.Decode(&event); err != nil || event.Type != "ADDED" {
					return fmt.Errorf("event %q: %w", event.Type, err)
				}
				mu.Lock()
				watched[event.Object.Metadata.Name] = append(watched[event.Object.Metadata.Name], event.Object.Metadata.ResourceVersion)
				mu.Unlock()
			}
		})
		mu.Lock()
		defer mu.Unlock()
		watchEnded = err
	}()
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	for w := range writers {
		group.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				var made configMap
				object := fmt.Sprintf(`{"metadata":{"name":"order-%d-%d"},"data":{"paid":"yes"}}`, w, i)
				if err := s.call(t.Context(), http.MethodPost, configMaps, object, func(d *json.Decoder) error { return d.Decode(&made) }); assert.NoError(t, err) {
					mu.Lock()
					acknowledged[made.Metadata.Name] = made.Metadata.ResourceVersion
					mu.Unlock()
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	count := func() int { mu.Lock(); defer mu.Unlock(); return len(acknowledged) }
	createMore := func() {
		goal := count() + eachSide
		u.eventually(func(t *assert.CollectT) { require.GreaterOrEqual(t, count(), goal) })
	}

	createMore()
	u.run("sim", "kill", "z0")
	killed := time.Now()
	u.await(message.Healthy, 2)
	createMore()
	t.Logf("%d more objects were created within %s of the fault", eachSide, time.Since(killed).Round(time.Millisecond))
	stop()
	group.Wait()

	stored := map[string]string{}
	for _, item := range list().Items {
		stored[item.Metadata.Name] = item.Metadata.ResourceVersion
	}
	require.Subset(t, stored, acknowledged)
	u.eventually(func(t *assert.CollectT) {
		mu.Lock()
		defer mu.Unlock()
		require.NoError(t, watchEnded)
		for name, version := range stored {
			require.Equal(t, []string{version}, watched[name], name)
		}
	})
	t.Logf("%d objects were acknowledged, and %d stored and watched", len(acknowledged), len(stored))
}

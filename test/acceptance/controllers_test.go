//go:build external

package acceptance

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const kubeconfig = `
apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
contexts: [{name: test, context: {cluster: test, user: test}}]
`

func TestKubernetesControllersKeepTheirLeasesInAHotRecovery(t *testing.T) {
	const leaseLife = 15 * time.Second
	u := up(t, zonalShop)
	s := u.startAPIServer()
	controllers, config := []string{"kube-controller-manager", "kube-scheduler"}, u.file(fmt.Sprintf(kubeconfig, s.url, s.ca, s.token))
	for _, name := range controllers {
		background(t, exec.Command(name, "--kubeconfig", config, "--secure-port=0"))
	}
	// One that fails to renew in time exits, and nothing restarts it.
	renewAfter := func(moment time.Time) (holders []string) {
		u.eventually(func(c *assert.CollectT) {
			holders = nil
			for _, name := range controllers {
				var lease struct {
					Spec struct {
						HolderIdentity, AcquireTime string
						RenewTime                   time.Time
					}
				}
				path := "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases/" + name
				require.NoError(c, s.call(t.Context(), http.MethodGet, path, "", func(d *json.Decoder) error { return d.Decode(&lease) }))
				require.True(c, lease.Spec.RenewTime.After(moment), "%s last renewed at %s", name, lease.Spec.RenewTime)
				holders = append(holders, lease.Spec.HolderIdentity+" since "+lease.Spec.AcquireTime)
			}
		})
		return holders
	}
	before := renewAfter(time.Now())
	u.loseTheZone()
	require.Equal(t, before, renewAfter(time.Now().Add(leaseLife)))
}

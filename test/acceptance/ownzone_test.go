package acceptance

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
)

// The client connects while its zone has no member, as it does whenever that one restarts.
func TestAClientComesToTheMemberInItsGatewaysZoneAndNoWriteFails(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	u.run("init", "--operator", "a="+host+":5000", "--backup-url", t.TempDir(), "--endpoint", host+":{port}")
	u.serve(filepath.Join(u.dir, "operators", "op0"))
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "own"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--zone", "own", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	u.run("apply", "-f", u.file("clusters: [{name: shop, layout: [a, b, own]}]"))
	u.await(message.Healthy, 1)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()

	killIn(filepath.Join(sites, "own"))
	client := u.etcd()
	u.put(client, "key")
	u.serve(filepath.Join(sites, "own"))
	for near := false; !near; time.Sleep(10 * time.Millisecond) {
		reply, err := client.Put(ctx, "key", "value")
		require.NoError(t, err)
		all, err := client.MemberList(ctx)
		require.NoError(t, err)
		for _, m := range all.Members {
			near = near || m.ID == reply.Header.MemberId && m.PeerURLs[0] > "https://"+host+":5700"
		}
	}
}

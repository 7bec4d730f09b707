package acceptance

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
)

func TestVerifyBlamesNeitherACopyNorAClusterWithNoGateway(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	u.run("init", "--operator", "a="+host+":5000", "--backup-url", t.TempDir(), "--endpoint", host+":{port}")
	u.serve(filepath.Join(u.dir, "operators", "op0"))
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("adopt", "start", "shop", "--from", u.startOld(ownEtcd(t), 1, false).urls[0])
	client, err := access.Open(u.dir)
	require.NoError(t, err)
	defer client.Close()
	u.eventually(func(c *assert.CollectT) {
		v, err := client.Verify(t.Context(), "shop")
		require.NoError(c, err)
		require.Equal(c, []any{false, true, 3}, []any{v.OK, v.NoGateway, v.Agreeing}, v.Problem)
		require.Contains(c, v.Problem, host)
	})
	u.run("adopt", "export", "shop", filepath.Join(t.TempDir(), "shop.db"), "--for", "3.7") // by a member's own address
	require.Contains(t, u.run("events", "shop"), "began an export")

	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	passes := func(follows bool) {
		u.eventually(func(c *assert.CollectT) {
			v := report[[]access.Verification](c, u, "verify")[0]
			require.Equal(c, []any{follows, !follows, 3}, []any{v.Follows, v.Wrote, v.Agreeing})
		})
	}
	passes(true)
	u.eventually(func(c *assert.CollectT) { u.mustRun(c, "adopt", "cutover", "shop") })
	passes(false)
}

package acceptance

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// In the end no operator is where any part was told, and no machine or gateway has been restarted.
func TestEveryOperatorReturnsOnANewHost(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	zones, args := []string{"a", "b", "c"}, []string{"init", "--backup-url", t.TempDir(), "--endpoint", host + ":{port}"}
	for i, zone := range zones {
		args = append(args, "--operator", fmt.Sprint(zone, "=", host, ":", 5000+10*i))
	}
	u.run(args...)
	var stops []func()
	for i := range zones {
		stops = append(stops, u.serve(filepath.Join(u.dir, "operators", fmt.Sprint("op", i))))
	}
	allVote := func(t *assert.CollectT) {
		for _, s := range report[[]ledger.Status](t, u, "ledger", "status") {
			require.Contains(t, []string{"leader", "follower"}, s.Role)
		}
	}
	u.eventually(allVote)
	token := u.file(u.run("token"))
	for i, zone := range zones {
		u.run("join", filepath.Join(sites, zone), "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(filepath.Join(sites, zone))
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	u.serve(filepath.Join(sites, "gateway"))
	out, err := u.try("operators", "replace", "op0", "--out", filepath.Join(sites, "op0"))
	require.Error(t, err)
	require.Contains(t, out, "still answers")

	parts := strings.SplitN(host, ".", 3)
	newHost := "127.127." + parts[2]
	for i, stop := range stops {
		name := fmt.Sprint("op", i)
		stop()
		replace := []string{"operators", "replace", name, "--host", newHost, "--out", filepath.Join(sites, name)}
		if i > 0 {
			replace = append(replace, "--zone", "d")
		}
		u.run(replace...)
		u.serve(filepath.Join(sites, name))
		u.eventually(allVote)
		if i == 0 {
			out, err := u.try("serve", filepath.Join(u.dir, "operators", name))
			require.Error(t, err)
			require.Contains(t, out, "has been replaced by one on "+newHost)
		}
		u.eventually(func(t *assert.CollectT) {
			for _, part := range append(zones, "gateway") {
				require.Len(t, rpc.MovesOf(hosts.Site(filepath.Join(sites, part)).Credentials()), 2*(i+1))
			}
		})
	}
	u.run("apply", "-f", u.file("clusters: [{name: shop}]"))
	u.await(message.Healthy, 1)
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, []fleet.OperatorID{"op1", "op2"}, report[api.Forecast](t, u, "whatif", "--lose", "d").OperatorsLost)
		require.Empty(t, report[api.Forecast](t, u, "whatif", "--lose", "b").OperatorsLost)
	})
	u.eventually(func(t *assert.CollectT) {
		out, err := output(u.etcdctl()("put", "greeting", "hello"))
		require.NoError(t, err, out)
	})
	u.run("join", filepath.Join(sites, "newcomer"), "--token-file", u.file(u.run("token")), "--gateway", "--name", "newcomer")
}

func TestOperatorsThatAllGetNewHostsAtOnceAreFound(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	names, args := []string{"op0", "op1", "op2"}, []string{"init", "--backup-url", t.TempDir(), "--endpoint", host + ":{port}"}
	for i := range names {
		args = append(args, "--operator", fmt.Sprint("z", i, "=", host, ":", 5000+10*i))
	}
	u.run(args...)
	var stops []func()
	for _, name := range names {
		stops = append(stops, u.serve(filepath.Join(u.dir, "operators", name)))
	}
	u.eventually(func(t *assert.CollectT) {
		floors, _ := filepath.Glob(filepath.Join(args[2], "~operators", "*", "*.floor")) // the pattern is well formed
		require.Len(t, floors, len(names))
	})
	machine := filepath.Join(sites, "machine")
	u.run("join", machine, "--token-file", u.file(u.run("token")), "--name", "m", "--zone", "z0", "--host", host, "--port", "5100")
	u.serve(machine)
	for _, stop := range stops {
		stop()
	}

	newHost := "127.127." + strings.SplitN(host, ".", 3)[2]
	for _, name := range names {
		u.run("operators", "replace", name, "--host", newHost, "--out", filepath.Join(sites, name))
	}
	for _, name := range names {
		u.serve(filepath.Join(sites, name))
	}
	u.eventually(func(t *assert.CollectT) {
		for _, part := range append(names, "machine") {
			require.Len(t, rpc.MovesOf(hosts.Site(filepath.Join(sites, part)).Credentials()), 2*len(names), part)
		}
		out, _ := u.try("ledger", "status") // it has no quorum
		require.Equal(t, len(names), strings.Count(out, "holds no replica"), out)
	})
}

package acceptance

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
)

// holders returns how many volumes and mirrors each pool's machines have.
func (h smallHosts) holders(t *assert.CollectT) map[fleet.Pool]int {
	held := map[fleet.Pool]int{}
	for _, m := range report[[]hosts.MachineState](t, h.user, "machines") {
		held[m.Pool] += m.Volumes + m.Mirrors
	}
	return held
}

func TestAClusterMovesIntoAPoolWithItsMirrors(t *testing.T) {
	t.Parallel()
	u, host, sites := onHosts(t)
	h := u.startSmallHosts(host, sites, 11000)
	h.run("apply", "-f", h.file("clusters: [{name: shop, mirror: all}]"))
	h.await(message.Healthy, 1)
	h.put(h.members(), "before")

	token, pooled := h.file(h.run("token")), h.file("clusters: [{name: shop, mirror: all, pool: gold}]")
	join := func(i int, zone string) {
		name := fmt.Sprint("gold-", i)
		dir := filepath.Join(sites, name)
		h.run("join", dir, "--token-file", token, "--name", name, "--zone", zone, "--host", host, "--port", fmt.Sprint(12000+100*i), "--capacity", "4", "--pool", "gold")
		h.serve(dir)
	}
	h.requireExit(3, "the pool gold has 0", "apply", "-f", pooled)
	for i, zone := range []string{"a", "a", "b"} {
		join(i, zone)
	}
	h.requireExit(3, "outside zone a", "apply", "-f", pooled)
	join(3, "c")
	h.eventually(func(t *assert.CollectT) { require.Equal(t, map[fleet.Pool]int{"": 6, "gold": 0}, h.holders(t)) })

	h.run("apply", "-f", pooled)
	h.eventually(func(t *assert.CollectT) { require.Equal(t, map[fleet.Pool]int{"": 0, "gold": 6}, h.holders(t)) })
	h.await(message.Healthy, 1)
	h.awaitOnlyKeys(h.members(), "before")
	h.requireExit(3, "counting only the pool gold", "drain", "gold-2", "gold-3")
}

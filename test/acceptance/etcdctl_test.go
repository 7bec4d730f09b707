package acceptance

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// etcdctl returns a way to run the stock client in a shell that has nothing but shop's exports.
func (u user) etcdctl() func(args ...string) *exec.Cmd {
	program, exports := strings.TrimSpace(must(u.t, exec.Command("go", "tool", "-n", "etcdctl"))), u.run("env", "shop")
	return func(args ...string) *exec.Cmd {
		cmd := exec.Command("sh", append([]string{"-c", exports + `exec "$@"`, "sh", program, "--command-timeout=1m", "--dial-timeout=1m"}, args...)...)
		cmd.Env = []string{}
		return cmd
	}
}

func TestStockEtcdctlThroughARecovery(t *testing.T) {
	t.Parallel()
	const leaseSeconds = 20
	u := up(t, shopFleet)
	etcdctl := u.etcdctl()
	lease := strings.Fields(must(t, etcdctl("lease", "grant", fmt.Sprint(leaseSeconds))))[1]
	background(t, etcdctl("lease", "keep-alive", lease))
	must(t, etcdctl("put", "held", "still", "--lease", lease))
	watched := background(t, etcdctl("watch", "--prefix", "order/", "--rev", "1"))

	var events, keys string
	order := func(i int) {
		key := fmt.Sprintf("order/%02d", i)
		must(t, etcdctl("put", key, "paid"))
		events, keys = events+"PUT\n"+key+"\npaid\n", keys+key+"\npaid\n"
	}
	allSeen := func(t *assert.CollectT) {
		// etcdctl also logs each retry, as a line of JSON.
		var lines strings.Builder
		for line := range strings.Lines(watched()) {
			if !strings.HasPrefix(line, "{") {
				lines.WriteString(line)
			}
		}
		require.Equal(t, events, lines.String())
	}
	for i := range 10 {
		order(i)
	}
	u.eventually(allSeen)

	u.run("sim", "kill", "z0")
	u.await(message.Healthy, 2)
	recovered := time.Now()
	require.GreaterOrEqual(t, report[[]review.Outage](t, u, "report")[0].Seconds, fleet.DefaultSuspectAfter.Seconds(), "the time of suspicion is downtime too")
	for i := range 10 {
		order(10 + i)
	}
	u.eventually(allSeen)
	require.Equal(t, keys, must(t, etcdctl("get", "--prefix", "order/")))

	// A new leader gives every lease its full time again, so only after that does it show that the
	// same keep-alive process is still being heard.
	time.Sleep(time.Until(recovered.Add((leaseSeconds + 5) * time.Second)))
	require.Equal(t, "held\nstill\n", must(t, etcdctl("get", "held")))
	must(t, etcdctl("lease", "revoke", lease))
	require.Empty(t, must(t, etcdctl("get", "held")))
}

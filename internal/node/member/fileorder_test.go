package member

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
)

// coldCopies is set in the environment of a member that takes its database not to be in memory.
const coldCopies = "TEST_COLD_COPIES"

func init() {
	if os.Getenv(coldCopies) != "" {
		orderOfCopy = sums.Copy.OrderOfFile
	}
}

func TestAColdCopyComesInTheFilesOrderOnlyIfTheFleetsVersionAllows(t *testing.T) {
	t.Parallel()
	for _, anyOrder := range []bool{false, true} {
		t.Run(fmt.Sprint(anyOrder), func(t *testing.T) { testAColdCopy(t, anyOrder) })
	}
}

func testAColdCopy(t *testing.T, anyOrder bool) {
	t.Parallel()
	c := newCluster(t)
	source := c.create(fleet.AsSource).runWith(coldCopies)
	serve(time.Hour, source)
	client := source.client()
	lease, err := client.Grant(c.context(), 600)
	require.NoError(t, err)
	c.put(client, "leased", "yes", clientv3.WithLease(lease.ID))
	var middle int64
	for round := range 4 {
		for i := range 40 {
			middle = c.put(client, fmt.Sprint("k", i*(round+1)%50), fmt.Sprint(round, strings.Repeat("x", 3000)))
		}
		if round < 3 {
			eventually(t, func() error { return errOf(client.Compact(c.context(), middle, clientv3.WithCompactPhysical())) })
		}
	}
	joiner := c.create(fleet.AsEmpty)
	log, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer log.Close()
	cmd := joiner.command()
	cmd.Stderr = log
	joiner.launch(cmd).await(func(s message.MemberState) bool { return s.Booted })
	fill := message.FillRequest{Identity: joiner.Identity, Sources: []fleet.Peer{{ID: source.Identity.Member, URLs: []string{source.Address.PeerURL()}}}, AnyOrder: anyOrder}
	require.NoError(t, errOf(api.Fill.Call(c.context(), c.operator, joiner.Address.Control, fill)))
	serve(time.Hour, source.join(joiner))
	logged, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.Contains(t, string(logged), fmt.Sprint("indexedMeanwhile=true inFileOrder=", anyOrder))
	for _, revision := range []int64{middle - 20, middle} {
		var both []string
		for _, p := range []*process{source, joiner} {
			eventually(t, func() error {
				reply, err := p.client().Get(c.context(), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
				if err == nil {
					both = append(both, fmt.Sprint(reply.Kvs))
				}
				return err
			})
		}
		require.Equal(t, both[0], both[1])
	}
	require.NoError(t, errOf(client.Revoke(c.context(), lease.ID)))
	require.Empty(t, c.get(joiner.client(), "leased"))
}

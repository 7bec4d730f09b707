package member

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// meter returns what reads one of the member's metrics, or sums those of one name. It connects at once, since a handshake
// has little time, and would otherwise compete with those of the crowd that the test wants to watch.
func (p *process) meter(name string) func() float64 {
	viewer := rpc.NewClient(p.c.issue(pki.Viewer, "test"), pki.Member)
	eventually(p.c.t, func() error {
		reply, err := viewer.Get("https://" + p.Address.Control + "/metrics")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		_, err = io.Copy(io.Discard, reply.Body)
		return err
	})
	return func() float64 { return p.metric(viewer, name) }
}

func (p *process) metric(viewer *http.Client, name string) (sum float64) {
	reply, err := viewer.Get("https://" + p.Address.Control + "/metrics")
	require.NoError(p.c.t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	require.NoError(p.c.t, err)
	found := regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (.+)$`).FindAllSubmatch(text, -1)
	require.NotEmpty(p.c.t, found)
	for _, line := range found {
		value, err := strconv.ParseFloat(string(line[1]), 64)
		require.NoError(p.c.t, err)
		sum += value
	}
	return sum
}

func TestAFollowerCatchesUpOnEntriesThatHaveLeftTheLeadersMemory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	leader, away := members[0], members[2]
	away.kill()
	database, err := os.Open(datadir.ToBackendFileName(away.dataDir())) // held open, so that no other file gets its number
	require.NoError(t, err)
	defer database.Close()
	const rounds, each, valueBytes = 8, 16, 256 << 10
	client, revision := leader.client(), int64(0)
	for range rounds {
		for i := range each {
			// The condition is false, so that only the log has the value. After an election its outcome is unknown.
			eventually(t, func() error {
				return errOf(client.Txn(c.context()).If(clientv3.Compare(clientv3.Version("k"), "<", 0)).Then(clientv3.OpPut("k", strings.Repeat("v", valueBytes))).Commit())
			})
			revision = c.put(client, "k", fmt.Sprint(i))
		}
		time.Sleep(pace.ChoreEvery)
	}
	heap := leader.meter("go_memstats_heap_alloc_bytes") // each reading makes garbage, so a collection comes
	require.Eventually(t, func() bool { return heap() < rounds*each*valueBytes }, soon, 10*time.Millisecond)

	away.run().await(func(s message.MemberState) bool { return int64(s.Revision) >= revision })
	before, err := database.Stat()
	require.NoError(t, err)
	after, err := os.Stat(database.Name())
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after), "it was sent a copy of the database")
}

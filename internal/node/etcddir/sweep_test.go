package etcddir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

const churnedBytes = 40 * 100 * 1000

// churned returns a stopped node that has overwritten 100 keys 40 times, and then compacted.
func churned(t *testing.T) (*node, fleet.Log) {
	n := alone(t, "a")
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(strings.Repeat("k", i+1), strings.Repeat("v", 1000)))
	}
	for range 40 {
		_, err := n.client.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
	_, err := n.client.Compact(t.Context(), 41, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	n.stop()
	return n, n.read().Log
}

func TestAReplayLeavesNoCompactedHistoryInItsFile(t *testing.T) {
	t.Parallel()
	n, log := churned(t)
	x, err := ReadExcerpt(n.dir, log.Base, log.Last, 2*churnedBytes)
	require.NoError(t, err)
	replay := func() *Replay {
		r, err := NewReplay("", "", t.TempDir())
		require.NoError(t, err)
		t.Cleanup(r.Close)
		require.NoError(t, r.Add(x, log.Last.Index))
		return r
	}
	restored, fresh := filepath.Join(t.TempDir(), "result.db"), newNode(t, "b")
	require.NoError(t, replay().Finish(restored, 0, false))
	rebuild := fresh.target(fleet.AsSource, 2, 2, fleet.Log{})
	rebuild.Replay = replay()
	fresh.become(rebuild)
	for _, path := range []string{restored, walfile.Locate(fresh.dir).DB()} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(churnedBytes/4), path)
		require.NoError(t, sums.Scrub(path))
	}
	require.Len(t, fresh.start().ready().get("k").Kvs, 100)
}

func TestAnOverrideLeavesItsSweepForTheMemberToResume(t *testing.T) {
	t.Parallel()
	n, log := churned(t)
	target := n.target(fleet.AsSource, 2, 2, log)
	target.Origin.MinRevision, target.Origin.Committed = 500, log.Last
	table, err := sums.Open(walfile.Locate(n.become(target).dir).DB())
	require.NoError(t, err)
	require.Equal(t, fleet.Revision(41), table.Heading().Swept)
}

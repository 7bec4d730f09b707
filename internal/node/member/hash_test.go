package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// Each copy is a cluster of one, so that a test can give them different histories.
func TestTheHashCoversKeysAndHistory(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const writes, compactAt = 3 * hashPage, 2 * hashPage
	history := func(odd int, compact ...clientv3.CompactOption) (before, after message.HashReply) {
		c := newCluster(t)
		p := c.form(1)[0]
		serve(time.Hour, p)
		client, ctx := p.client(), c.context()
		hash := func(at fleet.Revision) (message.HashReply, error) {
			return api.Hash.Call(ctx, c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity, Revision: at})
		}
		for i := range writes {
			// The first ten are overwritten by the next ten, and the last ten by each other.
			key := min(max(i, i%10+10), writes-10)
			c.put(client, fmt.Sprintf("%04d", key), fmt.Sprint(i == odd))
		}
		before, err := hash(0)
		require.NoError(t, err)
		require.NoError(t, errOf(client.Compact(ctx, compactAt, compact...)))
		require.NoError(t, errOf(client.Delete(ctx, "0", clientv3.WithPrefix())))
		after, err = hash(before.Revision)
		require.NoError(t, err)
		require.EqualValues(t, compactAt, after.Compacted)
		_, err = hash(compactAt - 1)
		require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
		return before, after
	}
	before, after := history(-1)
	for odd, outlivesCompaction := range map[int]bool{0: false, hashPage - 2: true, compactAt - 2: true, compactAt - 1: true, writes - 5: true, writes - 1: true} {
		otherBefore, otherAfter := history(odd, clientv3.WithCompactPhysical())
		require.Equal(t, before.Revision, otherBefore.Revision)
		require.NotEqual(t, before, otherBefore, "write %d", odd)
		require.Equal(t, outlivesCompaction, after != otherAfter, "write %d", odd)
	}
}

func TestTheHashIsTheSameOnceTheDatabaseCommits(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, ctx := p.client(), c.context()
	for _, value := range []string{"a", "b", "c"} {
		c.put(client, "k", value)
	}
	buffered, err := api.Hash.Call(ctx, c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity})
	require.NoError(t, err)
	eventually(t, func() error {
		if disk, err := etcddir.Read(p.dataDir()); err != nil || disk.Revision < buffered.Revision {
			return fmt.Errorf("the database has not committed: %w", err)
		}
		return nil
	})
	committed, err := api.Hash.Call(ctx, c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity})
	require.NoError(t, err)
	require.Equal(t, buffered, committed)
}

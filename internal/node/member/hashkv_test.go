package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestHashKVHashesTheCurrentKeysAfterACompactionAtZero(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.put(client, "k", "before")
	require.NoError(t, errOf(client.Compact(c.context(), 0, clientv3.WithCompactPhysical())))
	revision := c.put(client, "k", "after")
	current, err := client.HashKV(c.context(), p.Address.Client, 0)
	require.NoError(t, err)
	named, err := client.HashKV(c.context(), p.Address.Client, revision)
	require.NoError(t, err)
	require.Equal(t, named.Hash, current.Hash)
}

// etcd would answer with what the compaction hashed, which is given no values.
func TestHashKVAtACompactionsRevisionCoversTheValues(t *testing.T) {
	t.Parallel()
	hashOf := func(value string) uint32 {
		c := newCluster(t)
		p := c.form(1)[0]
		serve(time.Hour, p)
		client := p.client()
		revision := c.put(client, "k", value)
		require.NoError(t, errOf(client.Compact(c.context(), revision, clientv3.WithCompactPhysical())))
		reply, err := client.HashKV(c.context(), p.Address.Client, revision)
		require.NoError(t, err)
		return reply.Hash
	}
	require.NotEqual(t, hashOf("one"), hashOf("another"))
}

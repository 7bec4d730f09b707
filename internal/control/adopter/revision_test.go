package adopter

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
)

func TestOnlyARevisionThatBothHaveWholeCanDiffer(t *testing.T) {
	// A write that timed out may have been made, so each is repeated only while its key is missing.
	etcdWith := func(keys ...string) *clientv3.Client {
		etcd := newOldCluster(startLone(t).record.Source, 0)
		t.Cleanup(etcd.close)
		client, err := etcd.any()
		require.NoError(t, err)
		for _, key := range keys {
			patiently(t, func(c *assert.CollectT) {
				_, err := client.Txn(t.Context()).If(clientv3.Compare(clientv3.Version(key), "=", 0)).Then(clientv3.OpPut(key, "")).Commit()
				require.NoError(c, err)
			})
		}
		return client
	}
	old, fresh := etcdWith("first", "left out", "later"), etcdWith("first", "later", "last")
	differs := func(revision fleet.Revision) (bool, error) {
		err := compareRevision(t.Context(), old, fresh, revision)
		return errors.As(err, new(fatal)), err
	}
	patiently(t, func(c *assert.CollectT) {
		_, err := differs(2)
		require.NoError(c, err)
		found, err := differs(3)
		require.True(c, found, err)
	})
	patiently(t, func(c *assert.CollectT) {
		_, err := old.Compact(t.Context(), 3)
		require.ErrorContains(c, err, "compacted") // by an earlier try
	})
	for _, revision := range []fleet.Revision{2, 3} {
		found, err := differs(revision)
		require.Error(t, err)
		require.False(t, found, err)
	}
}

package member

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

// imported returns the first member of a cluster that begins with a database of stock etcd's.
func (c *cluster) imported(fill func(backend.Backend)) *process {
	path := filepath.Join(c.dir, "imported.db")
	be := backend.NewDefaultBackend(zap.NewNop(), path)
	tx := be.BatchTx()
	tx.LockOutsideApply()
	for _, bucket := range schema.AllBuckets {
		tx.UnsafeCreateBucket(bucket)
	}
	schema.UnsafeUpdateConsistentIndexForce(tx, 1000, 2)
	tx.Unlock()
	fill(be)
	require.NoError(c.t, be.Close())
	data, err := os.ReadFile(path)
	require.NoError(c.t, err)
	sum := sha256.Sum256(data)
	require.NoError(c.t, os.WriteFile(path, append(data, sum[:]...), 0o600))
	p := c.place(1)
	require.NoError(c.t, os.Mkdir(p.Volume, 0o700))
	require.NoError(c.t, etcddir.Rewrite(p.dataDir(), etcddir.Target{
		Kind: fleet.AsSource, IDs: walfile.IDsOf(p.Identity), Generation: 1, Name: string(p.Identity.Volume), PeerURL: p.Address.PeerURL(), Snapshot: path,
	}))
	p.writeManifest(volume.Manifest{Identity: p.Identity})
	return p
}

func TestEveryMemberGivesALeaseTheKeysThatNamedItWhileItWasMissing(t *testing.T) {
	t.Parallel()
	const missing, keys = -7, 70 // more than are read at once
	c := newCluster(t)
	booted := c.imported(func(be backend.Backend) {
		kv := mvcc.NewStore(zap.NewNop(), be, &lease.FakeLessor{}, mvcc.StoreConfig{})
		for i := range keys {
			kv.Put(fmt.Append(nil, "k", i), nil, missing)
		}
		kv.Put([]byte("kept"), nil, 8)
		kv.Put([]byte("kept too"), nil, missing)
		require.NoError(t, kv.Close())
	}).run()
	installed, restarted := booted.join(c.create(fleet.AsEmpty).run()), booted.join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, booted, installed, restarted)
	client := booted.client()
	c.put(client, "kept too", "with no lease")
	require.NoError(t, errOf(pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(c.context(), &pb.LeaseGrantRequest{ID: missing, TTL: 600})))
	restarted.kill()
	serve(time.Hour, restarted.run())
	require.NoError(t, errOf(client.Revoke(c.context(), missing)))
	for _, p := range []*process{booted, installed, restarted} {
		left, err := p.client().Get(c.context(), "k", clientv3.WithPrefix())
		require.NoError(t, err)
		require.EqualValues(t, 2, left.Count, p.Identity.Volume)
	}
}

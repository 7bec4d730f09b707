package contender

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"

	"requorum/internal/backup"
	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/volume"
)

var useSmallSegments = sync.OnceFunc(etcddir.UseSmallSegments)

// backUp saves a snapshot just before the traffic begins. At the fault it is as old as the traffic,
// which is the young end of a schedule of every five minutes.
func (c *cluster) backUp(ctx context.Context) error {
	stream, err := c.members[0].client.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer stream.Close()
	file, err := os.CreateTemp(c.dir, "snapshot")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, stream)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	c.backup, err = c.store.Put(ctx, backup.Cluster{Name: c.spec.Name, UID: fleet.ClusterUID(c.spec.Name)}, file.Name(), 0)
	return err
}

// restore is `etcdutl snapshot restore` of the backup, onto an empty volume.
func (c *cluster) restore(ctx context.Context, m *member) error {
	path := filepath.Join(c.volumeDir(m), "snapshot")
	if err := c.store.Fetch(ctx, c.backup, path); err != nil {
		return err
	}
	defer c.work.Go(func() { c.fail(os.Remove(path)) })
	useSmallSegments()
	// The download was checked as it came, so the best case does not read it again for that.
	return snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: path, OutputDataDir: volume.DataDir(c.volumeDir(m)), SkipHashCheck: true,
		Name: string(m.volume), PeerURLs: []string{m.peerURL}, InitialCluster: initialCluster([]*member{m}), InitialClusterToken: "restored",
	})
}

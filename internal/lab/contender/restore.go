package contender

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"
	"gocloud.dev/blob"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/world"
	"requorum/internal/node/backup"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

var useSmallSegments = sync.OnceFunc(walfile.UseSmallSegments)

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

// restore is `etcdutl snapshot restore` of the backup, onto an empty volume. Its best case has the download
// and the copy overlap fully, so it ends when the volume could have taken the bytes, or when they do if later.
func (c *cluster) restore(ctx context.Context, m *member) error {
	began, path := time.Now(), filepath.Join(c.fleet.MachineDir(m.machine).State(), string(m.volume)+".snapshot")
	if err := c.download(ctx, path); err != nil {
		return err
	}
	defer c.work.Go(func() { c.fail(os.Remove(path)) })
	useSmallSegments()
	// The best case trusts the store, and does not read the download again to check it.
	err := snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
		SnapshotPath: path, OutputDataDir: volume.DataDir(c.volumeDir(m)), SkipHashCheck: true,
		Name: string(m.volume), PeerURLs: []string{m.peerURL}, InitialCluster: initialCluster([]*member{m}), InitialClusterToken: "restored",
	})
	if rate := world.Of(c.fleet.Layout().File.World).VolumeRate; err == nil && rate > 0 {
		pause(ctx, time.Duration(float64(c.backup.Bytes)/rate*float64(time.Second))-time.Since(began))
	}
	return err
}

// download fetches the backup to the machine's own disk, on enough streams to fill the store's whole rate.
func (c *cluster) download(ctx context.Context, path string) error {
	const streams, partBytes = 16, 16 << 20
	bucket, err := blob.OpenBucket(ctx, c.fleet.BackupURL())
	if err != nil {
		return err
	}
	defer bucket.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(streams)
	for at := int64(0); at < c.backup.Bytes; at += partBytes {
		group.Go(func() error {
			part, err := bucket.NewRangeReader(ctx, c.backup.Key, at, partBytes, nil)
			if err != nil {
				return err
			}
			_, err = io.Copy(io.NewOffsetWriter(file, at), part)
			return errors.Join(err, part.Close())
		})
	}
	return errors.Join(group.Wait(), file.Close())
}

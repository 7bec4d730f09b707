package member

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestADownloadThatStallsAndADefragmentationHangNoMember(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.put(client, "large", strings.Repeat("v", 1<<20))
	narrow, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(c.tenant.Client(pki.Member))), grpc.WithInitialWindowSize(1<<16))
	require.NoError(t, err)
	defer narrow.Close()
	endless, end := context.WithCancel(t.Context())
	defer end()
	stalled, err := pb.NewMaintenanceClient(narrow).Snapshot(endless, &pb.SnapshotRequest{})
	require.NoError(t, firstOf(stalled, err))
	defragmented := make(chan error, 1)
	go func() {
		defragmented <- errOf(pb.NewMaintenanceClient(p.dial(c.tenant)).Defragment(c.context(), &pb.DefragmentRequest{}))
	}()
	for range 20 {
		c.put(client, "k", "v")
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, <-defragmented)
	eventually(t, func() error { // the download has been ended, and has let go of the old file
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.cmd.Process.Pid))
		for _, fd := range open {
			if path, _ := os.Readlink(fd); strings.HasSuffix(path, "/db (deleted)") {
				return errors.New("the old file is still open")
			}
		}
		return nil
	})
	for err == nil {
		_, err = stalled.Recv()
	}
	require.ErrorContains(t, err, "has stopped reading")
}

func TestAMemberThatCaughtUpBySnapshotServesAnIdleCluster(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	members[2].kill()
	client, ctx := members[0].client(), c.bulkContext()
	var load errgroup.Group
	load.SetLimit(200)
	for i := range minKeptEntries + 500 {
		load.Go(func() error {
			return pace.Poll(ctx, func() (bool, error) { return errOf(client.Put(ctx, fmt.Sprint(i), "v")) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())
	serve(time.Hour, members[2].run())
	members[2].await(func(s message.MemberState) bool { return s.Revision > minKeptEntries })
	c.put(members[2].client(), "k", "v")
}

func TestNoDownloadHoldsOffTheOperatorsDefragmentation(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	for range 70 {
		c.put(client, "large", strings.Repeat("v", 1<<20))
	}
	require.NoError(t, errOf(client.Compact(c.context(), c.put(client, "large", ""), clientv3.WithCompactPhysical())))
	eventually(t, func() error {
		c.put(client, "k", "v")
		if s := p.status(); !(fleet.Room{File: s.DbSize, Used: s.DbSizeInUse}).HalfFree() {
			return errors.New("the pages are not free yet")
		}
		return nil
	})

	p.downloadSlowly()
	stalled, err := api.SnapshotMember.Open(t.Context(), c.agent, p.Address.Control, p.Identity)
	require.NoError(t, err)
	defer stalled.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*soon)
	defer cancel()
	require.NoError(t, errOf(api.Defragment.Call(ctx, c.operator, p.Address.Control, p.Identity)))
	require.Less(t, p.status().DbSize, int64(1<<20))
}

// downloadSlowly reads a part of a snapshot each second, until the test ends.
func (p *process) downloadSlowly() {
	t := p.c.t
	narrow, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(p.c.tenant.Client(pki.Member))), grpc.WithInitialWindowSize(1<<16))
	require.NoError(t, err)
	t.Cleanup(func() { _ = narrow.Close() })
	slow, err := pb.NewMaintenanceClient(narrow).Snapshot(t.Context(), &pb.SnapshotRequest{})
	require.NoError(t, firstOf(slow, err))
	go func() {
		for errOf(slow.Recv()) == nil {
			time.Sleep(time.Second)
		}
	}()
}

// saved returns the file of a snapshot that has its hash and proves itself.
func saved(t *testing.T, download io.Reader) string {
	all, err := io.ReadAll(download)
	require.NoError(t, err)
	db, path := all[:len(all)-sha256.Size], filepath.Join(t.TempDir(), "saved")
	require.Equal(t, [sha256.Size]byte(all[len(db):]), sha256.Sum256(db))
	require.NoError(t, errors.Join(os.WriteFile(path, db, 0o600), sums.Scrub(path)))
	return path
}

// The client reads only as much as keeps its download alive, until both defragmentations have ended.
func TestNoDownloadHoldsOffATenantsDefragmentation(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, client := servingAlone(t)
	for range 40 {
		c.put(client, "large", strings.Repeat("v", 1<<20))
	}
	ctx, endpoint := c.context(), client.Endpoints()[0]
	download, err := c.client(endpoint).SnapshotWithVersion(ctx)
	require.NoError(t, err)
	defragmented := make(chan error, 1)
	go func() {
		defragmented <- errors.Join(errOf(client.Put(ctx, "later", "")), errOf(client.Compact(ctx, 42, clientv3.WithCompactPhysical())),
			errOf(client.Defragment(ctx, endpoint)), errOf(client.Defragment(ctx, endpoint)))
	}()
	var begun bytes.Buffer
	for ; len(defragmented) == 0; time.Sleep(100 * time.Millisecond) {
		require.NoError(t, errOf(io.CopyN(&begun, download.Snapshot, 8<<10)))
	}
	require.NoError(t, <-defragmented)
	status, err := client.Status(ctx, endpoint)
	require.NoError(t, err)
	require.Less(t, status.DbSize, int64(10<<20))
	table, err := sums.Read(saved(t, io.MultiReader(&begun, download.Snapshot)))
	require.NoError(t, err)
	require.EqualValues(t, 41, table.Heading().Revision)
}

func TestNoDownloadOrBackupHasACheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.tenantLease(client, 3600)
	logged := func(path string) (left int64, _ error) {
		err := boltfile.View(path, func(f *boltfile.File) error {
			return f.Locate(schema.Lease.String(), func(_, value []byte, _ int64) error {
				var l leasepb.Lease
				err := proto.Unmarshal(value, &l)
				left = l.RemainingTTL
				return err
			})
		})
		return left, err
	}
	require.Eventually(t, func() bool {
		left, err := logged(datadir.ToBackendFileName(p.dataDir()))
		return err == nil && left > 0
	}, 2*soon, 100*time.Millisecond)

	download, err := client.SnapshotWithVersion(c.context())
	require.NoError(t, err)
	tenants := saved(t, download.Snapshot)
	backup, err := api.SnapshotMember.Open(t.Context(), c.agent, p.Address.Control, p.Identity)
	require.NoError(t, err)
	defer backup.Close()
	for _, path := range []string{tenants, saved(t, backup)} {
		left, err := logged(path)
		require.NoError(t, err)
		require.Zero(t, left)
	}
}

func TestASecondDefragmentationWithNoRoomSaysWhatHoldsItOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	cmd := p.command()
	cmd.Env = append(cmd.Env, cramped+"=1")
	p.launch(cmd).state()
	serve(time.Hour, p)
	client := p.client()
	for range 10 {
		c.put(client, "large", strings.Repeat("v", 1<<20))
	}
	defragment := func() error { return errOf(client.Defragment(c.context(), p.Address.ClientURL())) }
	t.Run("during a download", func(t *testing.T) {
		slow := *c
		slow.t = t
		(&process{Config: p.Config, c: &slow}).downloadSlowly()
		require.NoError(t, defragment())
		require.ErrorContains(t, defragment(), "a snapshot that is being downloaded")
	})
	eventually(t, defragment)
}

func TestOnlyAMemberThatHasNotOpenedGivesItsFirstDatabase(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	export := func() error {
		stream, err := api.ExportMember.Open(c.context(), c.agent, p.Address.Control, p.Identity)
		if err == nil {
			defer stream.Close()
			_, err = io.Copy(io.Discard, stream)
		}
		return err
	}
	eventually(t, export)
	serve(time.Hour, p)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(export()))
}

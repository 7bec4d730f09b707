package member

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestADownloadThatStallsAndADefragmentationHangNoMember(t *testing.T) {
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
	require.NoError(t, firstOf(pb.NewMaintenanceClient(narrow).Snapshot(endless, &pb.SnapshotRequest{})))
	defragmented := make(chan error, 1)
	go func() {
		defragmented <- errOf(pb.NewMaintenanceClient(p.dial(c.tenant)).Defragment(c.context(), &pb.DefragmentRequest{}))
	}()
	for range 20 {
		c.put(client, "k", "v")
		time.Sleep(10 * time.Millisecond)
	}
	require.NoError(t, <-defragmented, "it runs once the download has been ended")
}

func TestAMemberThatCaughtUpBySnapshotServesAnIdleCluster(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	members[2].kill()
	client, ctx := members[0].client(), c.context()
	var load errgroup.Group
	load.SetLimit(200)
	for i := range minKeptEntries + 500 {
		load.Go(func() error {
			return poll(ctx, func() (bool, error) { return errOf(client.Put(ctx, fmt.Sprint(i), "v")) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())
	serve(time.Hour, members[2].run())
	members[2].await(func(s message.MemberState) bool { return s.Revision > minKeptEntries })
	c.put(members[2].client(), "k", "v")
}

func TestNoDownloadHoldsOffTheOperatorsDefragmentation(t *testing.T) {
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

func TestNoDownloadHoldsOffATenantsDefragmentation(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	for range 4 {
		c.put(p.client(), "large", strings.Repeat("v", 1<<20))
	}
	maintenance := pb.NewMaintenanceClient(p.dial(c.tenant))
	require.NoError(t, errOf(maintenance.Defragment(c.context(), &pb.DefragmentRequest{})))
	p.downloadSlowly()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	err := errOf(maintenance.Defragment(ctx, &pb.DefragmentRequest{}))
	if deadline, _ := ctx.Deadline(); err != nil && time.Until(deadline) < time.Second { // either side may give up first
		err = fmt.Errorf("it waited for the download: %w", err)
	}
	known.Bug{Name: "a-tenants-defragmentation-waits", Symptom: "waited for the download"}.Sometimes(t, err)
}

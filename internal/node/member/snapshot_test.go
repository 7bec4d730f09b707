package member

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/message"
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

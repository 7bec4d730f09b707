package acceptance

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// revisionAt is that of a read which needs no quorum.
func revisionAt(t *testing.T, c *clientv3.Client) (int64, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	reply, err := c.Get(ctx, "k", clientv3.WithSerializable())
	if err != nil {
		return 0, err
	}
	return reply.Header.Revision, nil
}

func TestAfterACutoverTheOldMembersAnswerNobody(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(ownEtcd(t), 3, false)
	u.run(u.adoptStart(old)...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	watches, err := pb.NewWatchClient(old.root.ActiveConnection()).Watch(ctx, grpc.WaitForReady(true))
	require.NoError(t, err)

	shop := u.dialShop("")
	var before, after *clientv3.PutResponse
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		before, err = old.root.Put(ctx, "k", "old")
		require.NoError(t, err)
	})
	u.run("adopt", "cutover", "shop", "--wait", "0")
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		after, err = shop.Put(ctx, "k", "new")
		require.NoError(t, err)
		require.NotEqual(t, before.Header.ClusterId, after.Header.ClusterId)
	})
	_, err = revisionAt(t, old.root)
	require.Error(t, err, "an old member gave a stale read")

	u.run("adopt", "cutover", "shop")
	_, err = watches.Recv()
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "a watch at the old address stays silent")
	u.requireExit(3, "copied nothing", u.adoptStart(old)...)
	for i, url := range old.urls {
		stayer := u.dial([]string{url}, nil, "")
		process := old.members[i].Process
		overdue := time.AfterFunc(patience, func() { _ = process.Kill() }) // which fails the wait
		require.NoError(t, old.members[i].Wait(), "it stops by itself")
		overdue.Stop()
		old.start(i)
		_, err := revisionAt(t, stayer)
		require.Error(t, err, "it serves again after a restart")
	}
}

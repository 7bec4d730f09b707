package member

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

// The calls are sent once auth is on, to a member that has yet to hear of that.
func TestAMemberThatIsBehindAdmitsNoChangeThatAuthForbids(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	ctx, first, behind := c.context(), members[0].client(), members[2]
	c.enableAuth(first)
	root, conn := members[0].dial(c.user("root")), behind.dial(c.tenant)
	kv, auth := pb.NewKVClient(conn), pb.NewAuthClient(root)
	for range 3 {
		old := members[0].login()
		eventually(t, func() error { return errOf(kv.Range(old, &pb.RangeRequest{Key: key})) })
		eventually(t, func() error { return errOf(auth.AuthDisable(ctx, &pb.AuthDisableRequest{})) })
		revision := c.put(behind.client(), "other", "v")
		behind.signal(syscall.SIGSTOP)
		for range 20 { // so that it takes a while to catch up
			c.put(first, "other", strings.Repeat("v", 1<<19))
		}
		eventually(t, func() error { return errOf(auth.AuthEnable(ctx, &pb.AuthEnableRequest{})) })
		var calls sync.WaitGroup
		calls.Go(func() { assert.Error(t, errOf(kv.Put(old, &pb.PutRequest{Key: key})), "a put with an ended token") })
		calls.Go(func() {
			assert.Error(t, errOf(kv.Compact(ctx, &pb.CompactionRequest{Revision: revision})), "a compaction")
		})
		calls.Go(func() {
			assert.Error(t, errOf(pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60})), "a grant")
		})
		time.Sleep(100 * time.Millisecond)
		behind.signal(syscall.SIGCONT)
		calls.Wait()
	}
}

func TestAMemberThatCaughtUpBySnapshotJudgesTheQuotaByItsNewDatabase(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	ctx, first, behind, value := c.bulkContext(), members[0].client(), members[2], strings.Repeat("v", 1<<20)
	for range 16 {
		c.put(behind.client(), "k", value)
	}
	require.NoError(t, behind.backup()) // the file grows only at a commit, which this forces
	behind.Tuning.QuotaBytes = behind.status().DbSize + int64(len(value))*3/4
	behind.kill()
	serve(time.Hour, behind.run())
	client := behind.client()
	eventually(t, func() error { return errOf(client.Get(ctx, "other")) })
	behind.signal(syscall.SIGSTOP)
	deleted, err := first.Delete(ctx, "k")
	require.NoError(t, err)
	require.NoError(t, errOf(first.Compact(ctx, deleted.Header.Revision, clientv3.WithCompactPhysical())))
	for _, p := range members[:2] {
		require.NoError(t, errOf(p.client().Defragment(ctx, p.Address.ClientURL())))
	}
	var load errgroup.Group
	load.SetLimit(200)
	for range minKeptEntries + 1500 {
		load.Go(func() error {
			return pace.Poll(ctx, func() (bool, error) { return errOf(first.Put(ctx, "other", "")) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())
	behind.signal(syscall.SIGCONT)
	behind.await(func(s message.MemberState) bool { return s.Revision > minKeptEntries })
	eventually(t, func() error { return errOf(client.Get(ctx, "k")) })
	require.Less(t, behind.status().DbSize, int64(8<<20), "it has not taken a snapshot")
	c.put(client, "k", value) // once it has ended any alarm that its old database raised
}

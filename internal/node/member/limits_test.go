package member

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

func (p *process) limit(l fleet.Limits) {
	_, err := api.Admit.Call(p.c.context(), p.c.operator, p.Address.Control, message.AdmitRequest{Identity: p.Identity, Limits: l})
	require.NoError(p.c.t, err)
	require.Equal(p.c.t, l, p.state().Limits)
}

func TestAWriteThatOneMemberTookCountsAtAllAndARefusedOneIsNotMade(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	first, other := members[0].client(), members[1].client()
	c.put(other, "lock", "held")
	for _, p := range members {
		p.limit(fleet.Limits{BytesPerSecond: 1 << 10})
	}
	c.put(first, "large", strings.Repeat("x", 1<<20)) // a quarter of an hour's worth
	require.Len(t, c.get(other, "large"), 1<<20, "reads go on")
	for name, dial := range putters {
		require.ErrorContains(t, dial(members[1])(c.context(), "refused", nil), "too many requests", name)
	}
	_, err := other.Txn(c.context()).Then(clientv3.OpGet("large", clientv3.WithCountOnly())).Commit()
	require.NoError(t, err)

	deleted := make(chan error, 1)
	go func() { deleted <- errOf(other.Delete(c.context(), "lock")) }()
	select {
	case err := <-deleted:
		t.Fatalf("a deletion did not wait: %v", err)
	case <-time.After(time.Second / 4):
	}
	members[1].limit(fleet.Limits{})
	require.NoError(t, <-deleted)
	left, err := other.Get(c.context(), "refused")
	require.NoError(t, err)
	require.Empty(t, left.Kvs)
}

func TestAWatchOverTheLimitIsCancelledInItsTurnAndTheRestGoOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	p.limit(fleet.Limits{Watches: 3})
	ctx, hangUp := context.WithCancel(c.context())
	defer hangUp()
	stream, err := pb.NewWatchClient(p.dial(c.tenant)).Watch(ctx)
	require.NoError(t, err)
	next := func() *pb.WatchResponse {
		r, err := stream.Recv()
		require.NoError(t, err)
		return r
	}
	create := func(keys ...string) (reasons []string) {
		for _, key := range keys {
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}))
		}
		for range keys {
			reasons = append(reasons, next().CancelReason)
		}
		return reasons
	}
	const over = "requorum: this member has as many watches as its cluster's limits allow (3)"
	require.Equal(t, []string{"", over, "", "", over}, create("a", strings.Repeat("k", 2<<10), "b", "c", "d"))
	c.put(p.client(), "c", "1")
	require.Equal(t, "c", string(next().Events[0].Kv.Key))

	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 0}}}))
	require.True(t, next().Canceled)
	require.Equal(t, []string{"", over}, create("e", "f"))
	refusal := <-p.client().Watch(c.context(), "g")
	require.ErrorContains(t, refusal.Err(), over)

	hangUp()
	awaitMeter(t, p.meter(`requorum_member_open\{limit="watches"\}`), func(open float64) bool { return open == 0 })
}

func TestAConnectionOverTheLimitGetsInOnceAnotherHasLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	p.limit(fleet.Limits{Connections: 2})
	clients := []*clientv3.Client{p.client(), p.client()}
	for i, client := range clients {
		c.put(client, fmt.Sprint(i), "1")
	}
	require.NoError(t, clients[0].Close())
	c.put(p.client(), "late", "1")
	for name, dial := range putters {
		ctx, cancel := context.WithTimeout(c.context(), time.Second/4)
		require.Error(t, dial(p)(ctx, "refused", nil), name)
		cancel()
	}
	awaitMeter(t, p.meter(`requorum_member_limited_total\{limit="connections"\}`), func(refused float64) bool { return refused > 0 })
	c.put(clients[1], "still", "1")
}

package member

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/detect"
	"requorum/internal/core/message"
)

func TestOnlyAnEntryThatSpansKeysExcusesAnApplierAndNotForGood(t *testing.T) {
	var l longEntries
	at := func(after time.Duration) func() time.Time {
		return func() time.Time { return time.Unix(100, 0).Add(after) }
	}
	l.begin(&pb.InternalRaftRequest{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("a")}}, at(0))
	require.False(t, l.excuse(at(time.Second)()))
	l.begin(&pb.InternalRaftRequest{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}}, at(0))
	require.True(t, l.excuse(at(time.Second)()))
	require.False(t, l.excuse(at(detect.BusyLimit)()))
	l.end(at(3 * time.Second))
	l.begin(&pb.InternalRaftRequest{Put: &pb.PutRequest{}}, at(3*time.Second))
	require.True(t, l.excuse(at(5*time.Second)()), "its commit may hold up the next entry")
	require.False(t, l.excuse(at(6*time.Second)()))
}

func TestAMemberAtWorkOnALongEntryKeepsItsClients(t *testing.T) {
	t.Parallel()
	p := holding(t, 0)
	client := p.client()
	for batch := range 100 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(batch, "/", i), ""))
		}
		eventually(t, func() error { return errOf(client.Txn(p.c.context()).Then(puts...).Commit()) })
	}
	long := clientv3.OpGet("", clientv3.WithPrefix(), clientv3.WithCountOnly())
	for range 3 { // 64,000 counts of every key
		long = clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{long}, 40), nil)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go client.Txn(ctx).Then(clientv3.OpPut("k", "v"), long).Commit() //nolint:errcheck // it outlasts the test
	p.await(func(s message.MemberState) bool { return s.Lagging && s.Latency >= message.SickAfter })
	// A starved member is slow for a while in its own right.
	eventually(t, func() error {
		if ready, s := p.ready(0), p.state(); !ready || !s.Lagging {
			return fmt.Errorf("ready is %t, and it is %+v", ready, s)
		}
		return nil
	})
}

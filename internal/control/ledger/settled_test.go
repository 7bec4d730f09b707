package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcdhooks"
)

func (b *bed) server(replica int) *etcdserver.EtcdServer {
	server, err := b.stores[replica].replica.serving()
	require.NoError(b.t, err)
	return server
}

// The writes that are undone took the revisions which the successor's compare-and-swaps name.
func TestWritesThatATakeoverLeftBehindAreUndone(t *testing.T) {
	bubble.Parallel(t, testWritesThatATakeoverLeftBehindAreUndone)
}

func testWritesThatATakeoverLeftBehindAreUndone(t *testing.T) {
	s := newSite(t, 3, 2)
	before := s.put(0, "before")
	s.has(1, before)
	s.stop(0, 2)
	s.away[0].Store(true)
	s.has(1)
	a := s.put(1, "a")
	a.Spec.Members = 5
	a, err := s.stores[1].Put(t.Context(), a, nil)
	require.NoError(t, err)
	s.stop(1)
	s.away[1].Store(true)
	s.storeIsAway(true)
	s.start(0, 2)
	require.Eventually(t, func() bool { return s.stores[0].Waits() != nil && s.stores[2].Waits() != nil }, patience, 10*time.Millisecond)
	for _, name := range []fleet.ClusterName{"a", "before", "unseen"} {
		value, err := encode(newRecord(string(name)).Cluster, "")
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			_, err := s.server(0).Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{putOp(clusterKey(name), value)}})
			return err == nil
		}, patience, 10*time.Millisecond)
	}
	s.away[0].Store(false)
	s.away[1].Store(false)
	s.storeIsAway(false)
	for _, replica := range []int{0, 2} {
		s.has(replica, before, a)
		require.Zero(t, s.stores[replica].CachedVersion("unseen"))
	}
}

func TestARescueOfDisksThatATakeoverLeftBehindLosesNothingIfTheSurvivorRestarts(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testARescueOfDisksThatATakeoverLeftBehindLosesNothingIfTheSurvivorRestarts)
}

func testARescueOfDisksThatATakeoverLeftBehindLosesNothingIfTheSurvivorRestarts(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	a := s.put(0, "a")
	_, err := Rescue(s.dirs(2, 1), "")
	require.NoError(t, err)
	s.stop(0)
	s.start(1, 2, 0)
	for replica := range s.stores {
		s.has(replica, a)
	}
	s.whole()
}

func TestTheLedgerIsCompactedOnlyBehindWhatIsSettled(t *testing.T) {
	bubble.Parallel(t, testTheLedgerIsCompactedOnlyBehindWhatIsSettled)
}

func testTheLedgerIsCompactedOnlyBehindWhatIsSettled(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(s.all()...)
	for i := range s.configs {
		s.configs[i].history = 100 * time.Millisecond
	}
	s.start(0, 1)
	s.has(0)
	a := s.put(0, "a")
	require.Eventually(t, func() bool { return s.server(0).KV().FirstRev() >= int64(a.Version) }, patience, 10*time.Millisecond)

	for i := range s.away {
		s.away[i].Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := s.stores[0].Put(ctx, newRecord("unsettled"), nil)
	require.Error(t, err)
	<-ctx.Done()
	require.Less(t, s.server(0).KV().FirstRev(), s.server(0).KV().Rev())
}

// Package etcdhooks tests what that node does.
func TestAReplicaHoldsASnapshotUntilOlderEntriesAreApplied(t *testing.T) {
	bubble.Parallel(t, testAReplicaHoldsASnapshotUntilOlderEntriesAreApplied)
}

func testAReplicaHoldsASnapshotUntilOlderEntriesAreApplied(t *testing.T) {
	require.IsType(t, new(etcdhooks.Raft), *etcdhooks.RaftNode(running(t, 1).server(0)))
}

package etcddir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

func swapEntry(key string, modified int64) *pb.InternalRaftRequest {
	return &pb.InternalRaftRequest{Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modified}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte("swapped")}}}},
	}}
}

// override rebuilds a stopped node from its whole log, which is known to be committed up to an entry.
func (n *node) override(committed fleet.Position) fleet.Loss {
	log := n.read().Log
	target := n.target(fleet.AsSource, 2, 2, log)
	target.Origin.MinRevision, target.Origin.Committed, target.Origin.After = 1000, committed, 1
	target.Origin.Revoke = fleet.Revocation{Bound: 2 * time.Hour}
	n.become(target).start().ready()
	kept, err := etcddb.KeptRevisions(n.etcd.Server.Backend())
	require.NoError(n.t, err)
	return fleet.Loss{Opened: 1, Kept: log, KeptRevision: 1, Revisions: kept}
}

func TestWritesThatMayNeverHaveCommittedGetRevisionsThatNobodySaw(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("old", 2, 1) // at revisions 2 and 3
	n.stop()
	committed := n.appendTail(putEntry("certain")).Log.Last
	n.appendTail(asEntry(swapEntry("old0", 2)), putEntry("new"), asEntry(swapEntry("new", 6)),
		asEntry(&pb.InternalRaftRequest{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("old1")}}),
		asEntry(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 7, TTL: 5}}),
		asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("lock"), Lease: 7}}))
	n.override(committed)
	for range 2 {
		var keys []string
		found := n.get("")
		for _, kv := range found.Kvs {
			keys = append(keys, fmt.Sprintf("%s=%s %d %d", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision))
		}
		require.Equal(t, []string{"certain= 4 4", "lock= 1005 1005", "new=swapped 1002 1003", "old0=swapped 2 1001"}, keys)
		require.Greater(t, found.Header.Revision, int64(1005))
		n.stop()
		require.NoError(t, Scrub(n.dir))
		n.start().ready()
	}
}

func TestAnOverridesSourceStartsWithoutAScanThoughItsLastRowsWereMoved(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("large", sums.QuickStartAbove>>20+1, 1<<20)
	n.stop()
	committed := n.appendTail(putEntry("certain")).Log.Last
	target := n.target(fleet.AsSource, 2, 2, n.appendTail(putEntry("doubtful"), putEntry("certain")).Log)
	target.Origin.MinRevision, target.Origin.Committed, target.Origin.After = 1000, committed, 1
	dir := walfile.Locate(n.become(target).dir)

	table, err := sums.OpenIndexed(dir.DB(), dir.Index())
	require.NoError(t, err)
	require.False(t, table.Scanned())
	x, err := table.TakeIndex()
	require.NoError(t, err)
	defer x.Close()
	view := x.View()
	defer view.Close()
	for key, revision := range map[string]fleet.Revision{"large0": 2, "doubtful": 1001, "certain": 1002} {
		e, _, err := view.Get([]byte(key), 2000)
		require.NoError(t, err)
		require.Equal(t, revision, e.Revision, key)
	}
}

// The entry that cleared the checkpoint, for a renewal that was answered, may be among the lost ones.
func TestALeaseThatAnOverrideKeepsHasItsWholeTTL(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("old", 1, 1)
	n.stop()
	n.override(n.appendTail(asEntry(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 7, TTL: 7200}}),
		asEntry(&pb.InternalRaftRequest{LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: []*pb.LeaseCheckpoint{{ID: 7, Remaining_TTL: 600}}}})).Log.Last)
	left, err := n.client.TimeToLive(t.Context(), 7)
	require.NoError(t, err)
	require.Greater(t, left.TTL, int64(3600))
}

// salvaged returns what Salvage prints once the log has only the entries after an index.
func (n *node) salvaged(loss fleet.Loss, after fleet.Index) (writes []string, gap string) {
	target := n.target(fleet.AsSource, 2, 9, n.read().Log)
	target.KeepFrom = after
	var out bytes.Buffer
	require.NoError(n.t, Salvage(n.become(target).dir, loss, &out))
	for line := range bytes.Lines(out.Bytes()) {
		var w struct {
			Write
			Gap
		}
		require.NoError(n.t, json.Unmarshal(line, &w))
		if gap = w.Gap.Gap; gap == "" {
			writes = append(writes, w.From+" "+w.Op+" "+w.Key)
		}
	}
	return writes, gap
}

func TestASalvageFromTheDatabaseLeavesOutTheTailThatWasKept(t *testing.T) {
	t.Parallel()
	for _, same := range []bool{true, false} {
		t.Run(fmt.Sprint("the tail was committed: ", same), func(t *testing.T) {
			t.Parallel()
			survivor, lost := alone(t, "a"), newNode(t, "a")
			survivor.put("before", 1, 1)
			survivor.stop()
			committed := survivor.read().Commit
			lost.dir, lost.id, lost.peer = clone(t, survivor.dir), survivor.id, survivor.peer
			survivor.appendTail(putEntry("tail"))
			lost.appendTail(putEntry(map[bool]string{true: "tail", false: "instead"}[same]))
			lost.start().ready().put("lost", 1, 1)
			lost.stop()

			writes, gap := lost.salvaged(survivor.override(committed), lost.read().Applied.Index)
			if same {
				require.Equal(t, []string{"database put lost0"}, writes)
				require.Empty(t, gap)
			} else {
				require.Equal(t, []string{"database put instead", "database put lost0"}, writes)
				require.Contains(t, gap, "revisions 3 to 3 may have been kept")
			}
		})
	}
}

func TestASalvageUsesAllOfALogThatBeginsLateAndNamesTheGap(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("kept", 1, 1)
	n.stop()
	backup := n.read()
	n.start().ready().put("first", 1, 1)
	n.stop()
	begins := n.read().Applied.Index
	n.start().ready()
	deleted, err := n.client.Delete(t.Context(), "kept0")
	require.NoError(t, err)
	_, err = n.client.RoleAdd(t.Context(), "role")
	require.NoError(t, err)
	n.put("second", 1, 1)
	_, err = n.client.Compact(t.Context(), deleted.Header.Revision+1, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	n.stop()

	writes, gap := n.salvaged(fleet.Loss{Kept: fleet.LogAt(backup.Applied), KeptRevision: backup.Revision}, begins)
	require.Subset(t, writes, []string{"database put first0", "log delete kept0", "log other ", "log put second0"})
	require.Contains(t, gap, "compaction has removed")
	require.Contains(t, gap, "users and roles")
}

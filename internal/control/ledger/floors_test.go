package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

const someMember fleet.FloorKey = 1<<32 | 1

func TestAPageIsReadWholeOrRefused(t *testing.T) {
	p := page{"a": {someMember: {Starts: 2, Commit: fleet.Position{Term: 1 << 32, Index: 300}, Revision: 7}, someMember + 1: {Starts: 1}}}
	data := p.encode()
	for size := range data {
		if _, err := decodePage(&mvccpb.KeyValue{Value: data[:size]}, "b"); size != 1 { // an empty page
			require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), size)
		}
	}
	p["b"] = fleet.Floors{someMember: {Starts: 9}}
	for only, want := range map[fleet.ClusterUID]page{"": p, "b": {"b": p["b"]}, "c": {}} {
		got, err := decodePage(&mvccpb.KeyValue{Value: p.encode()}, only)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestFloorsThatTheFirstReleaseStoredStillCount(t *testing.T) {
	bubble.Parallel(t, testFloorsThatTheFirstReleaseStoredStillCount)
}

func testFloorsThatTheFirstReleaseStoredStillCount(t *testing.T) {
	s, ctx := running(t, 1).stores[0], t.Context()
	_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(floorsKey("u"), []byte(`{"format":1,"data":{"4294967297":{"starts":5,"revision":1}}}`))}})
	require.NoError(t, err)
	require.NoError(t, s.CheckpointFloors(ctx, page{"u": {someMember: {Starts: 1, Revision: 8}}}))
	floors, err := s.Floors(ctx, "u")
	require.NoError(t, err)
	require.Equal(t, fleet.Floors{someMember: {Starts: 5, Revision: 8}}, floors)
}

func TestAPageOfALaterFormatIsLeftAlone(t *testing.T) {
	bubble.Parallel(t, testAPageOfALaterFormatIsLeftAlone)
}

func testAPageOfALaterFormatIsLeftAlone(t *testing.T) {
	s, ctx := running(t, 1).stores[0], t.Context()
	key, later := pagesOf("u")+string(s.replica.self), []byte{pageFormat + 1}
	_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(key, later)}})
	require.NoError(t, err)
	require.ErrorContains(t, s.CheckpointFloors(ctx, page{"u": {someMember: {Starts: 1}}}), "upgrade this operator")
	require.Error(t, s.Sync(ctx), "so it gives up its share")
	_, err = s.Floors(ctx, "u")
	require.ErrorContains(t, err, "upgrade this operator")
	kvs, err := s.read(ctx, oneKey(key))
	require.NoError(t, err)
	require.Equal(t, later, kvs[0].Value)
}

func TestAPageKeepsTheFloorsOfAnotherShareUntilTheirClusterIsDeleted(t *testing.T) {
	bubble.Parallel(t, testAPageKeepsTheFloorsOfAnotherShareUntilTheirClusterIsDeleted)
}

func testAPageKeepsTheFloorsOfAnotherShareUntilTheirClusterIsDeleted(t *testing.T) {
	b := running(t, 1)
	s, ctx, r := b.stores[0], t.Context(), b.put(0, "a")
	var neighbour fleet.ClusterUID
	for i := 0; pagesOf(neighbour) != pagesOf(r.UID); i++ {
		neighbour = fleet.ClusterUID(fmt.Sprint(i))
	}
	require.NoError(t, s.CheckpointFloors(ctx, page{r.UID: {someMember: {Starts: 1}}}))
	afterAnother := func(starts fleet.Starts) fleet.Floors {
		require.NoError(t, s.Sync(ctx))
		require.NoError(t, s.CheckpointFloors(ctx, page{neighbour: {someMember: {Starts: starts}}}))
		floors, err := s.Floors(ctx, r.UID)
		require.NoError(t, err)
		return floors
	}
	require.Len(t, afterAnother(1), 1)
	require.NoError(t, s.Delete(ctx, r))
	require.Empty(t, afterAnother(2))
}

func TestASmallShareIsCheckpointedInOneWrite(t *testing.T) {
	bubble.Parallel(t, testASmallShareIsCheckpointedInOneWrite)
}

func testASmallShareIsCheckpointedInOneWrite(t *testing.T) {
	s, news := running(t, 1).stores[0], page{}
	for i := range 120 {
		news[fleet.ClusterUID(fmt.Sprint(i))] = fleet.Floors{someMember: {Starts: 1}}
	}
	require.NoError(t, s.CheckpointFloors(t.Context(), news))
	kvs, err := s.read(t.Context(), under(pagePrefix))
	require.NoError(t, err)
	require.Greater(t, len(kvs), 50)
	require.Equal(t, kvs[0].ModRevision, kvs[len(kvs)-1].ModRevision)
}

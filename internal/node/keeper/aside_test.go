package keeper

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// withTail returns a volume whose log has those requests past its commit, and their tail.
func withTail(t *testing.T, term fleet.Term, requests ...*pb.InternalRaftRequest) (fleet.Disk, []byte) {
	d := fleet.Disk{Log: fleet.LogAt(at(1)), Commit: at(1), Applied: at(1)}
	var tail bytes.Buffer
	for _, r := range requests {
		data, err := proto.Marshal(r)
		require.NoError(t, err)
		require.NoError(t, saves.WriteTail(&tail, d.Log.Last, []mirror.Entry{{Term: term, Data: data}}))
		d.Log = d.Log.Append(term)
	}
	return d, tail.Bytes()
}

var aPut = &pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k")}}

func TestATailIsSetAsideWholeAndOnce(t *testing.T) {
	dir := t.TempDir()
	k := open(t, dir, nil)
	d, tail := withTail(t, 1, aPut, aPut)
	require.Error(t, k.SetAside(ref.Of, d, bytes.NewReader(tail[:len(tail)-1])))
	require.Empty(t, k.List())
	for range 2 {
		require.NoError(t, k.SetAside(ref.Of, d, bytes.NewReader(tail)))
		k = open(t, dir, nil)
	}
	require.Len(t, k.List(), 1)
	found := k.List()[0]
	require.Equal(t, []any{true, ref.Of, d.Log, d.Commit}, []any{found.Sealed, found.Of, found.Disk.Log, found.Disk.Commit})
}

func TestOnlyAClientsWriteInItsOwnGenerationShowsThatAMirrorServed(t *testing.T) {
	own := ref.Of.Generation().FirstTerm()
	for name, c := range map[string]struct {
		term    fleet.Term
		request *pb.InternalRaftRequest
		served  bool
	}{
		"a put":            {own, aPut, true},
		"an inherited put": {1, aPut, false},
		"an empty entry":   {own, &pb.InternalRaftRequest{}, false},
		"an alarm":         {own, &pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{}}, false},
		"an expiry":        {own, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, false},
	} {
		dir := t.TempDir()
		d, tail := withTail(t, c.term, c.request)
		require.NoError(t, open(t, dir, nil).SetAside(ref.Of, d, bytes.NewReader(tail)))
		require.Equal(t, c.served, open(t, dir, nil).List()[0].Served, name)
	}
}

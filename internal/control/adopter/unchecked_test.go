package adopter

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestABatchSaysWhatTheOldReleaseLeftUncheckedAndEndsWithAChangeOfUsers(t *testing.T) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), PrevKv: true}}}
	txn := &pb.InternalRaftRequest{Header: &pb.RequestHeader{Username: "app"}, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{put}}}
	revoke := &pb.InternalRaftRequest{AuthUserRevokeRole: &pb.AuthUserRevokeRoleRequest{Name: "app", Role: "app"}}
	at, entries := fleet.Position{Term: 1, Index: 1}, []adoption.Entry{}
	for i, r := range []*pb.InternalRaftRequest{txn, revoke, txn} {
		data, err := proto.Marshal(r)
		require.NoError(t, err)
		entries = append(entries, adoption.Entry{Position: fleet.Position{Term: 1, Index: fleet.Index(i + 2)}, Data: data})
	}
	all, options := adoption.Unchecked{PutOptions: true, Nested: true}, adoption.Unchecked{PutOptions: true}
	for version, want := range map[string]adoption.Unchecked{
		"3.5.27": all, "3.5.28": options, "3.5.29": options, "3.5.30": {}, "3.6.8": all, "3.6.9": options, "3.6.10": options, "3.6.11": {}, "3.7.0": {},
	} {
		a := &attempt{claimed: adoption.Record{Version: version}, tap: newTap(func() bool { return true })}
		a.tap.begin(at)
		a.tap.step(adoption.Append{Term: 1, After: &at, Commit: 4, Entries: entries}, new(raftpb.Message))
		var b batch
		require.NoError(t, a.gather(t.Context(), &b, adoption.Copy{At: at}))
		require.Equal(t, want, b.unchecked, version)
		require.Len(t, b.requests, map[bool]int{true: 2, false: 3}[want.PutOptions], version)
	}
}

func TestAMemberOfAnEarlierReleaseIsStillFed(t *testing.T) {
	s, l, mux := startShop(t, adoption.Record{Stage: adoption.Following}, api.CopyState{}), listen(t), http.NewServeMux()
	type earlierRequest struct {
		Identity fleet.Identity `json:"identity"`
		Requests [][]byte       `json:"requests"`
	}
	rpc.New[earlierRequest, api.CopyState]("member/feed-copy", pki.Operator).Handle(mux, func(_ context.Context, req earlierRequest) (api.CopyState, error) {
		return api.CopyState{Revision: fleet.Revision(len(req.Requests))}, nil
	})
	record, err := s.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	creds := s.bed.Credentials(pki.Member, pki.MemberOf("shop", record.UID).Name)
	go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }()
	record.Cluster = record.Clone()
	for i := range record.Members {
		record.Members[i].Address.Control = l.Addr().String()
	}
	_, err = s.Store.Put(t.Context(), record, nil)
	require.NoError(t, err)
	patiently(t, func(c *assert.CollectT) {
		state, err := s.attempt().sendBatch(t.Context(), batch{requests: [][]byte{{1}}, unchecked: uncheckedBy("3.5.16")})
		require.NoError(c, err)
		require.EqualValues(c, 1, state.Revision)
	})
}

package member

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var longName = strings.Repeat("n", 32<<10+1)

// deleteThenKeep deletes every key from a on, and then puts k with the value that it had.
func deleteThenKeep() []*pb.RequestOp {
	return []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true}}},
	}
}

func nested(ops ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: ops}}}
}

func TestACallThatWouldEndEtcdIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.TxnOps = 100_000
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, conn, ctx := p.client(), p.dial(c.tenant), c.context()
	c.put(client, "k", "v")
	kv, auth, maintenance, ops, deep := pb.NewKVClient(conn), pb.NewAuthClient(conn), pb.NewMaintenanceClient(conn), deleteThenKeep(), nested()
	for range 2000 {
		deep = nested(deep)
	}
	for name, err := range map[string]error{
		"role":         errOf(auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: longName})),
		"user":         errOf(auth.UserAdd(ctx, &pb.AuthUserAddRequest{Name: longName, Password: "p"})),
		"alarm action": errOf(maintenance.Alarm(ctx, &pb.AlarmRequest{Action: 7})),
		"alarm type":   errOf(maintenance.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: 7})),
		"txn":          errOf(kv.Txn(ctx, &pb.TxnRequest{Success: ops})),
		"nested txns":  errOf(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{nested(ops[0]), nested(ops[1])}})),
		"deep txn":     errOf(kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deep}})),
	} {
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", name, err)
	}
	// These are odd too, and may fail, but end nothing.
	_, _ = kv.Compact(ctx, &pb.CompactionRequest{Revision: -5, Physical: true})
	_, _ = kv.Compact(ctx, &pb.CompactionRequest{Physical: true})
	_, _ = maintenance.HashKV(ctx, &pb.HashKVRequest{Revision: -5})
	_, _ = pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: -5, TTL: -5})
	_, _ = pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 9e9})
	_, _ = kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{ops[1], {Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, Revision: -1, Limit: -1}}}}})
	require.NoError(t, errOf(auth.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: longName[1:]})))
	require.NoError(t, errOf(kv.Txn(ctx, &pb.TxnRequest{Success: ops[1:], Failure: ops[:1]})))
	p.kill()
	serve(time.Hour, p.run())
	require.Equal(t, "v", c.get(p.client(), "k"))
}

// forward proposes a request as a follower with an older gate would.
func (p *process) forward(r *pb.InternalRaftRequest) {
	r.Header = &pb.RequestHeader{ID: 1}
	data, err := proto.Marshal(r)
	require.NoError(p.c.t, err)
	p.forwardEntry(data)
}

func (p *process) forwardEntry(data []byte) {
	t, id := p.c.t, uint64(p.Identity.Member)
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(id), To: new(id), Entries: []*raftpb.Entry{{Data: data}}})
	require.NoError(t, err)
	post, err := http.NewRequest(http.MethodPost, p.Address.PeerURL()+rafthttp.RaftPrefix, bytes.NewReader(body))
	require.NoError(t, err)
	post.Header.Set("X-Etcd-Cluster-ID", fmt.Sprintf("%x", p.status().Header.ClusterId))
	post.Header.Set("X-Server-Version", version.Version)
	reply, err := p.peerClient().Do(post)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, http.StatusNoContent, reply.StatusCode)
}

func TestALoggedEntryThatWouldEndEtcdChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
	p.forward(&pb.InternalRaftRequest{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: longName}})
	p.forward(&pb.InternalRaftRequest{AuthUserAdd: &pb.AuthUserAddRequest{Name: longName}})
	p.forward(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: deleteThenKeep()}})
	harmless := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("l"), Value: []byte("taken")}}}}
	p.forward(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: harmless, Failure: deleteThenKeep()}})
	c.put(p.client(), "after", "v") // those are only proposed so far, and a read need not wait for them
	for range 2 {
		client := p.client()
		require.Equal(t, "taken", c.get(client, "l"), "any etcd applies the branch that is harmless")
		require.Equal(t, "v", c.get(client, "k", clientv3.WithPrefix()))
		roles, err := client.RoleList(c.context())
		require.NoError(t, err)
		require.Empty(t, roles.Roles)
		p.kill()
		serve(time.Hour, p.run())
	}
}

package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/node/etcdhooks"
)

// recorder is a Raft that keeps what it is given.
type recorder struct {
	raft.Node
	got []*raftpb.Message
}

func (r *recorder) Step(_ context.Context, m *raftpb.Message) error {
	r.got = append(r.got, m)
	return nil
}

// No other entry may come between the two, and no follower may have the first alone.
func TestAGrantOfFewerRightsIsOneStepOfRaft(t *testing.T) {
	node := new(recorder)
	port := &raftPort{Node: node}
	port.open.Store(1)
	request := &pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, AuthRoleGrantPermission: &pb.AuthRoleGrantPermissionRequest{Name: "r", Perm: &authpb.Permission{Key: key}}}
	grant, err1 := proto.Marshal(request)
	revocation, err2 := proto.Marshal(etcdhooks.RevocationBefore(request))
	tenants, err3 := proto.Marshal(&pb.InternalRaftRequest{Header: request.Header, AuthRoleRevokePermission: &pb.AuthRoleRevokePermissionRequest{Role: "r", Key: key}})
	require.NoError(t, errors.Join(err1, err2, err3))
	last := func() (data [][]byte) {
		for _, e := range node.got[len(node.got)-1].Entries {
			data = append(data, e.Data)
		}
		return data
	}
	require.NoError(t, port.Propose(context.WithValue(t.Context(), revokingFirst{}, true), grant))
	require.Len(t, node.got, 1)
	require.Equal(t, [][]byte{revocation, grant}, last())

	for _, one := range []struct {
		sent [][]byte
		kept int
	}{{[][]byte{nil, revocation}, 1}, {[][]byte{nil, revocation, grant}, 3}, {[][]byte{nil, tenants}, 2}, {[][]byte{revocation}, 1}} {
		m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(fleet.Generation(1).FirstTerm()))}
		for _, data := range one.sent {
			m.Entries = append(m.Entries, &raftpb.Entry{Data: data})
		}
		require.NoError(t, port.Step(t.Context(), m))
		require.Equal(t, one.sent[:one.kept], last())
	}
}

// The power fails in the save of the two entries, and the database is from before it.
func TestAGrantOfFewerRightsThatIsTornLeavesAPermission(t *testing.T) {
	t.Parallel()
	const role = "the role"
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	ctx, client, read := c.context(), p.client(), clientv3.PermissionType(clientv3.PermRead)
	require.NoError(t, errors.Join(errOf(client.RoleAdd(ctx, role)), errOf(client.RoleGrantPermission(ctx, role, "a", "", read)),
		errOf(client.RoleGrantPermission(ctx, role, "a", "b", clientv3.PermissionType(clientv3.PermReadWrite)))))
	p.kill()
	db := datadir.ToBackendFileName(p.dataDir())
	before, err := os.ReadFile(db)
	require.NoError(t, err)
	serve(time.Hour, p.run())
	require.NoError(t, errOf(p.client().RoleGrantPermission(ctx, role, "a", "b", read)))
	p.kill()

	logs, _ := filepath.Glob(datadir.ToWALDir(p.dataDir()) + "/*.wal") // the pattern is sound
	log, err := os.ReadFile(slices.Max(logs))
	require.NoError(t, err)
	record, grant := 0, bytes.LastIndex(log, []byte(role))
	for next := 0; next < grant; next += 8 + int(binary.LittleEndian.Uint32(log[next:])+7)&^7 { // a length, and a padded body
		record = next
	}
	clear(log[record:])
	require.NoError(t, errors.Join(os.WriteFile(slices.Max(logs), log, 0o600), os.WriteFile(db, before, 0o600)))

	serve(time.Hour, p.run())
	left, err := p.client().RoleGet(ctx, role)
	require.NoError(t, err)
	var result error
	if !slices.ContainsFunc(left.Perm, func(p *authpb.Permission) bool { return string(p.RangeEnd) == "b" }) {
		result = errors.New("the range has no permission")
	}
	known.Bug{Name: "a-torn-grant-leaves-no-permission", Symptom: "has no permission"}.Always(t, result)
}

package member

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// The power fails in the save of the grant, and the database is from before it.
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
	require.True(t, slices.ContainsFunc(left.Perm, func(p *authpb.Permission) bool { return string(p.RangeEnd) == "b" }), "the range has no permission")
	require.Len(t, left.Perm, 2, "the grant is made whole, or not at all")
}

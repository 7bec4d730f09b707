package rescue

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
)

func TestADatabaseWithNoLogIsWeighed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, stranger := startCluster(t, "3.7", 3), startCluster(t, "3.7", 1)
	c[0].put("old", 5)
	stale := c.stop()
	oldCopy := clone(t, stale[1])
	c[0].start()
	c[1].start().put("late", 20)
	fresh := c[:2].stop()[0]
	stranger[0].put("theirs", 60)
	foreign := stranger.stop()[0]
	for _, dir := range []string{fresh, foreign} {
		require.NoError(t, os.RemoveAll(filepath.Join(dir, "member/wal")))
	}

	require.Equal(t, Blocked, inspect(t, fresh, oldCopy, stale[2]).Verdict, "it has applied what the majority lacks")
	next, report := rescued(t, "3.7", "the third is gone", fresh, stale[2], foreign)
	require.Equal(t, []any{fresh, fleet.Foreign}, []any{report.Source, report.Volumes[2].Code})
	require.NotContains(t, report.Sealed, foreign)
	require.EqualValues(t, 25, next.get("").Count)
}

func TestV2KeysAreSeenWhenTheDatabaseIsAheadOfTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.5", 1, "--enable-v2")
	c[0].v2(http.MethodPut, "old?value=1")
	torn := clone(t, c.stop()[0])
	c[0].start().put("k", 1)
	require.NoError(t, os.Rename(filepath.Join(c.stop()[0], "member/snap/db"), filepath.Join(torn, "member/snap/db")))
	report := inspect(t, torn)
	require.Equal(t, Blocked, report.Verdict)
	require.Contains(t, report.Why, `"/old"`)
}

func TestATransactionThatOnlyAnOlderEtcdAllowsIsNotDropped(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, "3.5.16", 1, "--bcrypt-cost", "4", "--backend-batch-interval", "1h"), t.Context()
	must := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	for _, name := range []string{"root", "writer"} {
		must(c[0].client.RoleAdd(ctx, name))
		must(c[0].client.UserAdd(ctx, name, "secret"))
		must(c[0].client.UserGrantRole(ctx, name, name))
	}
	must(c[0].client.RoleGrantPermission(ctx, "writer", "job", "", clientv3.PermissionType(clientv3.PermWrite)))
	must(c[0].client.AuthEnable(ctx))
	writer, err := clientv3.New(clientv3.Config{Endpoints: []string{c[0].front}, Username: "writer", Password: "secret", Logger: zap.NewNop()})
	require.NoError(t, err)
	defer func() { _ = writer.Close() }()

	snapshot := func() error {
		dir := clone(t, c[0].dir)
		held, err := Hold(given(dir), Successor{Name: "a fleet"})
		require.NoError(t, err)
		defer held.Release()
		return held.WriteSnapshot(filepath.Join(t.TempDir(), "snapshot"))
	}
	_, err = writer.Txn(ctx).Then(clientv3.OpPut("another's", "v")).Commit()
	require.Error(t, err)
	require.NoError(t, snapshot(), "every release denies that")

	must(writer.Txn(ctx).Then(clientv3.OpPut("job", "v", clientv3.WithPrevKV())).Commit())
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(snapshot()))
	must(writer.Put(ctx, "job", "this entry says that the last is committed"))
	dir := c.kill()[0]
	require.NoError(t, os.Remove(filepath.Join(dir, "member/snap/db")))
	request := newServer(t, "3.5.16", "next").request(dir)
	request.LossAccepted = "only the log is left"
	_, err = Rescue(request)
	require.ErrorContains(t, err, "some releases of etcd allow")
}

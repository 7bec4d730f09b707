package member

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// withSavedIndex returns a lone voter whose database is large enough to start without a scan. Its first key has rightValue.
func withSavedIndex(t *testing.T) (*cluster, *process) {
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.put(client, "account", rightValue)
	for i := range sums.QuickStartAbove>>20 + 8 {
		c.put(client, fmt.Sprint("large", i), strings.Repeat("x", 1<<20))
	}
	eventually(t, func() error { // a sweep saves the index first
		return errOf(client.Compact(c.context(), c.put(client, "last", ""), clientv3.WithCompactPhysical()))
	})
	p.awaitQuickStart()
	return c, p
}

func (p *process) awaitQuickStart() {
	dir := walfile.Locate(p.dataDir())
	require.Eventually(p.c.t, func() bool { return sums.StartsQuickly(dir.DB(), dir.Index()) }, soon, 10*time.Millisecond)
}

func TestAStartReadsNoOldRowAndServesNoneUnchecked(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	lease, err := p.client().Grant(c.context(), 3600)
	require.NoError(t, err)
	require.NoError(t, errOf(p.client().Put(c.context(), "leased", "v", clientv3.WithLease(lease.ID))))
	p.kill()
	p.alter(rightValue, wrongValue)

	serve(time.Hour, p.run())
	client := p.client()
	require.Equal(t, "v", c.get(client, "leased"))
	require.NoError(t, errOf(client.Revoke(c.context(), lease.ID)))
	require.Empty(t, c.get(client, "leased"))
	keys, err := client.Get(c.context(), "account", clientv3.WithKeysOnly())
	require.NoError(t, err)
	require.Len(t, keys.Kvs, 1)
	require.False(t, p.answersWith("account", wrongValue))
	p.requireCondemned()
}

func TestTheSourceOfAColdRecoveryStillChecksEveryRow(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	p.kill()
	p.alter(rightValue, wrongValue)
	c.recover(p)[0].start().requireCondemned()
}

func TestAMemberRebuildsAnIndexThatIsDamaged(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	p.kill()
	runs, _ := filepath.Glob(filepath.Join(walfile.Locate(p.dataDir()).Index(), "*"))
	for _, run := range runs {
		require.NoError(t, os.Truncate(run, 100))
	}
	serve(time.Hour, p.run())
	require.Equal(t, rightValue, c.get(p.client(), "account"))
	p.awaitQuickStart()
}

func TestACopyAndADefragmentedDatabaseStartQuicklyToo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, source := withSavedIndex(t)
	joiner := c.create(fleet.AsEmpty).run()
	require.NoError(t, joiner.fill(false, source))
	joiner.awaitQuickStart()

	eventually(t, func() error {
		return errOf(pb.NewMaintenanceClient(source.dial(c.tenant)).Defragment(c.contextFor(soon), &pb.DefragmentRequest{}))
	})
	source.kill()
	source.awaitQuickStart()
}

func TestASnapshotBringsNoListOfFreePages(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	stream, err := p.client().SnapshotWithVersion(c.contextFor(soon))
	require.NoError(t, err)
	defer stream.Snapshot.Close()
	file, err := os.Create(filepath.Join(t.TempDir(), "snapshot"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errOf(file.ReadFrom(stream.Snapshot)))
	require.NoError(t, sums.Scrub(file.Name()))
	require.False(t, boltfile.ListsFreePages(file.Name()))
}

// Release 0.1 saves no list of free pages.
func TestAStartThatMustFindTheFreePagesLeavesASoundFile(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	p.kill()
	path := walfile.Locate(p.dataDir()).DB()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	boltfile.ForgetFreePages(content[:boltfile.MetaPages*os.Getpagesize()])
	require.NoError(t, os.WriteFile(path, content, 0o600))

	serve(time.Hour, p.run())
	require.Equal(t, rightValue, c.get(p.client(), "account"))
	p.bury(p.client())
	p.awaitQuickStart()
	p.kill()
	require.NoError(t, sums.Scrub(path))
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
}

package member

import (
	"errors"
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
	"requorum/internal/node/etcddir"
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

func TestTheSourceOfAColdRecoveryReadsNoOldRowAndServesNoneUnchecked(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	p.kill()
	p.alter(rightValue, wrongValue)
	p = c.recover(p)[0].run()
	serve(time.Hour, p)
	require.Empty(t, c.get(p.client(), "last"))
	require.False(t, p.answersWith("account", wrongValue))
	p.requireCondemned()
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

// A commit that listed the free pages would write them all, and stock tools would trust a list that leaves some out.
func TestAQuickStartLeavesAFileInWhichBboltFindsEveryPage(t *testing.T) {
	t.Parallel()
	c, p := withSavedIndex(t)
	for range 2 {
		p.bury(p.client())
		p.kill()
		serve(time.Hour, p.run())
	}
	require.Equal(t, rightValue, c.get(p.client(), "account"))
	p.bury(p.client())
	p.kill()
	path := walfile.Locate(p.dataDir()).DB()
	require.NoError(t, sums.Scrub(path))
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
}

func TestAMemberWhoseFileGrowsAfterAStartFindsItsFreePages(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, p := withSavedIndex(t)
	client := p.client()
	deleted, err := client.Delete(c.context(), "large", clientv3.WithPrefix())
	require.NoError(t, err)
	require.NoError(t, errOf(client.Compact(c.context(), c.put(client, "last", ""), clientv3.WithCompactPhysical())))
	p.bury(client)
	p.kill()
	serve(time.Hour, p.run())
	client = p.client()
	status := func() *pb.StatusResponse {
		found, err := pb.NewMaintenanceClient(p.dial(c.tenant)).Status(c.context(), &pb.StatusRequest{})
		require.NoError(t, err)
		return found
	}
	require.Less(t, status().DbSizeInUse, status().DbSize/4, "%d large values have gone", deleted.Deleted)

	eventually(t, func() error { // in the end a commit fits into the file
		size := status().DbSize
		c.put(client, "new", strings.Repeat("x", 1<<20))
		if p.bury(client); status().DbSize >= size+1<<20 {
			return errors.New("the file still grows")
		}
		return nil
	})
}

func TestAStartReadsNoneOfTheLogThatIsKeptForOthers(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	p.burst()
	p.burst()
	p.kill()
	files, err := walfile.LogFiles(p.dataDir())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files[1].Path, []byte("\x08\x00\x00\x00\x00\x00\x00\x00not a record"), 0o600))
	require.True(t, fleet.IsDamage(errOf(etcddir.Read(p.dataDir()))))

	require.NoError(t, errOf(etcddir.ReadToStart(p.dataDir())))
	serve(time.Hour, p.run())
	require.Equal(t, "after the mark", c.get(p.client(), "applied"))
}

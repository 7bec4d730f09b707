package acceptance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestARestoreAfterARebuildOfTheLedgerCountsWhatItGivesUp(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 23000)
	h.create()
	etcd := h.members()
	point := h.put(etcd, "first")
	h.put(etcd, "second")
	last := h.put(etcd, "third")
	h.awaitArchived(last)
	h.stop[h.operator]()
	h.rebuild()
	h.await(message.Healthy, 1)

	h.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--accept-data-loss", "--reason", "a mistake")
	require.Contains(t, h.run("overrides"), fmt.Sprintf("at least %d revisions", last-point))
}

// The store has no era of a restored generation until its first snapshot.
func TestASecondRestoreCountsTheWritesSinceTheFirst(t *testing.T) {
	t.Parallel()
	u := up(t, storedIn(t.TempDir(), 5))
	first, second := u.put(u.etcd(), "first"), u.put(u.etcd(), "second")
	u.run("backup", "shop")
	u.awaitArchived(u.put(u.etcd(), "third"))
	u.run("restore", "shop", "--to-revision", fmt.Sprint(second), "--accept-data-loss", "--reason", "a mistake")
	u.await(message.Healthy, 2)
	etcd := u.etcd()
	for _, key := range []string{"a", "b", "c"} {
		u.put(etcd, key)
	}
	u.run("restore", "shop", "--to-revision", fmt.Sprint(first), "--accept-data-loss", "--reason", "not far enough")
	given := report[[]fleet.Override](t, u, "overrides")
	require.GreaterOrEqual(t, given[len(given)-1].Block.LostRevisions, int64(3))
}

package acceptance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

package member

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Checksums cover the index of keys, but can't see a bug in making it. So whatever reads all keys checks it against their rows.
// A member whose index is wrong exits, and its next start makes a new one.

// keyAt is a key that exists at the end of a revision.
type keyAt struct {
	key      string
	revision int64
}

// expectIndexed fails the member unless the key is found by its name.
func (n *node) expectIndexed(ctx context.Context, k keyAt) {
	found, err := n.KV().Range(ctx, []byte(k.key), nil, mvcc.RangeOptions{Rev: k.revision, CountOnly: true})
	if err == nil && found.Count == 0 && n.KV().FirstRev() <= k.revision { // last, since a compaction may have trimmed the index meanwhile
		n.failIndex(k.revision)
	}
}

func (n *node) failIndex(revision int64) {
	n.store.Condemn(fmt.Errorf("its index of keys does not match its rows at revision %d", revision))
}

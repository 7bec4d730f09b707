package member

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"io"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/sums"
)

// hashPage is how many keys, or revisions, one read transaction covers.
const hashPage = 128

// hash sums the keys as of the last compaction, and every change from then up to a revision (zero for
// the latest). etcd's own hash covers the same, but stops all writes until it has read the database.
// It tells pass of the bytes, between transactions.
func (n *node) hash(ctx context.Context, at fleet.Revision, pass func(bytes int)) (message.HashReply, error) {
	compacted := n.KV().FirstRev()
	revision := cmp.Or(int64(at), n.KV().Rev())
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	var err error
	if compacted > 0 {
		err = n.eachKey(ctx, compacted, func(_ *mvccpb.KeyValue, encoded []byte) error {
			pass(len(encoded))
			_, err := sum.Write(encoded)
			return err
		})
	}
	for from := max(compacted, 0) + 1; from <= revision && err == nil; from += hashPage {
		written, put := n.writeChanges(sum, from, min(from+hashPage, revision+1))
		for k := range put {
			n.expectIndexed(ctx, k)
		}
		pass(written)
		err = ctx.Err()
	}
	// etcd announces a compaction before it deletes anything.
	if revision < compacted || n.KV().FirstRev() != compacted {
		return message.HashReply{}, fleet.Refuse(fleet.Mismatch, "the history up to revision %d has been compacted", revision)
	}
	return message.HashReply{Hash: sum.Sum32(), Revision: fleet.Revision(revision), Compacted: fleet.Revision(compacted)}, err
}

// eachKey goes by the index, since members are not equally far in deleting what was compacted.
func (n *node) eachKey(ctx context.Context, revision int64, visit func(kv *mvccpb.KeyValue, encoded []byte) error) error {
	var encoded []byte
	for from := []byte{}; ; {
		page, err := n.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Rev: revision, Limit: hashPage})
		if err != nil || len(page.KVs) == 0 {
			return err
		}
		for _, kv := range page.KVs {
			if bytes.Compare(kv.Key, from) < 0 { // the pages might never end
				n.failIndex(revision)
			}
			n.expectIndexed(ctx, keyAt{string(kv.Key), revision})
			if encoded, err = (proto.MarshalOptions{Deterministic: true}).MarshalAppend(encoded[:0], kv); err != nil {
				return err
			}
			if err := visit(kv, encoded); err != nil {
				return err
			}
			from = append(kv.Key, 0) //nolint:gocritic // the key is this page's own copy
		}
	}
}

// writeChanges covers the revisions from first up to, but without, end. It returns the keys that they put.
func (n *node) writeChanges(sum io.Writer, first, end int64) (written int, put map[keyAt]bool) {
	put = map[keyAt]bool{}
	tx := n.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	// With a limit, etcd would favour the rows that it has yet to commit, and skip others.
	keys, values := tx.UnsafeRange(schema.Key, firstRowOf(first), firstRowOf(end), 0)
	var last []byte
	for i, row := range keys {
		// From a commit until the next write, the rows of that commit come twice.
		if bytes.Compare(row, last) > 0 {
			_, _ = sum.Write(row) // never fails
			_, _ = sum.Write(values[i])
			last, written = row, written+len(values[i])
			switch kv, deleted, _ := sums.ParseRow(row, values[i]); { // it has passed its checksum
			case kv == nil:
			case deleted: // one transaction can put a key and then delete it
				delete(put, keyAt{string(kv.Key), mvcc.BytesToRev(row).Main})
			default:
				put[keyAt{string(kv.Key), kv.ModRevision}] = true
			}
		}
	}
	return written, put
}

func firstRowOf(revision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
}

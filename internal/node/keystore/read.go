package keystore

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore/index"
)

// txn is what reads and writes have in common. Its head is as of its start.
type txn struct {
	store *Store
	head
	view *index.View
	rows backend.UnsafeReader
	// applier is set if the server's applier made it, and calls counts what it has been asked.
	applier bool
	calls   int
}

func (t *txn) Rev() int64      { return int64(t.revision) }
func (t *txn) FirstRev() int64 { return int64(t.compacted) }

func (t *txn) must(err error) { t.store.must(t.index, err) }

func (t *txn) end() {
	if t.view.Close(); t.calls > 1 {
		etcdhooks.Transactions.Inc()
	}
}

// readTxn sees one revision until it ends. No sweep deletes a row that it may need.
type readTxn struct {
	txn
	reader  backend.ReadTx
	readers *sync.WaitGroup
}

// Read begins a read. One with the shared buffer holds up commits, and is for the applier.
func (s *Store) Read(mode mvcc.ReadTxMode, _ *traceutil.Trace) mvcc.TxnRead { return s.read(mode) }

func (s *Store) read(mode mvcc.ReadTxMode) *readTxn {
	t := s.readIndex()
	// The database is asked last, so it has every row of the revision.
	if t.applier = mode == mvcc.SharedBufReadTxMode; t.applier {
		t.reader = t.db.ReadTx()
	} else {
		t.reader = t.db.ConcurrentReadTx()
	}
	t.reader.RLock()
	t.rows = t.reader
	return t
}

// readIndex begins a read that can't get at the rows.
func (s *Store) readIndex() *readTxn {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readers.Add(1)
	return &readTxn{txn: txn{store: s, head: s.head, view: s.index.View()}, readers: s.readers}
}

func (t *readTxn) End() {
	if t.reader != nil {
		t.reader.RUnlock()
	}
	t.end()
	t.readers.Done()
}

func (t *readTxn) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return t.rangeBefore(ctx, t.revision, key, end, o)
}

// rangeBefore is Range, where the latest revision is the given one. Counts and listings of keys read no row.
func (t *txn) rangeBefore(ctx context.Context, latest fleet.Revision, key, end []byte, o mvcc.RangeOptions) (_ *mvcc.RangeResult, err error) {
	t.calls++
	etcdhooks.RangesRead.Inc()
	at := fleet.Revision(o.Rev)
	if at <= 0 {
		at = latest
	}
	switch {
	case at > latest:
		return &mvcc.RangeResult{Count: -1, Rev: int64(latest)}, mvcc.ErrFutureRev
	case at < t.compacted:
		return &mvcc.RangeResult{Count: -1}, mvcc.ErrCompacted
	}
	found := &mvcc.RangeResult{Rev: int64(latest)}
	t.each(key, end, at, func(e *index.Entry) bool {
		found.Count++
		switch {
		case o.CountOnly, o.Limit > 0 && int64(found.Count) > o.Limit:
		case o.FastKeysOnly:
			found.KVs = append(found.KVs, keyValueOf(e, bytes.Clone(e.Key), nil))
		default:
			found.KVs = append(found.KVs, t.load(e))
		}
		err = ctx.Err()
		return err == nil && (o.CountOnly || o.WithTotalCount || int64(found.Count) != o.Limit)
	})
	if err != nil {
		return nil, fmt.Errorf("reading keys: %w", err)
	}
	return found, nil
}

// each visits the keys of a range as of a revision, until visit returns false. A nil end is the one key, and an empty end is no bound.
func (t *txn) each(key, end []byte, at fleet.Revision, visit func(*index.Entry) bool) {
	t.worked()
	if end == nil {
		if e, exists := t.get(key, at); exists {
			visit(&e)
		}
		return
	}
	t.must(t.view.Each(key, end, at, func(e *index.Entry) bool {
		t.worked()
		return visit(e)
	}))
}

func (t *txn) get(key []byte, at fleet.Revision) (index.Entry, bool) {
	e, exists, err := t.view.Get(key, at)
	t.must(err)
	return e, exists
}

func (t *txn) worked() {
	if t.applier {
		t.store.work.Add(1)
	}
}

func keyValueOf(e *index.Entry, key, value []byte) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{Key: key, Value: value, CreateRevision: int64(e.Created), ModRevision: int64(e.Revision), Version: e.Version, Lease: e.Lease}
}

// load reads the row of an entry. That row has passed its checksum, so it is the index that is wrong if they differ.
func (t *txn) load(e *index.Entry) *mvccpb.KeyValue {
	_, values := t.rows.UnsafeRange(schema.Key, index.Name(e.Place, false), nil, 0)
	kv := new(mvccpb.KeyValue)
	if len(values) != 1 || proto.Unmarshal(values[0], kv) != nil || !bytes.Equal(kv.Key, e.Key) || kv.Version != e.Version {
		t.must(fmt.Errorf("%w: it does not match the row at revision %d", index.ErrDamaged, e.Revision))
	}
	return kv
}

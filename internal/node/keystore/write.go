package keystore

import (
	"bytes"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
)

// writeTxn makes the revision after its head's, if it changes anything.
type writeTxn struct {
	txn
	batch   backend.BatchTx
	changes []*mvccpb.KeyValue
}

// Write begins a write. It holds the database's batch until it ends, so all that it does, and all that the lessor does meanwhile,
// is committed together with the number of the log's entry.
func (s *Store) Write(*traceutil.Trace) mvcc.TxnWrite {
	s.writing.Lock()
	now := s.now()
	batch := now.db.BatchTx()
	batch.LockInsideApply()
	return &writeTxn{txn: txn{store: s, head: now, view: now.index.View(), rows: batch, applier: true}, batch: batch}
}

func (t *writeTxn) End() {
	s := t.store
	defer s.writing.Unlock()
	t.batch.Unlock() // which hands the rows to readers
	if t.end(); len(t.changes) == 0 {
		return
	}
	s.watches.Publish(t.changes, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.revision++
	})
	etcdhooks.Keys.Set(float64(t.index.Keys()))
	s.upkeep.noteWrite()
}

func (t *writeTxn) Changes() []*mvccpb.KeyValue { return t.changes }

// latest is the revision that the transaction reads at.
func (t *writeTxn) latest() fleet.Revision {
	if len(t.changes) > 0 {
		return t.revision + 1
	}
	return t.revision
}

func (t *writeTxn) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	return t.rangeBefore(ctx, t.latest(), key, end, o)
}

func (t *writeTxn) Put(key, value []byte, id lease.LeaseID) int64 {
	t.calls++
	etcdhooks.Puts.Inc()
	etcdhooks.BytesPut.Add(float64(len(key) + len(value)))
	e := index.Entry{Key: key, Place: t.nextPlace(), Created: t.revision + 1, Version: 1, Lease: int64(id)}
	if was, exists := t.get(key, t.latest()); exists {
		e.Created, e.Version = was.Created, was.Version+1
	}
	t.change(e, keyValueOf(&e, key, value))
	return int64(t.latest())
}

func (t *writeTxn) DeleteRange(key, end []byte) (deleted, revision int64) {
	t.calls++
	etcdhooks.Deletes.Inc()
	var keys [][]byte
	t.each(key, end, t.latest(), func(e *index.Entry) bool {
		keys = append(keys, bytes.Clone(e.Key))
		return true
	})
	for _, key := range keys {
		t.change(index.Entry{Key: key, Place: t.nextPlace(), Deleted: true}, &mvccpb.KeyValue{Key: key})
	}
	return int64(len(keys)), int64(t.latest())
}

func (t *writeTxn) nextPlace() rows.Place {
	return rows.Place{Revision: t.revision + 1, Part: uint32(len(t.changes))}
}

// change writes a row, and moves its key to the entry's lease.
func (t *writeTxn) change(e index.Entry, kv *mvccpb.KeyValue) {
	t.worked()
	name := index.Name(e.Place, e.Deleted)
	row, _ := proto.Marshal(kv) // bytes and numbers always encode
	t.batch.UnsafeSeqPut(schema.Key, name, row)
	t.index.Add(e, sums.Checksum(name, row), len(row))
	kv.ModRevision = int64(e.Revision) // the row of a deletion has none, but its event does
	t.changes = append(t.changes, kv)

	// The lessor is asked, and not the index, since a key may name a lease that is missing.
	leases, item := t.store.config.Leases, []lease.LeaseItem{{Key: string(e.Key)}}
	was, next := leases.GetLease(item[0]), lease.LeaseID(e.Lease)
	if was != next && was != lease.NoLease {
		_ = leases.Detach(was, item) // it fails only if the lease has gone
	}
	if was != next && next != lease.NoLease {
		if err := leases.Attach(next, item); err != nil { // the server checks before it applies a put
			panic(fmt.Sprintf("attaching a key to lease %x: %v", next, err))
		}
	}
}

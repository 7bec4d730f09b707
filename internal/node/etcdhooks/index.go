package etcdhooks

import (
	"bytes"
	"hash/maphash"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// etcd indexes a snapshot's keys only once it has all of the file, which takes half as long again as the transfer.
// Here its own code builds that index from a list of the keys while the file arrives, and the install then takes it over.

// The fields of etcd's KeyValue.
const keyField, valueField, leaseField = 1, 5, 6

// IndexRow is a row of the key bucket without the key's value. Its fields' names are part of a copy's format.
type IndexRow struct{ Revision, KeyValue []byte }

// NewIndexRow copies what it keeps of a row.
func NewIndexRow(revision, value []byte) IndexRow {
	f := split(value)
	both := slices.Concat(revision, f.before, f.after)
	return IndexRow{both[:len(revision):len(revision)], both[len(revision):]}
}

// rowFields are a KeyValue's bytes on each side of its value.
type rowFields struct {
	before, after, key []byte
	leased             bool
}

func split(row []byte) (f rowFields) {
	f.before = row
	for at := 0; at < len(row); {
		number, _, n := protowire.ConsumeField(row[at:])
		if n < 0 {
			break
		}
		switch number {
		case keyField:
			f.key, _ = protowire.ConsumeBytes(row[at+1:])
		case valueField:
			f.before, f.after = row[:at], row[at+n:]
		case leaseField:
			f.leased = true
		}
		at += n
	}
	return f
}

// Index is etcd's index of some rows.
type Index struct {
	store mvcc.KV
	// sum covers the rows.
	sum  maphash.Hash
	used atomic.Bool
}

// Used reports whether an install has taken the index over.
func (x *Index) Used() bool { return x.used.Load() }

// BuildIndex indexes rows until their channel is closed. It may be used at any time.
func BuildIndex(s *etcdserver.EtcdServer, rows <-chan []IndexRow) *Index {
	x := new(Index)
	var waiting []IndexRow
	next := func() (row IndexRow, found bool) {
		for open := true; len(waiting) == 0; waiting, open = <-rows {
			if !open {
				return row, false
			}
		}
		row, waiting = waiting[0], waiting[1:]
		_, _ = x.sum.Write(row.Revision) // never fails
		_, _ = x.sum.Write(row.KeyValue)
		return row, true
	}
	x.store = mvcc.NewStore(s.Logger(), listed{s.Backend(), listedTx{noRows{}, next}}, new(lease.FakeLessor), mvcc.StoreConfig{})
	_ = x.store.Close() // it only stops a goroutine
	return x
}

// OfferIndex has the next install use an index, if it is of the very rows that the snapshot has. With nil it
// withdraws the offer. It may be used at any time after UseBackend.
func OfferIndex(s *etcdserver.EtcdServer, x *Index) { s.KV().(installKV).i.offered.Store(x) }

// needed returns the rows that etcd must still read: those that give keys their leases, and the last, which
// gives the revision. It fails unless the database has exactly the rows that were indexed.
func (x *Index) needed(db backend.Backend) (_ []IndexRow, same bool) {
	const rowsAtOnce = 10_000
	var sum maphash.Hash
	sum.SetSeed(x.sum.Seed())
	tx, leased := db.ReadTx(), map[string]IndexRow{}
	tx.RLock()
	defer tx.RUnlock()
	from, end := mvcc.RevToBytes(mvcc.Revision{Main: 1}, mvcc.NewRevBytes()), mvcc.RevToBytes(mvcc.Revision{Main: math.MaxInt64}, mvcc.NewRevBytes())
	var last IndexRow
	for {
		revisions, values := tx.UnsafeRange(schema.Key, from, end, rowsAtOnce)
		if len(revisions) == 0 {
			break
		}
		for i, revision := range revisions {
			f := split(values[i])
			for _, part := range [...][]byte{revision, f.before, f.after} {
				_, _ = sum.Write(part) // never fails
			}
			if f.leased {
				leased[string(f.key)] = NewIndexRow(revision, values[i])
			} else {
				delete(leased, string(f.key))
			}
		}
		last = NewIndexRow(revisions[len(revisions)-1], values[len(values)-1])
		from = append(slices.Clone(last.Revision), 0)
	}
	if last.Revision != nil {
		leased[string(split(last.KeyValue).key)] = last
	}
	inOrder := func(a, b IndexRow) int { return bytes.Compare(a.Revision, b.Revision) }
	return slices.SortedFunc(maps.Values(leased), inOrder), sum.Sum64() == x.sum.Sum64()
}

// restore is the store's Restore, with this index if that fits. raw is b without its checks.
func (x *Index) restore(kv mvcc.WatchableKV, b, raw backend.Backend) error {
	rows, same := x.needed(raw)
	if !same {
		return kv.Restore(b)
	}
	return kv.Restore(listed{b, listedTx{b.ReadTx(), func() (row IndexRow, found bool) {
		// By now etcd has taken hold of the empty index, which gets these few rows, and has yet to resume a compaction.
		if !x.used.Swap(true) {
			private(kv, "store", "kvindex").Set(private(x.store, "kvindex"))
			*field[backend.Backend](kv, "store", "b") = b
		}
		if len(rows) == 0 {
			return row, false
		}
		row, rows = rows[0], rows[1:]
		return row, true
	}}})
}

// private is field, for one whose type is private too.
func private(owner any, path ...string) reflect.Value {
	v := find(owner, path...)
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

// listed is a backend whose key bucket is a list that is read once. It takes no writes.
type listed struct {
	backend.Backend
	tx listedTx
}

func (l listed) ReadTx() backend.ReadTx { return l.tx }
func (listed) BatchTx() backend.BatchTx { return noWrites{} }
func (listed) ForceCommit()             {}

type listedTx struct {
	backend.ReadTx
	next func() (IndexRow, bool)
}

func (t listedTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if bucket.ID() != schema.Key.ID() {
		return t.ReadTx.UnsafeRange(bucket, key, end, limit)
	}
	for range limit {
		row, found := t.next()
		if !found {
			break
		}
		keys, values = append(keys, row.Revision), append(values, row.KeyValue)
	}
	return keys, values
}

// noRows and noWrites have what a new store calls.
type (
	noRows   struct{ backend.ReadTx }
	noWrites struct{ backend.BatchTx }
)

func (noRows) RLock()   {}
func (noRows) RUnlock() {}
func (noRows) UnsafeRange(backend.Bucket, []byte, []byte, int64) (keys, values [][]byte) {
	return nil, nil
}
func (noWrites) LockOutsideApply()                 {}
func (noWrites) Unlock()                           {}
func (noWrites) UnsafeCreateBucket(backend.Bucket) {}

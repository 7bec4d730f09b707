package etcdhooks

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/verify"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// etcd indexes a snapshot's keys only once it has all of the file, which takes half as long again as the transfer.
// Here its own code builds that index from the rows while the file arrives, and the install then takes it over.

// The fields of etcd's KeyValue.
const keyField, valueField, leaseField = 1, 5, 6

// indexRow is a row of the key bucket without the key's value.
type indexRow struct {
	revision, keyValue []byte
	// key is a part of keyValue.
	key []byte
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

// KeyOfRow returns the tenant's key in a row of the key bucket, as a part of that row.
func KeyOfRow(row []byte) []byte { return split(row).key }

func (f rowFields) withoutValue(revision []byte) indexRow {
	both := slices.Concat(revision, f.before, f.after)
	return indexRow{both[:len(revision):len(revision)], both[len(revision):], split(both[len(revision):]).key}
}

// Index is etcd's index of some rows.
type Index struct {
	store mvcc.KV
	// needed are the rows that etcd must still read: those that give keys their leases, and the last, which gives the revision.
	needed []indexRow
	// of reports whether a database is the one whose rows these are.
	of   func(backend.Backend) bool
	used atomic.Bool
	// spoilt is set if some rows were left out. The install then reads the database, as etcd would.
	spoilt bool
}

// Used reports whether an install has taken the index over.
func (x *Index) Used() bool { return x.used.Load() }

// One thread builds the index, and with keys in no order it mostly waits for memory. etcd needs only each key's own rows in order.
// So they go to it in batches that are sorted by key, each of fewestRows or one batchPart of those before it.
const fewestRows, batchPart = 10_000, 16

// An index that is batchesBehind slows its list down, by short rests: a copy that paused for a whole batch would pass for dead.
const batchesBehind, indexRest = 4, 10 * time.Millisecond

// BuildIndex indexes the rows that list adds, beside it. It may be used at any time.
func BuildIndex(s *etcdserver.EtcdServer, list func(add func(revision, value []byte))) *Index {
	x, unsorted, batches := new(Index), make(chan []indexRow, batchesBehind), make(chan []indexRow, batchesBehind)
	var indexed atomic.Int64
	go func() {
		defer close(unsorted)
		x.needed = gather(list, unsorted, &indexed)
	}()
	go func() {
		defer close(batches)
		for batch := range unsorted {
			batches <- byKey(batch)
		}
	}()
	var waiting []indexRow
	next := func() (row indexRow, found bool) {
		for open := true; len(waiting) == 0; waiting, open = <-batches {
			if !open {
				return row, false
			}
		}
		row, waiting = waiting[0], waiting[1:]
		indexed.Add(1)
		return row, true
	}
	x.store = mvcc.NewStore(s.Logger(), listed{s.Backend(), listedTx{noRows{}, next}}, new(lease.FakeLessor), mvcc.StoreConfig{})
	_ = x.store.Close() // it only stops a goroutine
	return x
}

func byKey(rows []indexRow) []indexRow {
	if !verify.IsVerificationEnabled("assert") { // a setting for etcd's own tests, which asks for the order of revisions
		slices.SortFunc(rows, func(a, b indexRow) int {
			if order := bytes.Compare(a.key, b.key); order != 0 {
				return order
			}
			return bytes.Compare(a.revision, b.revision)
		})
	}
	return rows
}

// gather passes the rows on, and returns those that are needed again.
func gather(list func(add func(revision, value []byte)), batches chan<- []indexRow, indexed *atomic.Int64) []indexRow {
	batch := make([]indexRow, 0, fewestRows)
	var last indexRow
	var passed int
	leased := map[string]indexRow{}
	list(func(revision, value []byte) {
		f := split(value)
		last = f.withoutValue(revision)
		if f.leased {
			leased[string(f.key)] = last
		} else {
			delete(leased, string(f.key))
		}
		batch = append(batch, last)
		for passed+len(batch)-int(indexed.Load()) > batchesBehind*cap(batch) {
			time.Sleep(indexRest)
		}
		if len(batch) == cap(batch) {
			batches <- batch
			passed += len(batch)
			batch = make([]indexRow, 0, max(fewestRows, passed/batchPart))
		}
	})
	batches <- batch
	if last.revision != nil {
		leased[string(split(last.keyValue).key)] = last
	}
	return slices.SortedFunc(maps.Values(leased), func(a, b indexRow) int { return bytes.Compare(a.revision, b.revision) })
}

// Offer has the next install use the index, if its database is the one that the rows came from. It may be used at any time after UseBackend.
func (x *Index) Offer(s *etcdserver.EtcdServer, of func(backend.Backend) bool) (withdraw func()) {
	x.of = of
	offered := &s.KV().(installKV).i.offered
	offered.Store(x)
	return func() { offered.Store(nil) }
}

// restore is the store's Restore, with this index if that fits.
func (x *Index) restore(kv mvcc.WatchableKV, b backend.Backend) error {
	if !x.of(b) || x.spoilt {
		return kv.Restore(b)
	}
	rows := x.needed
	return kv.Restore(listed{b, listedTx{b.ReadTx(), func() (row indexRow, found bool) {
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
	next func() (indexRow, bool)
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
		keys, values = append(keys, row.revision), append(values, row.keyValue)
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

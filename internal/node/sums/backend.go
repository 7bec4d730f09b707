package sums

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
)

// Backend is an etcd backend that sums each write and checks each read.
type Backend struct {
	backend.Backend
	*Table
	fail  func(error)
	batch batchTx
	// shared is etcd's reader that a commit waits for.
	shared readTx
	// visible is the place before which every key row has been handed to readers.
	visible atomic.Pointer[keyRow]
	// applying returns the entry that is being applied.
	applying func() uint64
	files    openFiles
	hidden   hiddenPages
	// unsummed is set by DropDigest. The batch's lock guards it.
	unsummed bool
	// cramped, if set, is as in Guard.
	cramped func(bytes int64) bool
	// inUse, if set, returns the backend that its server has by now.
	inUse func() *Backend
	// paceSweep, if set, is as in Guard. Without it, a compaction takes no rests.
	paceSweep func(diskshare.Cost)
	// writePages, if set, is as in Guard.
	writePages func(*os.File) io.WriterAt
	// closing guards closed, which is set once bbolt's database is to be closed for good.
	closing sync.RWMutex
	closed  bool
	// replaced is set with it if the server has another backend, while the shared reader is locked too.
	replaced atomic.Bool
	// holdInstalls takes no snapshot from a leader until resume, and reports whether one has come that may yet be installed.
	holdInstalls func() (resume func(), expected bool)
	// defragmenting is held while packed is being made. The batch's lock guards that.
	defragmenting sync.Mutex
	packed        *packedCopy
}

// Size is that of the database in use. etcd's services keep the backend that they were made with, also once
// a snapshot has replaced it, and judge the quota by it.
func (b *Backend) Size() int64 {
	if b.inUse != nil {
		b = b.inUse()
	}
	return b.Backend.Size()
}

// Wrap takes over a backend that holds what the table says. Nothing may write to raw afterwards.
// fail is called with the damage before anything is answered or committed, and must not return:
// etcd's interfaces have no room for an error.
func Wrap(raw backend.Backend, t *Table, fail func(error)) *Backend {
	b := &Backend{Backend: raw, Table: t, fail: fail, applying: func() uint64 { return 0 }}
	b.holdInstalls = func() (func(), bool) { return func() {}, false }
	tx := raw.BatchTx()
	b.batch = batchTx{BatchTx: tx, writer: writeTx{checked{b, tx, reader{}}, tx}, published: t.end}
	b.shared = readTx{b: b, tx: raw.ReadTx()}
	b.visible.Store(new(t.end))
	t.mark(t.digest.Applied)
	tx.LockOutsideApply()
	defer tx.Unlock()
	batch, _ := etcdhooks.OpenBatch(raw)
	b.hidden.open(batch, t.digest.Free)
	hooks := etcdhooks.CommitHooks(raw)
	etcds := *hooks
	*hooks = backend.NewHooks(func(tx backend.UnsafeReadWriter) {
		batch, _ := etcdhooks.OpenBatch(raw)
		b.beforeCommit(etcds, tx, b.hidden.beforeCommit(batch))
	})
	return b
}

// beforeCommit is called with the writer and the shared reader locked. free is as in the digest.
func (b *Backend) beforeCommit(etcds backend.Hooks, tx backend.UnsafeReadWriter, free int64) {
	if b.writePages != nil {
		etcdhooks.WritePagesWith(b.Backend, b.writePages)
	}
	if etcds != nil {
		etcds.OnPreCommitUnsafe(b.batch.writer)
	}
	b.mu.Lock()
	b.digest.Free = free
	if !b.unsummed {
		tx.UnsafePut(ownBucket{}, digestKey, b.digest.encode())
	}
	clear(b.earlier)
	b.mu.Unlock()
	if c := b.packed; c != nil && c.atCommit != nil {
		b.packed = nil
		c.atCommit()
	}
}

// DropDigest is for a database that stock etcd will run on. No later commit has one.
func (b *Backend) DropDigest() {
	b.batch.LockOutsideApply()
	defer b.batch.Unlock()
	b.unsummed = true
	b.batch.writer.raw.UnsafeDeleteBucket(ownBucket{})
}

func (b *Backend) must(err error) {
	if err != nil {
		b.fail(err)
	}
}

// Close may come at any time for a reader. The install of a snapshot closes the old backend before the users have
// been moved to the new one, and waits for nobody who has yet to begin a read. Such a read goes to the backend in use.
// Writes need no such care: entries are applied on the install's own goroutine, and it has ended any compaction.
func (b *Backend) Close() error {
	readers := b.shared.tx.(sync.Locker)
	b.closing.Lock()
	readers.Lock()
	b.closed = true
	b.replaced.Store(b.inUse != nil && b.inUse() != b)
	readers.Unlock()
	b.closing.Unlock()
	return b.Backend.Close()
}

// ForceCommit does nothing once the backend is closed, where etcd's would end the process.
func (b *Backend) ForceCommit() {
	b.closing.RLock()
	defer b.closing.RUnlock()
	if !b.closed {
		b.Backend.ForceCommit()
	}
}

func (b *Backend) BatchTx() backend.BatchTx { return &b.batch }
func (b *Backend) ReadTx() backend.ReadTx   { return &b.shared }

func (b *Backend) ConcurrentReadTx() backend.ReadTx {
	r := reader{behind: true, visible: *b.visible.Load(), repeats: true} // first, or it could promise too much
	tx := b.Backend.ConcurrentReadTx()
	if b.replaced.Load() { // afterwards, since a reader that began before the closing delays it
		tx.RUnlock()
		return b.inUse().ConcurrentReadTx()
	}
	return &concurrentTx{checked{b, tx, r}, tx}
}

// Hash is etcd's hash of every bucket. The digest and the tickets are left out, since each member's may differ.
func (b *Backend) Hash(ignores func(bucket, key []byte) bool) (uint32, error) {
	if err := b.Scrub(context.Background()); err != nil {
		return 0, err
	}
	return b.Backend.Hash(func(bucket, key []byte) bool {
		return bytes.HasPrefix(bucket, []byte("requorum.")) || ignores != nil && ignores(bucket, key)
	})
}

// readTx is shared by readers that begin at different times.
type readTx struct {
	b  *Backend
	tx backend.ReadTx
	// Once b is replaced, its readers take turns to read through next, which is of the backend in use.
	// It is kept only for the turn, or the first backend, which etcd never drops, would keep all later ones.
	turn sync.Mutex
	next *readTx
}

func (r *readTx) RLock() {
	r.tx.RLock()
	if r.b.replaced.Load() {
		r.turn.Lock()
		r.next = &r.b.inUse().shared
		r.next.RLock()
	}
}

func (r *readTx) RUnlock() {
	if r.next != nil {
		r.next.RUnlock()
		r.next = nil
		r.turn.Unlock()
	}
	r.tx.RUnlock()
}

func (r *readTx) now() checked {
	if r.next != nil {
		return r.next.now()
	}
	return checked{r.b, r.tx, reader{behind: true, visible: *r.b.visible.Load()}}
}

func (r *readTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return r.now().UnsafeRange(bucket, key, end, limit)
}

func (r *readTx) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	return r.now().UnsafeForEach(bucket, visit)
}

// concurrentTx may outlive commits. etcd reads only the key bucket with one.
type concurrentTx struct {
	checked
	tx backend.ReadTx
}

func (c *concurrentTx) RLock()   { c.tx.RLock() }
func (c *concurrentTx) RUnlock() { c.tx.RUnlock() }

type batchTx struct {
	backend.BatchTx
	writer writeTx
	// published is the end of the key rows as of the last Unlock.
	published keyRow
	// first is the change that waits for the applier's next lock. Only the applier uses it.
	first func(backend.UnsafeReadWriter)
}

// WithEntry makes a change part of the entry that is about to be applied, under the first lock that etcd takes for it.
// Under a lock of its own it would be marked, and might be committed, as the state of the entry before.
func (b *Backend) WithEntry(change func(backend.UnsafeReadWriter)) { b.batch.first = change }

// EndEntry makes that change if etcd took no lock, as for a request that it denies.
func (b *Backend) EndEntry() {
	if b.batch.first != nil {
		b.batch.LockInsideApply()
		b.batch.Unlock()
		b.ForceCommit()
	}
}

func (t *batchTx) LockInsideApply() {
	t.BatchTx.LockInsideApply()
	if change := t.first; change != nil {
		t.first = nil
		change(t)
	}
}

func (t *batchTx) Unlock() {
	b := t.writer.b
	b.mu.Lock()
	b.mark(fleet.Index(b.applying()))
	end := b.end
	b.mu.Unlock()
	grew := end != t.published
	t.published = end
	t.BatchTx.Unlock()
	if grew { // only the one goroutine that applies entries adds key rows
		b.visible.Store(new(end))
	}
}

func (t *batchTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return t.writer.UnsafeRange(bucket, key, end, limit)
}

func (t *batchTx) UnsafeDelete(bucket backend.Bucket, key []byte) { t.writer.UnsafeDelete(bucket, key) }

func (t *batchTx) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	return t.writer.UnsafeForEach(bucket, visit)
}

func (t *batchTx) UnsafePut(b backend.Bucket, key, value []byte) {
	t.writer.UnsafePut(b, key, value)
}

func (t *batchTx) UnsafeSeqPut(b backend.Bucket, key, value []byte) {
	t.writer.UnsafeSeqPut(b, key, value)
}
func (t *batchTx) UnsafeDeleteBucket(b backend.Bucket) { t.writer.UnsafeDeleteBucket(b) }

// writeTx is the batch, for whoever holds its lock.
type writeTx struct {
	checked
	raw backend.UnsafeWriter
}

func (w writeTx) UnsafePut(b backend.Bucket, key, value []byte) {
	w.put(b, key, value, w.raw.UnsafePut)
}
func (w writeTx) UnsafeSeqPut(b backend.Bucket, key, value []byte) {
	w.put(b, key, value, w.raw.UnsafeSeqPut)
}
func (w writeTx) UnsafeCreateBucket(b backend.Bucket) { w.raw.UnsafeCreateBucket(b) }

// put also keeps etcd from ever finding an unfinished compaction on disk. It would resume one while
// it boots, and delete rows before it can be watched. So a compaction is stored as finished when it
// begins, and the truth goes in the digest, from where UnsafeRange gives it.
func (w writeTx) put(bucket backend.Bucket, key, value []byte, put func(backend.Bucket, []byte, []byte)) {
	b := w.b
	if isKeys(bucket) {
		row := keyRowOf(key, value)
		b.mu.Lock()
		b.putKey(row)
		b.noteSize(value)
		b.mu.Unlock()
		put(bucket, key, value)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if isMeta(bucket, key, schema.FinishedCompactKeyName) {
		b.digest.Swept = place(value).revision
		value = revisionBytes(max(b.digest.Swept, b.compacted))
	} else if isMeta(bucket, key, schema.ScheduledCompactKeyName) {
		b.put(metaName, schema.FinishedCompactKeyName, value)
		put(bucket, schema.FinishedCompactKeyName, value)
	}
	b.put(bucket.String(), key, value)
	put(bucket, key, value)
}

func (w writeTx) UnsafeDelete(bucket backend.Bucket, key []byte) {
	w.b.mu.Lock()
	if isKeys(bucket) {
		w.b.must(w.b.deleteKey(key))
		if c := w.b.packed; c != nil {
			c.deleted = append(c.deleted, bytes.Clone(key))
		}
	} else {
		w.b.delete(bucket.String(), key)
	}
	w.b.mu.Unlock()
	// Leases are read only through the batch. With etcd's two syncs for each that ends, a crowd of them would hold up every call.
	if bucket.ID() == schema.Lease.ID() {
		etcdhooks.WithoutCommit(w.b.Backend, func() { w.raw.UnsafeDelete(bucket, key) })
		return
	}
	w.raw.UnsafeDelete(bucket, key)
}

// UnsafeDeleteBucket is never used on the keys.
func (w writeTx) UnsafeDeleteBucket(bucket backend.Bucket) {
	w.b.mu.Lock()
	for key := range w.b.rows[bucket.String()] {
		w.b.delete(bucket.String(), []byte(key))
	}
	w.b.mu.Unlock()
	w.raw.UnsafeDeleteBucket(bucket)
}

func isKeys(bucket backend.Bucket) bool { return bucket.ID() == schema.Key.ID() }

func isMeta(bucket backend.Bucket, key, want []byte) bool {
	return bucket.ID() == schema.Meta.ID() && bytes.Equal(key, want)
}

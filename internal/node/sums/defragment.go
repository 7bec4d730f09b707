package sums

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/durable/budget"
	"requorum/internal/node/etcdhooks"
)

// etcd applies nothing while it defragments, and the other members' replies may need this copy's mark. So here the key rows
// are copied from a snapshot, with no lock. Rows only come at the end, or go in a compaction, and the copy then follows
// both, in short turns between writes.

const (
	// Each turn at the batch's lock reads up to turnRows, and up to turnBytes.
	turnRows, turnBytes = 1000, 2 << 20
	// The copy is committed after commitRows, or commitBytes. Every sync on the disk may wait behind one commit.
	commitRows, commitBytes = 10_000, 2 << 20
	// packedFill is how full etcd leaves the pages of a copy.
	packedFill = 0.9
)

var errReplaced = fleet.Refuse(fleet.Busy, "the database is being replaced by a snapshot: try again afterwards")

// packedCopy is the file that a defragmentation makes.
type packedCopy struct {
	b  *Backend
	db *bbolt.DB
	// account pays for the pages that are written, and reading for those that were not in memory.
	account *budget.Account
	reading *budget.Reading
	// next is the place of the first key row that has not been read, and keys is the total of those that the copy has.
	next keyRow
	keys total
	// deleted has the key rows that have gone since the last turn. The batch's lock guards it, and atCommit.
	deleted  [][]byte
	atCommit func()
}

// turn is what has been read under one hold of the batch's lock.
type turn struct {
	deleted, keys, values [][]byte
	// last is set if no key row follows.
	last bool
}

// Defrag holds up writes only for the last few rows, and the small buckets. Calls take turns.
func (b *Backend) Defrag() error {
	b.defragmenting.Lock()
	defer b.defragmenting.Unlock()
	c, err := b.beginCopy()
	if err != nil {
		return err
	}
	var old *bbolt.DB
	err = c.copySnapshot()
	for caughtUp := false; !caughtUp && err == nil; {
		caughtUp, err = c.advance()
	}
	if err == nil {
		old, err = c.finish()
	}
	_ = b.withBatch(func() { b.packed = nil }) // a closed one has no more writes
	if old == nil {
		return errors.Join(err, os.Remove(c.db.Path()), c.db.Close())
	}
	return old.Close() // which waits for its readers
}

func (b *Backend) withBatch(do func()) error {
	b.closing.RLock()
	defer b.closing.RUnlock()
	if b.closed {
		return errReplaced
	}
	b.batch.LockOutsideApply()
	defer b.batch.BatchTx.Unlock()
	do()
	return nil
}

func (b *Backend) beginCopy() (*packedCopy, error) {
	var path string
	if err := b.withBatch(func() {
		tx, _ := etcdhooks.OpenBatch(b.Backend)
		path = tx.DB().Path()
	}); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "db.tmp.*") // a boot deletes these
	if err != nil {
		return nil, err
	}
	_ = file.Close() // it is empty
	db, err := bbolt.Open(file.Name(), 0o600, etcdhooks.BoltOptions(b.Backend))
	if err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	return &packedCopy{b: b, db: db, account: budget.Open(diskshare.Awaited), reading: budget.Read(diskshare.Awaited)}, nil
}

// copySnapshot copies the key rows that the database has now.
func (c *packedCopy) copySnapshot() error {
	if err := c.b.withBatch(func() { c.b.packed = c }); err != nil { // first, so that no deletion is missed
		return err
	}
	s := c.b.snapshot()
	defer s.Close() // it only read
	if s.b != c.b {
		return errReplaced
	}
	var t turn
	var size int
	commit := func() error {
		defer func() { t, size = turn{}, 0 }()
		c.account.Spend(diskshare.CostOf(int64(size), writesPerCommit))
		return c.db.Update(func(tx *bbolt.Tx) error { return c.write(tx, t) })
	}
	err := s.inOrder(filepath.Dir(c.db.Path()), func(key, value []byte) error {
		t.keys, t.values, c.next = append(t.keys, bytes.Clone(key)), append(t.values, bytes.Clone(value)), place(key).next()
		if size += len(value); size < commitBytes && len(t.keys) < commitRows {
			return nil
		}
		return commit()
	})
	if err != nil {
		return err
	}
	return commit()
}

// advance makes one commit of the copy.
func (c *packedCopy) advance() (caughtUp bool, _ error) {
	var size int
	err := c.db.Update(func(tx *bbolt.Tx) error {
		for rows := 0; !caughtUp && rows < commitRows && size < commitBytes; {
			var t turn
			if err := c.b.withBatch(func() { c.b.packed, t = c, c.read() }); err != nil {
				return err
			}
			if err := c.write(tx, t); err != nil {
				return err
			}
			rows, caughtUp = rows+len(t.keys), t.last
			for _, value := range t.values {
				size += len(value)
			}
		}
		return nil
	})
	if !caughtUp { // or the writes of a wait would be left for the last turn, under the lock
		c.reading.Pass(size)
		c.account.Spend(diskshare.CostOf(int64(size), writesPerCommit))
	}
	return caughtUp, err
}

// read needs the batch's lock.
func (c *packedCopy) read() turn {
	limit := min(max(turnBytes/(c.b.LargestRow()+1), 1), turnRows)
	from := mvcc.RevToBytes(mvcc.Revision{Main: int64(c.next.revision), Sub: int64(c.next.part)}, mvcc.NewRevBytes())
	keys, values := c.b.batch.writer.UnsafeRange(schema.Key, from, revisionBytes(afterAll.revision), limit)
	t := turn{c.deleted, keys, values, int64(len(keys)) < limit}
	for i := range keys { // they lie in pages that the next commit may free
		keys[i], values[i], c.next = bytes.Clone(keys[i]), bytes.Clone(values[i]), place(keys[i]).next()
	}
	c.deleted = nil
	return t
}

func (c *packedCopy) write(tx *bbolt.Tx, t turn) error {
	bucket, err := packedBucket(tx, schema.Key.Name())
	for _, key := range t.deleted {
		if err != nil {
			return err
		}
		if found, value := bucket.Cursor().Seek(key); bytes.Equal(found, key) { // or else it went before it was read
			c.keys.remove(checksumOf(key, value))
			err = bucket.Delete(key)
		}
	}
	for i := 0; i < len(t.keys) && err == nil; i++ {
		c.keys.add(checksumOf(t.keys[i], t.values[i]))
		err = bucket.Put(t.keys[i], t.values[i])
	}
	return err
}

func packedBucket(tx *bbolt.Tx, name []byte) (*bbolt.Bucket, error) {
	bucket, err := tx.CreateBucketIfNotExists(name)
	if err == nil {
		bucket.FillPercent = packedFill
	}
	return bucket, err
}

// finish has the next commit put the copy in the database's place. It returns the old one if that has happened.
func (c *packedCopy) finish() (old *bbolt.DB, err error) {
	resume, expected := c.b.holdInstalls()
	defer resume()
	if expected {
		return nil, errReplaced
	}
	c.b.closing.RLock()
	defer c.b.closing.RUnlock()
	if c.b.closed {
		return nil, errReplaced
	}
	c.b.batch.LockOutsideApply()
	c.atCommit = func() { old, err = c.takeOver() }
	c.b.batch.BatchTx.Unlock()
	c.b.Backend.ForceCommit()
	return old, err
}

// takeOver runs in a commit, when the batch has all its rows.
func (c *packedCopy) takeOver() (*bbolt.DB, error) {
	batch, file := etcdhooks.OpenBatch(c.b.Backend)
	path := batch.DB().Path()
	own, err1 := file.Stat()
	named, err2 := os.Stat(path)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	} else if !os.SameFile(own, named) {
		return nil, errReplaced
	}
	if err := c.db.Update(func(tx *bbolt.Tx) error { return c.complete(tx, batch) }); err != nil {
		return nil, err
	}
	// bbolt falls back on the commit before the last, so that must be whole too.
	if err := c.db.Update(func(*bbolt.Tx) error { return nil }); err != nil {
		return nil, err
	}
	if err := os.Rename(c.db.Path(), path); err != nil {
		return nil, err
	}
	c.b.must(durable.Sync(filepath.Dir(path))) // or a power cut could bring back a file that the log no longer reaches
	c.b.hidden.forget()
	return etcdhooks.UseDatabase(c.b.Backend, c.db), nil
}

// complete copies what is left, and refuses a copy that does not add up to the digest.
func (c *packedCopy) complete(tx, batch *bbolt.Tx) error {
	for t := (turn{}); !t.last; {
		t = c.read()
		if err := c.write(tx, t); err != nil {
			return err
		}
	}
	totals := map[string]total{keyName: c.keys}
	err := batch.ForEach(func(name []byte, from *bbolt.Bucket) error {
		if string(name) == keyName {
			return nil
		}
		to, err := packedBucket(tx, name)
		if err != nil {
			return err
		}
		var sum total
		defer func() { totals[string(name)] = sum }()
		return from.ForEach(func(key, value []byte) error {
			sum.add(checksumOf(key, value))
			return to.Put(key, value)
		})
	})
	c.b.mu.RLock()
	defer c.b.mu.RUnlock()
	for name, want := range c.b.digest.Buckets {
		if err == nil && totals[name] != want {
			err = damaged("the defragmented copy's %q bucket does not match its checksum, so the copy is not used", name)
		}
	}
	return err
}

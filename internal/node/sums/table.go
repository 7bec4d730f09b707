package sums

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/keystore/index"
)

var keyName, metaName, leaseName = schema.Key.String(), schema.Meta.String(), schema.Lease.String()

// Table has the checksum of each row that a database should hold. It does no I/O.
type Table struct {
	survivors survivors
	// index waits for the table's index to be made. It is set until that is taken. resumed is set if the table was made from it.
	index   func() (*index.Index, error)
	resumed bool

	mu     sync.RWMutex
	digest digest
	keys   keyRows
	// largest is the size of the largest key row that there has been since the table was made.
	largest atomic.Int64
	// end is the place after the last key row that there has been.
	end keyRow
	// compacted is the last compaction that was asked for.
	compacted fleet.Revision
	// rows are those of every other bucket, by bucket and key.
	rows map[string]map[string]checksum
	// earlier has a place for each of those that has changed since the last commit, with what it held
	// meanwhile. A reader may still see any of that, or no row.
	earlier map[rowName][]checksum
	marks   marks
	// forgotten counts the marks that came before those.
	forgotten int
	// attempt is the last entry that could have written, and rightsAttempt the last that could have changed a user's rights.
	attempt, rightsAttempt fleet.Index
	matched                Matched
	// leases sums the leases' IDs. Their rows may differ between copies that stock etcd wrote: one entry can
	// save the time left on many, and if it crashes part of the way through it does not do the rest.
	leases uint64
	rights rights
	// term is that of the consistent index. The accounts are as in rows.Heading.
	term                      fleet.Term
	accounts, accountsVersion uint64
}

type rowName struct{ bucket, key string }

func newTable() *Table {
	return &Table{
		digest: digest{Revision: 1, Buckets: map[string]total{}},
		rows:   map[string]map[string]checksum{}, earlier: map[rowName][]checksum{},
	}
}

// LargestRow bounds the size of a key with its value.
func (t *Table) LargestRow() int64 { return t.largest.Load() }

// The methods below are called with mu held, or before the table is shared.

func (t *Table) noteSize(value []byte) {
	if size := int64(len(value)); size > t.largest.Load() {
		t.largest.Store(size)
	}
}

func (t *Table) putKey(r keyRow) {
	t.keys.append(r)
	t.end, t.digest.Revision = r.next(), max(t.digest.Revision, r.revision)
	t.digest.History.Sum += r.checksum.spread()
	t.count(keyName, (*total).add, r.checksum)
}

func (t *Table) deleteKey(key []byte) error {
	r, ok := t.keys.find(place(key))
	if !ok {
		return damaged("the database has a row at revision %d that it should not have", place(key).revision)
	}
	t.keys.remove(r)
	t.count(keyName, (*total).remove, r.checksum)
	return nil
}

func (t *Table) put(bucket string, key, value []byte) {
	t.delete(bucket, key)
	t.load(bucket, key, value)
}

// load adds a row that no reader has seen the absence of.
func (t *Table) load(bucket string, key, value []byte) {
	if t.rows[bucket] == nil {
		t.rows[bucket] = map[string]checksum{}
	}
	c := checksumOf(key, value)
	t.rows[bucket][string(key)] = c
	t.count(bucket, (*total).add, c)
	if bucket == leaseName {
		t.leases += checksumOf(key, nil).spread()
	}
	if bucket == roleName {
		t.rights.put(key, value)
	}
	if bucket != metaName || len(value) < 8 {
		return
	}
	switch n := binary.BigEndian.Uint64(value); string(key) {
	case string(schema.MetaConsistentIndexKeyName):
		t.digest.Applied = fleet.Index(n)
	case string(schema.MetaTermKeyName):
		t.term = fleet.Term(n)
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		// Compaction can remove the newest keys, if they are deletions.
		t.compacted = max(t.compacted, fleet.Revision(n))
		t.digest.Revision = max(t.digest.Revision, t.compacted)
	}
}

func (t *Table) delete(bucket string, key []byte) {
	name := rowName{bucket, string(key)}
	was := t.earlier[name]
	if c, ok := t.rows[bucket][name.key]; ok {
		delete(t.rows[bucket], name.key)
		t.count(bucket, (*total).remove, c)
		was = append(was, c)
		if bucket == leaseName {
			t.leases -= checksumOf(key, nil).spread()
		}
		if bucket == roleName {
			t.rights.delete(key)
		}
	}
	t.earlier[name] = was
}

func (t *Table) count(bucket string, change func(*total, checksum), c checksum) {
	sum := t.digest.Buckets[bucket]
	change(&sum, c)
	t.digest.Buckets[bucket] = sum
}

// span is the keys that a read asked for. With no end, it is the one key; the zero span is all.
type span struct{ key, end []byte }

func (s span) holds(key string) bool {
	return s.key == nil || key == string(s.key) || len(s.end) > 0 && key > string(s.key) && key < string(s.end)
}

// reader says how a transaction may differ from the table. The zero value is the writer's, which can't.
type reader struct {
	// behind is set if it may lack the latest changes: it has only the key rows before visible.
	behind  bool
	visible keyRow
	// repeats is set if it may give a commit's rows twice, as etcd's concurrent readers do.
	repeats bool
}

// checkKeys refuses rows of the key bucket unless they are all that it has from one place up to another.
func (t *Table) checkKeys(r reader, from, to keyRow, got []keyRow) error {
	if r.behind && r.visible.before(to) {
		to = r.visible
	}
	rest := got
	for want := range t.keys.from(from) {
		for ; len(rest) > 0 && rest[0].before(want); rest = rest[1:] {
			if err := t.checkSpare(r, rest[0], from); err != nil {
				return err
			}
		}
		switch {
		case len(rest) > 0 && rest[0] == want:
			rest, from = rest[1:], want.next()
			continue
		case len(rest) > 0 && !want.before(rest[0]):
			return damaged("the database's row at revision %d does not match its checksum", want.revision)
		case want.before(to):
			return damaged("the database has lost a row at revision %d", want.revision)
		}
		break
	}
	for _, row := range rest {
		if err := t.checkSpare(r, row, from); err != nil {
			return err
		}
	}
	return nil
}

// checkSpare judges a row that was not the next one due, after all before the place have come.
func (t *Table) checkSpare(r reader, row, done keyRow) error {
	want, known := t.keys.find(row)
	// A row that a compaction has just deleted was checked then, and nothing that a client can ask for needs it.
	if known && want == row && r.repeats && row.before(done) || !known && r.behind && row.revision <= t.compacted {
		return nil
	}
	return damaged("the database has a row at revision %d that it should not have there", row.revision)
}

// checkRow refuses a row of any other bucket that is not as it was written.
func (t *Table) checkRow(r reader, bucket string, key []byte, c checksum) error {
	if want, ok := t.rows[bucket][string(key)]; ok && want == c ||
		r.behind && (slices.Contains(t.earlier[rowName{bucket, string(key)}], c) || savedAtCommit(bucket, key)) {
		return nil
	}
	return damaged("a row in the database's %q bucket does not match its checksum", bucket)
}

// savedAtCommit is true of the rows that etcd writes during a commit. Its buffer hands readers old
// values of them afterwards, and a running server asks only whether they exist.
func savedAtCommit(bucket string, key []byte) bool {
	return bucket == metaName && (bytes.Equal(key, schema.MetaConsistentIndexKeyName) ||
		bytes.Equal(key, schema.MetaTermKeyName) || bytes.Equal(key, schema.MetaConfStateName))
}

// checkWhole refuses a read of any other bucket that missed a row.
func (t *Table) checkWhole(r reader, bucket string, s span, got map[string]bool) error {
	check := func(key string) error {
		if _, changed := t.earlier[rowName{bucket, key}]; got[key] || changed && r.behind {
			return nil
		}
		return damaged("the database's %q bucket has lost a row", bucket)
	}
	if s.key != nil && len(s.end) == 0 {
		if _, ok := t.rows[bucket][string(s.key)]; ok {
			return check(string(s.key))
		}
		return nil
	}
	for key := range t.rows[bucket] {
		if s.holds(key) {
			if err := check(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// Corrupt reports whether the database holds etcd's alarm that its copies differ.
func (t *Table) Corrupt() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for key := range t.rows[schema.Alarm.String()] {
		var alarm pb.AlarmMember
		if proto.Unmarshal([]byte(key), &alarm) == nil && alarm.Alarm == pb.AlarmType_CORRUPT {
			return true
		}
	}
	return false
}

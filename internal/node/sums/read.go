package sums

import (
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// checked gives only rows that are as they were written, and all of them.
type checked struct {
	b   *Backend
	src backend.UnsafeReader
	reader
}

// check runs with the table locked. Checksums are made before, since reading a row may wait for the disk.
func (c checked) check(f func(*Table) error) {
	c.b.mu.RLock()
	err := f(c.b.Table)
	c.b.mu.RUnlock()
	c.b.must(err)
}

func (c checked) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if !isKeys(bucket) {
		return c.rangeOthers(bucket, key, end, limit)
	}
	keys, values = c.src.UnsafeRange(bucket, key, end, limit)
	from, to := place(key), place(end)
	switch {
	case len(end) == 0 && len(keys) == 1 && c.b.holds(from, checksumOf(keys[0], values[0])):
		return keys, values // as for each key that a client reads
	case len(end) == 0:
		to = from.next()
	case limit > 0 && int64(len(keys)) == limit:
		to = place(keys[len(keys)-1]).next()
	}
	got := make([]keyRow, len(keys))
	for i := range keys {
		got[i] = keyRowOf(keys[i], values[i])
	}
	c.checkKeys(from, to, got)
	return keys, values
}

func (t *Table) holds(at keyRow, c checksum) bool {
	t.mu.RLock()
	row, ok := t.keys.find(at)
	t.mu.RUnlock()
	return ok && row.checksum == c
}

func (c checked) rangeOthers(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if isMeta(bucket, key, schema.FinishedCompactKeyName) { // see writeTx.put
		c.b.mu.RLock()
		swept, compacted := c.b.digest.Swept, c.b.compacted
		c.b.mu.RUnlock()
		switch {
		case swept != 0:
			return [][]byte{key}, [][]byte{revisionBytes(swept)}
		case compacted != 0:
			return nil, nil
		}
		// Only the row tells a compaction at revision 0 from none, and etcd applies some requests by that.
	}
	keys, values = c.src.UnsafeRange(bucket, key, end, limit)
	got := map[string]bool{}
	for i := range keys {
		c.checkRow(bucket.String(), keys[i], values[i], got)
	}
	if len(end) > 0 && limit > 0 && int64(len(keys)) == limit {
		end = keys[len(keys)-1]
	}
	c.check(func(t *Table) error { return t.checkWhole(c.reader, bucket.String(), span{key, end}, got) })
	return keys, values
}

func (c checked) checkKeys(from, to keyRow, got []keyRow) {
	c.check(func(t *Table) error { return t.checkKeys(c.reader, from, to, got) })
}

func (c checked) checkRow(bucket string, key, value []byte, got map[string]bool) {
	sum := checksumOf(key, value)
	c.check(func(t *Table) error { return t.checkRow(c.reader, bucket, key, sum) })
	got[string(key)] = true
}

func (c checked) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	if isKeys(bucket) {
		return c.eachKey(visit)
	}
	got := map[string]bool{}
	err := c.src.UnsafeForEach(bucket, func(key, value []byte) error {
		c.checkRow(bucket.String(), key, value, got)
		return visit(key, value)
	})
	if err == nil {
		c.check(func(t *Table) error { return t.checkWhole(c.reader, bucket.String(), span{}, got) })
	}
	return err
}

func (c checked) eachKey(visit func(key, value []byte) error) error {
	var from keyRow
	err := c.src.UnsafeForEach(schema.Key, func(key, value []byte) error {
		row := keyRowOf(key, value)
		c.checkKeys(from, row.next(), []keyRow{row})
		from = row.next()
		return visit(key, value)
	})
	if err == nil {
		c.checkKeys(from, afterAll, nil)
	}
	return err
}

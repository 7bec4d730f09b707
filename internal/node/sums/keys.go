package sums

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// ParseRevision reads a key of the key bucket: "<revision>_<part of it>", and a "t" for a deletion.
func ParseRevision(b []byte) (r fleet.Revision, deleted bool, err error) {
	if len(b) != 17 && len(b) != 18 || b[8] != '_' || b[0] >= 0x80 {
		return 0, false, damaged("the database has a malformed revision")
	}
	return fleet.Revision(binary.BigEndian.Uint64(b)), len(b) == 18, nil
}

// ParseRow reads a row of the key bucket. It returns no kv for the empty one with which
// `etcdutl snapshot restore --bump-revision` moves the revision.
func ParseRow(key, value []byte) (kv *mvccpb.KeyValue, deleted bool, err error) {
	revision, deleted, err := ParseRevision(key)
	if err != nil || len(value) == 0 {
		return nil, false, err
	}
	kv = &mvccpb.KeyValue{}
	if proto.Unmarshal(value, kv) != nil || len(kv.Key) == 0 || !deleted && kv.ModRevision != int64(revision) {
		return nil, false, damaged("the database has a malformed key at revision %d", revision)
	}
	return kv, deleted, nil
}

// keyRow is a row of the key bucket, in 16 bytes. With no checksum it is a place between rows.
type keyRow struct {
	revision fleet.Revision
	part     uint32
	checksum checksum
}

const keyRowBytes = 16

var afterAll = keyRow{revision: math.MaxInt64}

// place reads a row's key, or a bound of a range, which may stop after the revision.
func place(key []byte) (r keyRow) {
	if len(key) >= 8 {
		r.revision = fleet.Revision(binary.BigEndian.Uint64(key))
	}
	if len(key) >= 17 {
		r.part = uint32(min(binary.BigEndian.Uint64(key[9:]), math.MaxUint32-1))
	}
	return r
}

func keyRowOf(key, value []byte) keyRow {
	r := place(key)
	r.checksum = checksumOf(key, value)
	return r
}

func (r keyRow) before(s keyRow) bool {
	return r.revision < s.revision || r.revision == s.revision && r.part < s.part
}

func (r keyRow) compare(s keyRow) int { return r.place().Compare(s.place()) }

// next is the first place after the row.
func (r keyRow) next() keyRow { return keyRow{revision: r.revision, part: r.part + 1} }

// chunkRows keeps a deletion's move, and the spare room of a small database, to 8 KB.
const chunkRows = 512

// keyRows is a sorted list. Rows come only at its end, and go in order, so chunks of a plain slice
// do: a B-tree would stand half empty, and cost a search for each row of a boot.
type keyRows struct {
	chunks [][]keyRow
	// starts has, for each chunk, a place that is after the chunk before and not after its own first row.
	starts []keyRow
}

func (k *keyRows) append(r keyRow) {
	if n := len(k.chunks); n == 0 || len(k.chunks[n-1]) >= chunkRows {
		k.chunks, k.starts = append(k.chunks, make([]keyRow, 0, chunkRows)), append(k.starts, r)
	}
	last := &k.chunks[len(k.chunks)-1]
	*last = append(*last, r)
}

// search returns the index of the first row that is not before the place.
func search(rows []keyRow, at keyRow) int {
	low, high := 0, len(rows)
	for low < high {
		if mid := int(uint(low+high) / 2); rows[mid].before(at) {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low
}

// locate returns where a row at the place is, or would be. There must be a chunk.
func (k *keyRows) locate(at keyRow) (chunk, i int) {
	chunk = max(search(k.starts, at.next())-1, 0)
	rows := k.chunks[chunk]
	// Until a compaction, a row is mostly as far in as its revision is high. That saves the search's cache misses.
	if guess := uint64(at.revision - k.starts[chunk].revision); guess < uint64(len(rows)) &&
		rows[guess].revision == at.revision && rows[guess].part == at.part {
		return chunk, int(guess)
	}
	return chunk, search(rows, at)
}

func (k *keyRows) find(at keyRow) (keyRow, bool) {
	if len(k.chunks) == 0 {
		return keyRow{}, false
	}
	chunk, i := k.locate(at)
	if rows := k.chunks[chunk]; i < len(rows) && !at.before(rows[i]) {
		return rows[i], true
	}
	return keyRow{}, false
}

// from yields the rows that are not before the place.
func (k *keyRows) from(at keyRow) iter.Seq[keyRow] {
	return func(yield func(keyRow) bool) {
		if len(k.chunks) == 0 {
			return
		}
		chunk, i := k.locate(at)
		for _, rows := range k.chunks[chunk:] {
			for _, r := range rows[i:] {
				if !yield(r) {
					return
				}
			}
			i = 0
		}
	}
}

// upTo returns the row at the place and those just before it, in order and count in all. It returns none if there is no such row.
func (k *keyRows) upTo(at keyRow, count int) (rows []keyRow) {
	if _, found := k.find(at); !found {
		return nil
	}
	chunk, i := k.locate(at)
	for rest := k.chunks[chunk][:i+1]; ; rest = k.chunks[chunk] {
		rows = slices.Concat(rest[max(len(rest)+len(rows)-count, 0):], rows)
		if chunk--; chunk < 0 || len(rows) == count {
			return rows
		}
	}
}

// remove takes out a row that find has found.
func (k *keyRows) remove(at keyRow) {
	chunk, i := k.locate(at)
	rows := slices.Delete(k.chunks[chunk], i, i+1)
	switch {
	case chunk > 0 && len(k.chunks[chunk-1])+len(rows) <= chunkRows/2:
		k.chunks[chunk-1], rows = slices.Concat(k.chunks[chunk-1], rows), nil
	case len(rows) <= cap(rows)/2:
		rows = slices.Clone(rows)
	}
	k.chunks[chunk] = rows
	if len(rows) == 0 {
		k.chunks, k.starts = slices.Delete(k.chunks, chunk, chunk+1), slices.Delete(k.starts, chunk, chunk+1)
	}
}

package sums

import (
	"encoding/binary"
	"math"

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

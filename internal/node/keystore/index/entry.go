package index

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// Entry is what one row made of a key: everything but the value.
type Entry struct {
	Key []byte
	rows.Place
	Created        fleet.Revision
	Version, Lease int64
	Deleted        bool
}

// compare orders entries by key, and those of one key newest first. So the entry that holds as of a revision is the first
// one that is not before the end of that revision.
func (e *Entry) compare(key []byte, at rows.Place) int {
	if order := bytes.Compare(e.Key, key); order != 0 {
		return order
	}
	return order(at, e.Place)
}

// order is Place.Compare, in a form that is inlined.
func order(p, q rows.Place) int {
	switch {
	case p == q:
		return 0
	case p.Revision < q.Revision, p.Revision == q.Revision && p.Part < q.Part:
		return -1
	}
	return 1
}

func endOf(revision fleet.Revision) rows.Place {
	return rows.Place{Revision: revision, Part: math.MaxUint32}
}

// These two places are after and before every row.
var afterAll, beforeAll = endOf(math.MaxInt64), rows.Place{Revision: -1}

// mayReplace is false of an entry that is known to create its key.
func (e *Entry) mayReplace() bool { return e.Deleted || e.Version != 1 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers a key and some numbers. Each step is one-to-one, so a change of any one number shows.
func checksum(key []byte, numbers ...uint64) uint32 {
	sum := uint64(crc32.Checksum(key, castagnoli))
	for _, n := range numbers {
		sum = (sum ^ n) * 0x9e3779b97f4a7c15
		sum ^= sum >> 32
	}
	return uint32(sum)
}

func (e *Entry) checksum() uint32 {
	return checksum(e.Key, uint64(e.Revision), uint64(e.Part)<<1|bit(e.Deleted), uint64(e.Created), uint64(e.Version), uint64(e.Lease))
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// A row's name in the database is its revision, an underscore, its part, and a "t" if it deletes its key.
const nameBytes = 17

// Name returns the name of the row at a place.
func Name(at rows.Place, deleted bool) []byte {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, nameBytes+1), uint64(at.Revision))
	name = binary.BigEndian.AppendUint64(append(name, '_'), uint64(at.Part))
	if deleted {
		return append(name, 't')
	}
	return name
}

// The fields of etcd's KeyValue that an entry has.
const keyField, createdField, versionField, leaseField = 1, 2, 4, 6

// Parse returns the entry of a row, whose Key is a part of the value. It touches no byte of the key's own value.
// A malformed row gives a meaningless entry: it is the row's checksum that finds damage.
func Parse(name, value []byte) (e Entry) {
	if len(name) >= nameBytes {
		e.Revision, e.Part = fleet.Revision(binary.BigEndian.Uint64(name)), uint32(binary.BigEndian.Uint64(name[9:]))
		e.Deleted = len(name) > nameBytes
	}
	for len(value) > 0 {
		field, kind, size := protowire.ConsumeField(value)
		if size < 0 {
			break
		}
		content := value[protowire.SizeTag(field):size]
		number, _ := protowire.ConsumeVarint(content)
		switch {
		case field == keyField && kind == protowire.BytesType:
			e.Key, _ = protowire.ConsumeBytes(content)
		case field == createdField:
			e.Created = fleet.Revision(number)
		case field == versionField:
			e.Version = int64(number)
		case field == leaseField:
			e.Lease = int64(number)
		}
		value = value[size:]
	}
	return e
}

// decoder reads bytes that have passed their checksum.
type decoder []byte

func (d *decoder) number() uint64 {
	if b := (*d)[0]; b < 0x80 {
		*d = (*d)[1:]
		return uint64(b)
	}
	n, size := binary.Uvarint(*d)
	*d = (*d)[size:]
	return n
}

func (d *decoder) bytes() []byte {
	n := d.number()
	b := (*d)[:n:n]
	*d = (*d)[n:]
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendBytes(b, content []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(content))), content...)
}

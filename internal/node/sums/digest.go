// Package sums lets one copy of an etcd database prove that it is undamaged, with no other copy to
// compare it to.
//
// On disk there is one extra row, the digest, which every commit rewrites. It holds a total of the
// checksums of each bucket's rows. In memory there is a table of each row's checksum, which a scan
// rebuilds and checks against the digest. Checksums are made from the bytes that were applied, and
// never from what was read back, so damage is not summed in. etcd's own rows keep their format.
package sums

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"

	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/core/fleet"
)

// format is the newest digest that this program knows.
const format = 1

var digestKey = []byte("digest")

// ownBucket holds only the digest.
type ownBucket struct{}

const ownName = "requorum.sums"

func (ownBucket) ID() backend.BucketID    { return 200 } // far from any of etcd's
func (ownBucket) Name() []byte            { return []byte(ownName) }
func (ownBucket) String() string          { return ownName }
func (ownBucket) IsSafeRangeBucket() bool { return false }

// digest describes one commit.
type digest struct {
	Format int `json:"format"`
	// Applied is the consistent index. Another etcd that runs on the database leaves it behind.
	Applied  fleet.Index      `json:"applied"`
	Revision fleet.Revision   `json:"revision"`
	Buckets  map[string]total `json:"buckets"`
	// Swept is the last compaction whose rows have all been deleted. See writeTx.put.
	Swept   fleet.Revision `json:"swept"`
	History History        `json:"history"`
	// Free is about how many bytes of a large file are free pages. It is only for reports, until those have been found.
	Free int64 `json:"free,omitzero"`
}

// total stands for a bucket's rows, in any order. An empty bucket's is zero, like a missing one's.
type total struct {
	Rows int64  `json:"rows"`
	Sum  uint64 `json:"sum"`
}

func (t *total) add(c checksum)    { t.Rows, t.Sum = t.Rows+1, t.Sum+c.spread() }
func (t *total) remove(c checksum) { t.Rows, t.Sum = t.Rows-1, t.Sum-c.spread() }

// checksum covers a row's key and value, and where the one ends.
type checksum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksumOf(key, value []byte) checksum {
	return checksum(crc32.Update(crc32.Update(uint32(len(key)), castagnoli, key), castagnoli, value))
}

// spread is what a row adds to a total. A CRC is linear, so the same flip in two rows would often
// cancel in a plain sum.
func (c checksum) spread() uint64 { return mix(uint64(c) + 1) }

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// encode returns the row's value: a checksum, and then JSON. Spaces make its length the same whatever the
// leases' sum is, since an export changes that in place.
func (d digest) encode() []byte {
	d.Format, d.Buckets = format, maps.Clone(d.Buckets)
	maps.DeleteFunc(d.Buckets, func(_ string, t total) bool { return t.Rows == 0 })
	text, _ := json.Marshal(d) // strings and numbers always encode
	const sumDigits = 20
	text = fmt.Appendf(text, "%*s", sumDigits-len(fmt.Sprint(d.Buckets[leaseName].Sum)), "")
	return append(binary.BigEndian.AppendUint32(nil, uint32(checksumOf(digestKey, text))), text...)
}

func parseDigest(key, value []byte) (*digest, error) {
	d := new(digest)
	if len(value) < 4 || checksumOf(key, value[4:]) != checksum(binary.BigEndian.Uint32(value)) {
		return nil, damaged("the database's digest does not match its own checksum")
	}
	err := json.Unmarshal(value[4:], d)
	if err != nil || d.Format > format {
		return nil, fmt.Errorf("the database's digest has format %d, and this program reads up to %d: upgrade it", d.Format, format)
	}
	return d, nil
}

func damaged(format string, args ...any) error { return fleet.Refuse(fleet.Damaged, format, args...) }

package member

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/offheap"
)

// rowNames is a Bloom filter of the key and the revision of each row that a scrub has read, to check the index by.
// One wrong entry passes one scrub in 1,000, and each scrub has another seed.
type rowNames struct {
	seed  maphash.Seed
	words []uint64
	// through is a revision that was applied before the scrub began.
	through fleet.Revision
}

// A small database has leastNameWords, which makes its check far surer than that.
const bitsPerName, probesPerName, leastNameWords = 15, 10, 8 << 10

func newRowNames(arena *offheap.Arena, through fleet.Revision, count int) *rowNames {
	return &rowNames{maphash.MakeSeed(), offheap.Make[uint64](arena, max(count*bitsPerName/64, leastNameWords)), through}
}

// probe visits the bits of a name.
func (r *rowNames) probe(key []byte, at rows.Place, visit func(word *uint64, bit uint64)) {
	hash := maphash.Bytes(r.seed, key) ^ maphash.Comparable(r.seed, at)
	step := bits.RotateLeft64(hash, 32) | 1
	for range probesPerName {
		place, _ := bits.Mul64(hash, uint64(len(r.words))*64)
		visit(&r.words[place/64], 1<<(place%64))
		hash += step
	}
}

func (r *rowNames) add(revision, value []byte) {
	e := index.Parse(revision, value)
	r.probe(e.Key, e.Place, func(word *uint64, bit uint64) { *word |= bit })
}

func (r *rowNames) has(key []byte, at rows.Place) bool {
	var missing uint64
	r.probe(key, at, func(word *uint64, bit uint64) { missing |= bit &^ *word })
	return missing == 0
}

// haveAllOf reports whether the index has its keys in order, and leads from each to a row of that key. It passes
// over the rows that came after the scrub began. Any other that is current now was there, whatever has been compacted since.
func (r *rowNames) haveAllOf(survey keystore.Survey) bool {
	var last []byte
	for e := range survey.Keys(nil, []byte{}, survey.Revision()) {
		if e.Revision <= r.through && !r.has(e.Key, e.Place) || last != nil && slices.Compare(e.Key, last) <= 0 {
			return false
		}
		last = append(last[:0], e.Key...)
	}
	return true
}

package boltfile

import (
	"math"

	"requorum/internal/node/offheap"
)

// longestKey is bbolt's own limit.
const longestKey = 32768

// branchKeys has the keys of a branch in little memory. Each key is taken as a record of its length and its bytes, padded
// to one width. Only the columns in which the records differ are kept for each. Keys that are neighbouring revisions
// differ in two or three, where the page takes 33 bytes for each.
type branchKeys struct {
	// bytes has the first record, then a byte for each column that is not zero if it differs, and then each key's cell.
	bytes              []byte
	width, cell, count int32
}

const lengthBytes = 2

// packKeys reports false for keys that no sound branch could hold. It uses scratch, and may grow it.
func packKeys(n node, arena *offheap.Arena, scratch *[]byte) (_ branchKeys, ok bool) {
	longest, total := 0, 0
	for i := range n.count() {
		key, _ := n.row(i)
		longest, total = max(longest, len(key)), total+len(key)
	}
	width := lengthBytes + longest
	if longest > longestKey || total > len(n) || n.count()*width > math.MaxInt32 {
		return branchKeys{}, false
	}
	*scratch = append((*scratch)[:0], make([]byte, 3*width)...)
	first, differs, record := (*scratch)[:width], (*scratch)[width:2*width], (*scratch)[2*width:]
	n.recordOf(0, first)
	cell := 0
	for i := 1; i < n.count(); i++ {
		for column, b := range n.recordOf(i, record) {
			if b != first[column] && differs[column] == 0 {
				differs[column], cell = 1, cell+1
			}
		}
	}
	kept := offheap.Make[byte](arena, 2*width+n.count()*cell)[:2*width]
	copy(kept, *scratch)
	for i := range n.count() {
		for column, b := range n.recordOf(i, record) {
			if differs[column] != 0 {
				kept = append(kept, b)
			}
		}
	}
	return branchKeys{kept, int32(width), int32(cell), int32(n.count())}, true
}

func (n node) recordOf(i int, record []byte) []byte {
	key, _ := n.row(i)
	native.PutUint16(record, uint16(len(key)))
	clear(record[lengthBytes+copy(record[lengthBytes:], key):])
	return record
}

// key returns a part of the buffer, which it may grow.
func (k branchKeys) key(i int32, buffer *[]byte) []byte {
	*buffer = append((*buffer)[:0], k.bytes[:k.width]...)
	record, cell := *buffer, k.bytes[2*int(k.width)+int(i)*int(k.cell):]
	for column, differs := range k.bytes[k.width : 2*k.width] {
		if differs != 0 {
			record[column], cell = cell[0], cell[1:]
		}
	}
	return record[lengthBytes:][:native.Uint16(record)]
}

// node makes the branch again, in whole pages, with those children.
func (k branchKeys) node(children []limb, pageSize int) node {
	n := make(node, pageHeadBytes+int(k.count)*elementBytes, pageSize+int(k.count)*elementBytes)
	var buffer []byte
	for i := range k.count {
		key, element := k.key(i, &buffer), n.element(int(i))
		native.PutUint32(element, uint32(len(element)))
		native.PutUint32(element[4:], uint32(len(key)))
		native.PutUint64(element[8:], uint64(children[i].id))
		n = append(n, key...)
	}
	return n.finish(branchPage, int(k.count), pageSize)
}

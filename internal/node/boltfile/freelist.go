package boltfile

import (
	"fmt"
	"hash/fnv"
	"iter"
	"math/bits"
	"os"

	"golang.org/x/sys/unix"
)

// A commit may save the list of free pages, but etcd's do not, since each would write the whole list. To open a file that has
// none, bbolt reads every page of its tree.
const freeListAt = 32

// HideFreePages commits an empty list of free pages to a file that nobody has open, so that bbolt opens it without reading it.
// bbolt then leaves the pages that were free alone, and its next commit drops the list again.
//
// The list goes after the last page, and only then is the older meta page replaced. So a crash leaves the last commit or this one.
func HideFreePages(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DSYNC, 0)
	if err != nil {
		return err
	}
	defer file.Close() // each write has been synced
	// bbolt holds the same lock for as long as it has the file open.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locking %s: %w", path, err)
	}
	defer unix.Flock(int(file.Fd()), unix.LOCK_UN) //nolint:errcheck // closing does it too, unless a child has just been forked
	s, err := newest(file)
	if err != nil || hasEmptyList(file, s) {
		return err
	}
	next := State{s.PageSize, s.Root, s.Pages + 1, s.TxID + 1}
	list, meta := make([]byte, s.PageSize), make([]byte, s.PageSize)
	writeEmptyList(list, s.Pages)
	writeMeta(meta, next, s.Pages)
	if _, err = file.WriteAt(list, s.Bytes()); err == nil {
		_, err = file.WriteAt(meta, int64(next.TxID%MetaPages)*s.PageSize)
	}
	return err
}

func hasEmptyList(file *os.File, f State) bool {
	var number [8]byte
	var found, want [pageHeadBytes]byte
	_, err := file.ReadAt(number[:], int64(f.TxID%MetaPages)*f.PageSize+pageHeadBytes+freeListAt)
	page := native.Uint64(number[:])
	if err != nil || page >= f.Pages {
		return false
	}
	writeEmptyList(want[:], page)
	_, err = file.ReadAt(found[:], int64(page)*f.PageSize)
	return err == nil && found == want
}

func writeEmptyList(page []byte, id uint64) {
	native.PutUint64(page, id)
	native.PutUint16(page[8:], freeListPage)
}

// PageSet has a bit for each page of a file.
type PageSet []uint64

// Unused returns the pages that no walk has used. They are the free ones, once every bucket has been walked to its end.
func (f *File) Unused() PageSet {
	unused := make(PageSet, len(f.used))
	for i, word := range f.used {
		unused[i] = ^word
	}
	unused[0] &^= 1<<MetaPages - 1
	unused[f.Pages/64] &= 1<<(f.Pages%64) - 1
	return unused
}

// Remove passes over a page that the set does not have.
func (s PageSet) Remove(id uint64) {
	if id/64 < uint64(len(s)) {
		s[id/64] &^= 1 << (id % 64)
	}
}

// Count is how many pages it has.
func (s PageSet) Count() (count int64) {
	for _, word := range s {
		count += int64(bits.OnesCount64(word))
	}
	return count
}

// All yields them in order. Each may be removed meanwhile.
func (s PageSet) All() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint64(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// writeMeta fills in the meta page of a commit.
func writeMeta(page []byte, s State, freeList uint64) {
	native.PutUint64(page, s.TxID%MetaPages)
	native.PutUint16(page[8:], metaPage)
	b, sum := page[pageHeadBytes:], fnv.New64a()
	native.PutUint32(b, magic)
	native.PutUint32(b[4:], version)
	native.PutUint32(b[8:], uint32(s.PageSize))
	native.PutUint64(b[16:], s.Root)
	native.PutUint64(b[freeListAt:], freeList)
	native.PutUint64(b[40:], s.Pages)
	native.PutUint64(b[48:], s.TxID)
	sum.Write(b[:56])
	native.PutUint64(b[56:], sum.Sum64())
}

package boltfile

import (
	"hash/fnv"
	"math"
)

// A commit may save the list of free pages. To open a file that has none, bbolt reads every page of its tree.
const (
	freeListAt = 32
	noFreeList = math.MaxUint64
)

// ListsFreePages reports whether bbolt can open a file without reading it all.
func ListsFreePages(path string) bool {
	f, err := Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	page, err := f.freeListPage()
	return err == nil && page != noFreeList
}

func (f *File) freeListPage() (uint64, error) {
	var page [8]byte
	_, err := f.file.ReadAt(page[:], int64(f.TxID%MetaPages)*f.PageSize+pageHeadBytes+freeListAt)
	return native.Uint64(page[:]), err
}

// CheckFreePages refuses a file from Open whose saved list is malformed, or names a page that the walks so far have used.
// bbolt believes the list, and would write over that page.
func (f *File) CheckFreePages() error {
	first, err := f.freeListPage()
	if err != nil || first == noFreeList {
		return err
	}
	malformed := damaged("the database's list of free pages is malformed")
	if first < MetaPages || first >= f.Pages {
		return malformed
	}
	head := make([]byte, pageHeadBytes+8)
	if _, err := f.file.ReadAt(head, int64(first)*f.PageSize); err != nil {
		return err
	}
	count, start, pages := uint64(node(head).count()), int64(pageHeadBytes), uint64(native.Uint32(head[12:]))+1
	if count == math.MaxUint16 { // which says that the count comes first
		count, start = native.Uint64(head[pageHeadBytes:]), start+8
	}
	if native.Uint64(head) != first || native.Uint16(head[8:]) != freeListPage || first+pages > f.Pages || count > uint64(int64(pages)*f.PageSize-start)/8 {
		return malformed
	}
	list := make([]byte, 8*count)
	if _, err := f.file.ReadAt(list, int64(first)*f.PageSize+start); err != nil {
		return err
	}
	for last := uint64(MetaPages - 1); len(list) > 0; list = list[8:] {
		id := native.Uint64(list)
		if id <= last || id >= f.Pages || id >= first && id < first+pages {
			return malformed
		} else if f.used[id/64]&(1<<(id%64)) != 0 {
			return damaged("page %d of the database is in use, and is listed as free", id)
		}
		last = id
	}
	return nil
}

// ForgetFreePages changes a file's meta pages so that bbolt finds the free pages by itself. No checksum covers a saved list,
// so a copy that is to be trusted must not bring one.
func ForgetFreePages(metaPages []byte) {
	for at := 0; at < len(metaPages); at += len(metaPages) / MetaPages {
		b, sum := metaPages[at+pageHeadBytes:], fnv.New64a()
		native.PutUint64(b[freeListAt:], noFreeList)
		sum.Write(b[:56])
		native.PutUint64(b[56:], sum.Sum64())
	}
}

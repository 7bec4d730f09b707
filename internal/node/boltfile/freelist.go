package boltfile

import (
	"errors"
	"hash/fnv"
	"math"
	"os"

	"golang.org/x/sys/unix"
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
		} else if f.isUsed(id) {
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
		native.PutUint64(metaPages[at+pageHeadBytes+freeListAt:], noFreeList)
		sealMeta(metaPages[at:])
	}
}

// SaveFreePages commits a list of the pages that no walk has used, to a file from Open that has no list. Every bucket must have been
// walked to its end, and nothing else may write to the file. bbolt would make the same list, but by reading a page at a time.
//
// The list goes after the last page, and only then is the older meta page replaced. So a crash leaves the last commit or this one.
func (f *File) SaveFreePages() error {
	if page, err := f.freeListPage(); err != nil || page != noFreeList {
		return err
	}
	var free []byte
	for id := uint64(MetaPages); id < f.Pages; id++ {
		if !f.isUsed(id) {
			free = native.AppendUint64(free, id)
		}
	}
	const start = pageHeadBytes + 8 // in the form for long lists, whose count comes first
	pages := (int64(start+len(free))-1)/f.PageSize + 1
	list := make([]byte, pages*f.PageSize)
	native.PutUint64(list, f.Pages)
	native.PutUint16(list[8:], freeListPage)
	native.PutUint16(list[10:], math.MaxUint16)
	native.PutUint32(list[12:], uint32(pages-1))
	native.PutUint64(list[pageHeadBytes:], uint64(len(free)/8))
	copy(list[start:], free)

	next := State{f.PageSize, f.Root, f.Pages + uint64(pages), f.TxID + 1}
	meta := make([]byte, f.PageSize)
	writeMeta(meta, next, f.Pages)

	out, err := os.OpenFile(f.file.Name(), os.O_WRONLY|unix.O_DSYNC, 0)
	if err != nil {
		return err
	}
	if _, err = out.WriteAt(list, f.Bytes()); err == nil {
		_, err = out.WriteAt(meta, int64(next.TxID%MetaPages)*f.PageSize)
	}
	return errors.Join(err, out.Close())
}

func (f *File) isUsed(id uint64) bool { return f.used[id/64]&(1<<(id%64)) != 0 }

// writeMeta fills in the meta page of a commit.
func writeMeta(page []byte, s State, freeList uint64) {
	native.PutUint64(page, s.TxID%MetaPages)
	native.PutUint16(page[8:], metaPage)
	b := page[pageHeadBytes:]
	native.PutUint32(b, magic)
	native.PutUint32(b[4:], version)
	native.PutUint32(b[8:], uint32(s.PageSize))
	native.PutUint64(b[16:], s.Root)
	native.PutUint64(b[freeListAt:], freeList)
	native.PutUint64(b[40:], s.Pages)
	native.PutUint64(b[48:], s.TxID)
	sealMeta(page)
}

func sealMeta(page []byte) {
	b, sum := page[pageHeadBytes:], fnv.New64a()
	sum.Write(b[:56])
	native.PutUint64(b[56:], sum.Sum64())
}

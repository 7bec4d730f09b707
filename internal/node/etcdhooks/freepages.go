package etcdhooks

import (
	"reflect"

	"go.etcd.io/bbolt"
)

// FreeList is bbolt's list of free pages. It may be used only while its write transaction is open, and is not being committed.
type FreeList struct{ list reflect.Value }

// FreeListOf takes a write transaction.
func FreeListOf(tx *bbolt.Tx) FreeList { return FreeList{settable(find(tx.DB(), "freelist"))} }

func settable(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

// Pages returns those that are free, or will be once some reader has ended.
func (l FreeList) Pages() []uint64 {
	count, copyAll := int(l.list.MethodByName("Count").Call(nil)[0].Int()), l.list.MethodByName("Copyall")
	ids := reflect.MakeSlice(copyAll.Type().In(0), count, count)
	copyAll.Call([]reflect.Value{ids})
	pages := make([]uint64, count)
	for i := range pages {
		pages[i] = ids.Index(i).Uint()
	}
	return pages
}

// Add gives bbolt pages that no transaction uses, and that it does not have. It may use them from the next transaction on.
func (l FreeList) Add(pages []uint64) {
	const beforeEveryReader = 1
	free := l.list.MethodByName("Free")
	page := reflect.New(free.Type().In(1).Elem())
	id, args := settable(find(page.Interface(), "id")), []reflect.Value{reflect.ValueOf(beforeEveryReader).Convert(free.Type().In(0)), page}
	for _, p := range pages {
		id.SetUint(p)
		free.Call(args)
	}
}

// BoundAllocations empties bbolt's note of which transaction wrote each page, if that has grown beyond so many. It would come to
// name every page of the file. Without the note, a page that is freed only waits for a few more readers to end.
func (l FreeList) BoundAllocations(most int) {
	if notes := find(l.list.Interface(), "shared", "allocs"); notes.Len() > most {
		settable(notes).Clear()
	}
}

package etcdhooks

import (
	"fmt"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

func TestBboltUsesThePagesThatItIsGivenAndForgetsWhoWroteThem(t *testing.T) {
	db, err := bbolt.Open(filepath.Join(t.TempDir(), "db"), 0o600, &bbolt.Options{NoSync: true, NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	require.NoError(t, err)
	defer db.Close()
	update := func(do func(*bbolt.Tx) error) { require.NoError(t, db.Update(do)) }
	fill := func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucket([]byte("rows"))
		for i := 0; i < 100 && err == nil; i++ {
			err = b.Put(fmt.Append(nil, i), make([]byte, 500))
		}
		return err
	}
	update(fill)
	update(func(tx *bbolt.Tx) error { return tx.DeleteBucket([]byte("rows")) })

	var size int64
	update(func(tx *bbolt.Tx) error {
		list := FreeListOf(tx)
		pages := list.Pages()
		require.Greater(t, len(pages), 20)
		reload := list.list.MethodByName("NoSyncReload")
		first := reflect.MakeSlice(reload.Type().In(0), 1, 1)
		first.Index(0).SetUint(pages[0])
		reload.Call([]reflect.Value{first})
		require.Equal(t, pages[:1], list.Pages())
		list.Add(pages[1:])
		require.Equal(t, pages, list.Pages())
		return nil
	})
	update(func(tx *bbolt.Tx) error { size = tx.Size(); return fill(tx) })
	update(func(tx *bbolt.Tx) error {
		require.Equal(t, size, tx.Size())
		list := FreeListOf(tx)
		notes := find(list.list.Interface(), "shared", "allocs")
		list.BoundAllocations(1000)
		require.Greater(t, notes.Len(), 20)
		list.BoundAllocations(10)
		require.Zero(t, notes.Len())
		return nil
	})
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
}

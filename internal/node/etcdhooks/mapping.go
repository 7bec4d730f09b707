package etcdhooks

import (
	_ "unsafe" // for linkname

	"go.etcd.io/bbolt"
)

//go:linkname boltOpenOptions go.etcd.io/etcd/server/v3/storage/backend.boltOpenOptions
var boltOpenOptions *bbolt.Options

// MapLazily keeps etcd from reading the whole of each database that it opens. That pays only if nothing is about to scan it.
func MapLazily() (undo func()) {
	was := boltOpenOptions.MmapFlags
	boltOpenOptions.MmapFlags = 0
	return func() { boltOpenOptions.MmapFlags = was }
}

// KeepFreePages has the databases that etcd opens go on saving their lists of free pages. By default the first commit drops the list.
func KeepFreePages() (undo func()) {
	was := boltOpenOptions.NoFreelistSync
	boltOpenOptions.NoFreelistSync = false
	return func() { boltOpenOptions.NoFreelistSync = was }
}

package etcdhooks

import (
	_ "unsafe" // for linkname

	"go.etcd.io/bbolt"
)

//go:linkname boltOpenOptions go.etcd.io/etcd/server/v3/storage/backend.boltOpenOptions
var boltOpenOptions *bbolt.Options

// MapLazily keeps etcd from reading the whole of each database that it opens from now on, as it would also at the install of a
// snapshot. That pays only if bbolt is not about to look for the free pages.
func MapLazily() { boltOpenOptions.MmapFlags = 0 }

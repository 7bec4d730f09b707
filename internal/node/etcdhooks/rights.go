package etcdhooks

import (
	"reflect"
	"unsafe"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

//go:linkname refreshRangePermCache go.etcd.io/etcd/server/v3/auth.(*authStore).refreshRangePermCache
func refreshRangePermCache(store unsafe.Pointer, tx auth.UnsafeAuthReader)

// RereadRights has etcd work out its users' rights from the committed rows, as it does at a start.
// Its own Recover would race with the calls that are being judged.
func RereadRights(users auth.AuthStore, be backend.Backend) {
	tx := schema.NewAuthBackend(zap.NewNop(), be).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	refreshRangePermCache(reflect.ValueOf(users).UnsafePointer(), tx)
}

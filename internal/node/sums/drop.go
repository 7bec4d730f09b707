package sums

import "go.etcd.io/etcd/server/v3/storage/backend"

// UnsafeDrop removes the digest from a database that is being changed for stock etcd.
func UnsafeDrop(tx backend.UnsafeWriter) { tx.UnsafeDeleteBucket(ownBucket{}) }

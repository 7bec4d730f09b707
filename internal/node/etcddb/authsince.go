package etcddb

import (
	"encoding/binary"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// These are rows of the meta bucket, so they go wherever the database does, and no comparison of copies covers them.
var authSinceKey, historyKey = []byte("requorumAuthSince"), []byte("requorumHistory")

// AuthSince returns the users' revision when auth was last enabled. Disabling it raises that revision,
// so a login from an earlier one has ended.
func AuthSince(be backend.Backend) uint64 { return metaNumber(be, authSinceKey) }

// History is a number that each override changes. One may take the users' revision back, which then dates no earlier login.
func History(be backend.Backend) uint64 { return metaNumber(be, historyKey) }

func unsafeSetHistory(tx backend.UnsafeWriter, history uint64) {
	tx.UnsafePut(schema.Meta, historyKey, binary.BigEndian.AppendUint64(nil, history))
}

func metaNumber(be backend.Backend, key []byte) uint64 {
	tx := be.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	if _, values := tx.UnsafeRange(schema.Meta, key, nil, 0); len(values) > 0 && len(values[0]) == 8 {
		return binary.BigEndian.Uint64(values[0])
	}
	return 0
}

// NoteAuthSince must be called before each request is applied.
func NoteAuthSince(be backend.Backend, users auth.AuthStore, r *pb.InternalRaftRequest) {
	if r.AuthEnable == nil || users.IsAuthEnabled() {
		return
	}
	tx := be.BatchTx()
	tx.LockOutsideApply() // a commit of this row alone must not count the request as applied
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, authSinceKey, binary.BigEndian.AppendUint64(nil, users.Revision()))
}

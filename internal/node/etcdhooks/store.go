package etcdhooks

import (
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A server makes etcd's own store as it boots, which is then closed. That store reads every row, unless it is shown an empty
// bucket in place of the keys. All else boots on the real database.

type emptyBucket struct{}

const emptyName = "requorum.empty"

func (emptyBucket) ID() backend.BucketID    { return 201 } // far from any of etcd's
func (emptyBucket) Name() []byte            { return []byte(emptyName) }
func (emptyBucket) String() string          { return emptyName }
func (emptyBucket) IsSafeRangeBucket() bool { return true }

// NewServerWithoutStore is NewServer for a server that UseStore will give a store. The database must show no unfinished compaction,
// or etcd would go on with it.
func NewServerWithoutStore(c config.ServerConfig) (*etcdserver.EtcdServer, error) {
	retention := c.AutoCompactionRetention
	c.AutoCompactionRetention = 0 // a compactor would keep etcd's store
	s, err := NewServer(c)
	if err != nil {
		return nil, err
	}
	s.Cfg.AutoCompactionRetention = retention
	return s, s.KV().Close()
}

// NewServerWithoutKeys is NewServerWithoutStore, and reads no key row. Nothing else in the process may use schema.Key meanwhile.
func NewServerWithoutKeys(c config.ServerConfig) (*etcdserver.EtcdServer, error) {
	keys := schema.Key
	schema.Key = emptyBucket{}
	s, err := NewServerWithoutStore(c)
	if schema.Key = keys; err != nil {
		return nil, err
	}
	batch := s.Backend().BatchTx()
	batch.LockOutsideApply()
	defer batch.Unlock()
	WithoutCommit(s.Backend(), func() { batch.UnsafeDeleteBucket(emptyBucket{}) })
	return s, nil
}

// UseStore gives a store to a server from NewServerWithoutStore, and to its parts. Call it just before UseBackend.
// The compactor is paused until the server leads.
func UseStore(s *etcdserver.EtcdServer, store mvcc.WatchableKV) error {
	*field[mvcc.WatchableKV](s, "kv") = store
	hasher := field[etcdserver.Hasher](s, "corruptionChecker", "hasher")
	*hasher = storesHasher{store.HashStorage(), serversHasher{*hasher}}
	if s.Cfg.AutoCompactionRetention == 0 {
		return nil
	}
	compactor, err := v3compactor.New(s.Logger(), s.Cfg.AutoCompactionMode, s.Cfg.AutoCompactionRetention, store, s)
	if err == nil {
		compactor.Pause()
		compactor.Run()
		*field[v3compactor.Compactor](s, "compactor") = compactor
	}
	return err
}

// storesHasher has the store's methods, since those are embedded less deeply, and the server's for the rest.
type (
	serversHasher struct{ etcdserver.Hasher }
	storesHasher  struct {
		mvcc.HashStorage
		serversHasher
	}
)

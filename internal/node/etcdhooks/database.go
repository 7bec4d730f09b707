package etcdhooks

import (
	"os"
	"sync"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

// BoltOptions are those that a backend opens its database with.
func BoltOptions(b backend.Backend) *bbolt.Options { return *field[*bbolt.Options](b, "bopts") }

// OpenBatch returns the transaction that a backend writes to, and the open file that it is of. Use both with the batch locked.
func OpenBatch(b backend.Backend) (*bbolt.Tx, *os.File) {
	tx := *field[*bbolt.Tx](b, "batchTx", "batchTx", "tx")
	return tx, *field[*os.File](tx.DB(), "file")
}

// UseDatabase is for a commit hook. The backend ends that commit on its old database, which the caller must close
// afterwards, and then goes on with next. The file of next must have been renamed to the old one's path.
func UseDatabase(b backend.Backend, next *bbolt.DB) (old *bbolt.DB) {
	mu, slot := field[sync.RWMutex](b, "mu"), field[*bbolt.DB](b, "db")
	mu.Lock()
	defer mu.Unlock()
	old, *slot = *slot, next
	*field[string](next, "path") = old.Path()
	return old
}

// DefragmentBy has etcd's maintenance service call a function in place of its server's own. No defragmentation may be under way.
func DefragmentBy(service any, defragment func() error) {
	*field[v3rpc.Defrager](service, "maintenanceServer", "defrag") = defragmenter(defragment)
}

type defragmenter func() error

func (d defragmenter) Defragment() error { return d() }

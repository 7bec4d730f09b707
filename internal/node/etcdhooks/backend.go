package etcdhooks

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3alarm"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// CommitHooks returns the slot for what a backend calls before each commit. Use it with the batch locked.
func CommitHooks(b backend.Backend) *backend.Hooks { return field[backend.Hooks](b, "hooks") }

// ConsistentIndex knows the entry whose changes are being made. It may be used at any time.
func ConsistentIndex(s *etcdserver.EtcdServer) cindex.ConsistentIndexer {
	return *field[cindex.ConsistentIndexer](s, "consistIndex")
}

// UseBackend makes every part of the server but its store read and write through b, which wraps the server's own.
// When the server installs a snapshot, wrap is given the new backend before anything is written to
// it, and its result is used in the same way. Call this before the lessor is wrapped for another purpose.
func UseBackend(s *etcdserver.EtcdServer, b backend.Backend, wrap func(backend.Backend) backend.Backend) {
	kv, lessor, transport := field[mvcc.WatchableKV](s, "kv"), Lessor(s), Transport(s)
	*field[backend.Backend](*lessor, "b") = b
	pointOthers(s, b, s.Backend())
	// An install calls these three in this order, on the goroutine that applies entries.
	i := &install{server: s, wrap: wrap}
	*lessor, *kv, *transport = installLessor{*lessor, i}, installKV{*kv, i}, installTransport{*transport, i}
	*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier() // as after an install, so that it has these too
}

// pointOthers covers the parts that an install gives no chance to intercept. Until then they only
// load their rows, and create buckets.
func pointOthers(s *etcdserver.EtcdServer, b, raw backend.Backend) {
	mu := field[sync.RWMutex](s, "bemu")
	mu.Lock()
	*field[backend.Backend](s, "be") = b
	mu.Unlock()
	*field[auth.AuthBackend](s.AuthStore(), "be") = schema.NewAuthBackend(s.Logger(), b)
	*field[schema.AlarmBackend](field[atomic.Pointer[v3alarm.AlarmStore]](s, "alarmStore").Load(), "be") = schema.NewAlarmBackend(s.Logger(), b)
	*field[membership.MembershipBackend](s, "cluster", "be") = &lateRemovals{MembershipBackend: schema.NewMembershipBackend(s.Logger(), b), backend: b, raw: raw}
}

type install struct {
	server *etcdserver.EtcdServer
	wrap   func(backend.Backend) backend.Backend
	// backend wraps raw. It is set while an install is under way.
	backend, raw backend.Backend
	// restoring is held while the store takes the new keys.
	restoring sync.RWMutex
	// installing is held from before that until the users are new too. count is of those that have begun.
	installing sync.RWMutex
	count      uint64
}

// Installs waits for the install of a snapshot to end, and counts them. One brings its keys before its users and roles.
func Installs(s *etcdserver.EtcdServer) uint64 {
	i := s.KV().(installKV).i
	i.installing.RLock()
	defer i.installing.RUnlock()
	return i.count
}

type installLessor struct {
	lease.Lessor
	i *install
}

func (l installLessor) Recover(raw backend.Backend, deleter lease.RangeDeleter) {
	l.i.installing.Lock()
	l.i.backend, l.i.raw, l.i.count = l.i.wrap(raw), raw, l.i.count+1
	l.Lessor.Recover(l.i.backend, deleter)
}

// installKV also gives a watch "from now" its true revision.
type installKV struct {
	mvcc.WatchableKV
	i *install
}

func (kv installKV) Restore(backend.Backend) error {
	kv.i.restoring.Lock()
	defer kv.i.restoring.Unlock()
	return kv.WatchableKV.Restore(kv.i.backend)
}

type installTransport struct {
	rafthttp.Transporter
	i *install
}

func (t installTransport) RemoveAllPeers() {
	if b := t.i.backend; b != nil {
		t.i.backend = nil
		pointOthers(t.i.server, b, t.i.raw)
		t.i.installing.Unlock()
	}
	t.Transporter.RemoveAllPeers()
}

package sums

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
)

// Guard keeps an etcd server on a checked Backend, through every snapshot that it installs.
type Guard struct {
	// Fail is as for Wrap.
	Fail func(error)
	// PaceSweep, if set, is told what each step of a compaction has cost the disk, and may wait.
	PaceSweep func(diskshare.Cost)
	// WritePages, if set, makes what each commit's pages are written through.
	WritePages func(*os.File) io.WriterAt
	// Admit, if set, may refuse a sound snapshot from the leader.
	Admit func(*Table) error
	// Cramped, if set, reports whether the disk can't spare so many bytes.
	Cramped func(bytes int64) bool
	// NewStore makes the store that takes the place of etcd's. Its index is in IndexDir.
	NewStore func(*Backend, lease.Lessor) (mvcc.WatchableKV, error)
	IndexDir string
	// Alone says that the server is the only one in its process, so that etcd can be kept from reading the database as it boots.
	Alone bool
	// Installing, if set, is given a snapshot's database before any of its keys can change.
	Installing func(*Backend)

	path    string
	server  *etcdserver.EtcdServer
	current atomic.Pointer[Backend]

	// receiving is held while a snapshot's file is checked. Raft may be sent the same one twice.
	receiving sync.Mutex
	// awaited is the latest entry of a snapshot that Raft has been given. receiving guards it.
	awaited  fleet.Index
	received atomic.Pointer[proof]
	unpacked atomic.Pointer[proof]
}

// Backend returns the one in use.
func (g *Guard) Backend() *Backend { return g.current.Load() }

// NewServer is etcdhooks.NewServer for a database that must prove itself. The proof runs beside
// etcd's boot, and has ended before the server can be started.
func (g *Guard) NewServer(c config.ServerConfig) (_ *etcdserver.EtcdServer, err error) {
	g.path = c.BackendPath()
	want := demandOf(g.path)
	if want != required {
		adoptReceived(c.SnapDir())
	}
	proved := g.beginProof(want)
	g.server, err = g.boot(c)
	p := <-proved
	if err != nil {
		return nil, err
	}
	b := g.wrap(g.server.Backend(), p)
	store, err := g.NewStore(b, *etcdhooks.Lessor(g.server))
	if err == nil {
		err = etcdhooks.UseStore(g.server, store)
	}
	if err != nil {
		return nil, err
	}
	etcdhooks.UseBackend(g.server, b, g.install)
	g.CheckSnapshots()
	return g.server, writeRequired(g.path)
}

// beginProof does the part of the proof that must come before etcd opens the file. For a large database that is usually all of it.
func (g *Guard) beginProof(want demand) <-chan *proof {
	proved := make(chan *proof, 1)
	if file, err := os.Stat(g.path); err == nil {
		if t := resume(g.path, want, g.IndexDir); t != nil {
			proved <- &proof{file, t}
			return proved
		}
	}
	file, finish, err := open(g.path, want, g.IndexDir)
	g.must(err)
	go func() {
		t, err := finish()
		g.must(err) // at once, since etcd may never get through a damaged file
		proved <- &proof{file, t}
	}()
	return proved
}

func (g *Guard) boot(c config.ServerConfig) (*etcdserver.EtcdServer, error) {
	if !g.Alone {
		return etcdhooks.NewServerWithoutStore(c)
	}
	HideFreePages(g.path)
	etcdhooks.MapLazily()
	return etcdhooks.NewServerWithoutKeys(c)
}

func (g *Guard) install(raw backend.Backend) backend.Backend {
	b := g.wrap(raw, g.received.Swap(nil))
	if g.Installing != nil {
		g.Installing(b)
	}
	return b
}

// CheckSnapshots puts the guard before the server's Raft node. Whoever replaces that node must call
// it again, before the server starts.
func (g *Guard) CheckSnapshots() {
	node := etcdhooks.RaftNode(g.server)
	*node = receiver{*node, g}
}

func (g *Guard) must(err error) {
	if err != nil {
		g.Fail(err)
	}
}

// adoptReceived is for a snapshot that another etcd received, and died before it installed. One that
// can't be adopted fails its check later, if it turns out to be needed.
func adoptReceived(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.snap.db"))
	for _, path := range paths {
		_, _ = Open(path)
	}
}

// wrap takes over the database that etcd has just opened. That may not be the file that was proved:
// a boot finishes an interrupted install, and a later snapshot can arrive before an earlier is installed.
func (g *Guard) wrap(raw backend.Backend, p *proof) *Backend {
	if now, err := os.Stat(g.path); err != nil || p == nil || !os.SameFile(now, p.file) {
		again, err := prove(g.path, required, g.IndexDir)
		g.must(err)
		p = &again
	}
	b := Wrap(raw, p.table, g.Fail)
	b.applying = etcdhooks.ConsistentIndex(g.server).ConsistentIndex
	b.inUse, b.cramped = g.Backend, g.Cramped
	b.paceSweep = g.PaceSweep
	_ = b.withBatch(func() { b.writePages = g.WritePages }) // etcd's timer may commit at any moment, and it is not closed yet
	b.holdInstalls = func() (func(), bool) {
		g.receiving.Lock()
		return g.receiving.Unlock, g.awaited > fleet.Index(b.applying())
	}
	g.current.Store(b)
	return b
}

// receiver checks a snapshot before Raft hears of it. Once Raft has, the old database is lost.
type receiver struct {
	raft.Node
	g *Guard
}

func (r receiver) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgSnap {
		if err := r.g.receive(fleet.Index(m.GetSnapshot().GetMetadata().GetIndex())); err != nil {
			return fmt.Errorf("refused a snapshot from member %x: %w", m.GetFrom(), err)
		}
	}
	return r.Node.Step(ctx, m)
}

// receive adopts a snapshot with no digest too.
func (g *Guard) receive(at fleet.Index) error {
	g.receiving.Lock()
	defer g.receiving.Unlock()
	path := filepath.Join(filepath.Dir(g.path), fmt.Sprintf("%016x.snap.db", uint64(at)))
	p, err := g.proofOf(path)
	switch t := p.table; {
	case err != nil:
	case t.digest.Applied < at:
		err = damaged("its database stops at entry %d, not %d", t.digest.Applied, at)
	case g.Admit != nil:
		err = g.Admit(t)
	}
	if fleet.ReasonOf(err) != "" {
		return errors.Join(err, os.Remove(path)) // or etcd would keep it in place of the next one sent
	} else if err == nil {
		if g.Alone {
			HideFreePages(path)
		}
		g.received.Store(&p)
		g.awaited = max(g.awaited, at)
	}
	return err
}

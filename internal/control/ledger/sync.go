package ledger

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
)

// syncs lets callers share one read of the ledger. Those that come during a read share the next, so a lone
// one waits for nothing, and a storm's thousands cost Raft and the holders a few dozen.
type syncs struct {
	mu sync.Mutex
	// begun counts the reads. succeeded is the number of the last that did, on that run of etcd.
	begun, succeeded uint64
	server           *etcdserver.EtcdServer
	// ended is nil unless one is under way, and is closed after it.
	ended chan struct{}
	// routine is when the callers of AwaitCompany last went on, or next will.
	routine time.Time
}

// routineApart spaces the reads that nobody is in a hurry for. Each costs every operator, and there are
// two for each machine every ten seconds.
const routineApart = 100 * time.Millisecond

// AwaitCompany comes before such a Sync, so that many share one. It returns at once if none has been made lately.
func (s *Store) AwaitCompany(ctx context.Context) {
	all := &s.cache.syncs
	all.mu.Lock()
	if since := time.Since(all.routine); since > 0 {
		all.routine = time.Now().Add(max(routineApart-since, 0))
	}
	wait := time.Until(all.routine)
	all.mu.Unlock()
	pause(ctx, wait)
}

// Sync returns when the cache reflects a linearizable read that began after the call. It fails
// once the ledger has a value that is too new for this operator, which then leaves the work to the others.
func (s *Store) Sync(ctx context.Context) error {
	if why := s.outdated.Load(); why != nil {
		return *why
	}
	if err := s.corroborate(ctx); err != nil {
		return err
	}
	return s.sync(ctx)
}

func (s *Store) sync(ctx context.Context) error {
	_, err := s.synced(ctx)
	return err
}

// synced returns the run of etcd that the read was made on. If another caller's read fails, it makes its own.
func (s *Store) synced(ctx context.Context) (*etcdserver.EtcdServer, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	all := &s.cache.syncs
	all.mu.Lock()
	due := all.begun + 1
	for all.succeeded < due && all.ended != nil {
		ended := all.ended
		all.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, s.unanswered(ctx)
		}
		all.mu.Lock()
	}
	if all.succeeded >= due {
		defer all.mu.Unlock()
		return all.server, nil
	}
	all.begun, all.ended = all.begun+1, make(chan struct{})
	all.mu.Unlock()

	server, err := s.syncAlone(ctx)
	all.mu.Lock()
	defer all.mu.Unlock()
	if err == nil {
		all.succeeded, all.server = all.begun, server
	}
	close(all.ended)
	all.ended = nil
	return server, err
}

func (s *Store) syncAlone(ctx context.Context) (on *etcdserver.EtcdServer, err error) {
	err = s.call(ctx, func(ctx context.Context, server *etcdserver.EtcdServer) error {
		if err := server.LinearizableReadNotify(ctx); err != nil {
			return err
		}
		revision := server.KV().Rev()
		if err := s.cache.await(ctx, server, revision); err != nil {
			return err
		}
		on = server
		return s.awaitWithheld(ctx, server, revision)
	})
	return on, err
}

// AwaitGeneration returns once the cache shows that a cluster has reached it.
func (s *Store) AwaitGeneration(ctx context.Context, name fleet.ClusterName, g fleet.Generation) error {
	return s.cache.until(ctx, func() bool { return s.cache.records[name] != nil && s.cache.records[name].Generation >= g })
}

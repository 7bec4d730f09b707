package ledger

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
)

// syncsApart is the longest that a caller waits for a read which began too early for it, before it begins the next.
const syncsApart = 5 * time.Millisecond

// syncs lets callers share one read of the ledger. Those that come during a read share the next, so a lone
// one waits for nothing, and a storm's thousands cost Raft and the holders a few dozen.
type syncs struct {
	mu sync.Mutex
	// begun counts the reads. succeeded is the highest number of any that did, on that run of etcd.
	begun, succeeded uint64
	server           *etcdserver.EtcdServer
	// ended is nil unless the last to begin is under way, and is closed after it. It began at began.
	ended chan struct{}
	began time.Time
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
	defer all.mu.Unlock()
	for due := all.begun + 1; all.succeeded < due; {
		ended, wait := all.ended, callTimeout
		if all.begun < due {
			wait = syncsApart - time.Since(all.began)
		}
		if ended == nil || wait <= 0 {
			return s.leadSync(ctx)
		}
		all.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		all.mu.Lock()
		if ctx.Err() != nil {
			return nil, s.unanswered(ctx)
		}
	}
	return all.server, nil
}

// leadSync makes a read for all who wait. It is called with their lock, and gives that up meanwhile.
func (s *Store) leadSync(ctx context.Context) (*etcdserver.EtcdServer, error) {
	all := &s.cache.syncs
	number, ended := all.begun+1, make(chan struct{})
	defer close(ended)
	all.begun, all.ended, all.began = number, ended, time.Now()
	all.mu.Unlock()
	server, err := s.syncAlone(ctx)
	all.mu.Lock()
	if err == nil && number > all.succeeded {
		all.succeeded, all.server = number, server
	}
	if all.ended == ended {
		all.ended = nil
	}
	return server, err
}

func (s *Store) syncAlone(ctx context.Context) (on *etcdserver.EtcdServer, err error) {
	err = s.call(ctx, func(ctx context.Context, server *etcdserver.EtcdServer) (int64, error) {
		if err := server.LinearizableReadNotify(ctx); err != nil {
			return 0, err
		}
		revision := server.KV().Rev()
		if err := s.cache.await(ctx, server, revision); err != nil {
			return 0, err
		}
		on = server
		return revision, s.awaitWithheld(ctx, server, revision)
	})
	return on, err
}

// AwaitGeneration returns once the cache shows that a cluster has reached it.
func (s *Store) AwaitGeneration(ctx context.Context, name fleet.ClusterName, g fleet.Generation) error {
	return s.cache.until(ctx, func() bool { return s.cache.records[name] != nil && s.cache.records[name].Generation >= g })
}

package member

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"requorum/internal/api"
	"requorum/internal/etcddir"
	"requorum/internal/fleet"
)

// formers are the databases that snapshots have replaced. In a dispute one may hold the only right
// keys. A member that was away has not heard of the dispute, so it always keeps them, until a
// lease that was asked for afterwards does not bar it.
type formers struct {
	mu sync.Mutex
	// kept is when the last one was, or the process began. It is zero once there are none.
	kept api.Uptime
}

// keepFormer must succeed before Raft sees a snapshot.
func (m *member) keepFormer(ctx context.Context) error {
	commit := raftStatus().GetCommit()
	if commit == 0 {
		return nil // it is empty
	}
	select {
	case <-m.node.ApplyWait(commit): // after a restart, the database may still lack much of the log
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := m.notes.markOverwritten(); err != nil {
		return err
	}
	m.node.KV().Commit()
	m.formers.mu.Lock()
	defer m.formers.mu.Unlock()
	m.formers.kept = api.Now()
	return etcddir.KeepFormer(m.dataDir(), fleet.Revision(m.node.KV().Rev()))
}

func (m *member) dropFormers(l api.Lease) {
	m.formers.mu.Lock()
	defer m.formers.mu.Unlock()
	if kept := m.formers.kept; kept == 0 || l.Until.Add(-l.Duration) <= kept || m.gate.Ruling().Bars() {
		return
	}
	if err := etcddir.RemoveFormers(m.dataDir()); err != nil {
		slog.Warn("can't remove a former database", "err", err)
		return
	}
	m.formers.kept = 0
}

func (m *member) listFormers(_ context.Context, id fleet.Identity) ([]fleet.Revision, error) {
	if err := m.expectBarred(id); err != nil {
		return nil, err
	}
	return etcddir.Formers(m.dataDir())
}

func (m *member) sendFormer(_ context.Context, req api.FormerRequest, w http.ResponseWriter) error {
	if err := m.expectBarred(req.Identity); err != nil {
		return err
	}
	if err := etcddir.WriteFormer(m.dataDir(), req.Revision, w); err != nil {
		slog.Warn("can't send a former database", "err", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

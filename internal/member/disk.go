package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// maxSamples reaches back further than the synced commit index ever lags on a working disk.
	maxSamples = 64
	// A look at the disk that takes longer than reportWait is reported as latency, not waited for.
	reportWait = 50 * time.Millisecond
)

// sample says that the revision had been reached by the time the index was applied.
type sample struct {
	index    fleet.Index
	revision fleet.Revision
}

// disk is what the member last learned of its volume. Reading it never blocks on I/O.
type disk struct {
	sampling atomic.Bool
	// receiving counts the bytes of a snapshot that has not yet become the database.
	receiving atomic.Int64

	mu      sync.Mutex
	backend backend.Backend
	bytes   int64
	samples []sample
	floor   fleet.Floor
	latency time.Duration
	// syncing is when the sync in progress began, and synced is closed when it ends.
	syncing api.Uptime
	synced  chan struct{}
	syncs   syncTimes
}

// sample notes the database's revision and size, unless an earlier call is still waiting for them.
func (d *disk) sample(n *node) {
	if d.sampling.Swap(true) {
		return
	}
	defer d.sampling.Store(false)
	revision := fleet.Revision(n.KV().Rev())
	index, db := fleet.Index(n.CommittedIndex()), n.Backend()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.backend != nil && d.backend != db {
		d.receiving.Store(0)
	}
	d.backend, d.bytes = db, db.Size()
	// The index is zero until etcd has committed something since its boot.
	if last := len(d.samples) - 1; index > 0 && (last < 0 || d.samples[last].revision != revision) {
		d.samples = append(d.samples[max(0, len(d.samples)-maxSamples):], sample{index, revision})
	}
}

// describe fills in what the disk says.
func (d *disk) describe(s *api.MemberState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Floor, s.Bytes, s.Latency = d.floor, d.bytes+d.receiving.Load(), d.latency
	if len(d.samples) > 0 {
		s.Revision = d.samples[len(d.samples)-1].revision
	}
	if d.synced != nil {
		s.Latency = max(s.Latency, api.Now().Sub(d.syncing))
	}
}

// raiseFloor starts a sync of the log unless one is running, and waits a little for it. Doing this
// just before a report keeps the reported floor as young as it can be.
func (m *member) raiseFloor() {
	d := &m.disk
	d.mu.Lock()
	if d.synced == nil {
		d.syncing, d.synced = api.Now(), make(chan struct{})
		go m.syncLog()
	}
	synced := d.synced
	d.mu.Unlock()
	select {
	case <-synced:
	case <-time.After(reportWait):
	}
}

func (m *member) syncLog() {
	durable, err := m.log.Sync()
	if err != nil {
		slog.Warn("can't read the floor", "error", err)
	}
	d := &m.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	floor := fleet.Floor{Commit: durable.Commit}
	for _, s := range slices.Backward(d.samples) {
		if s.index <= durable.Commit.Index {
			floor.Revision = s.revision
			break
		}
	}
	if err == nil {
		d.floor = d.floor.Merge(floor)
	}
	if mean, ok := d.syncs.sinceLast(); ok {
		d.latency = mean
	}
	close(d.synced)
	d.synced = nil
}

// followDisk returns when the volume is gone. etcd would go on acknowledging writes to deleted files.
func (m *member) followDisk(ctx context.Context) error {
	for range chores(ctx) {
		if err := m.lock.Attached(); err != nil {
			return fmt.Errorf("lost the volume: %w", err)
		}
	}
	return nil
}

// etcdSyncs is etcd's own timer of its log's syncs. Registering a twin is the way to get hold of it.
var etcdSyncs = sync.OnceValue(func() prometheus.Metric {
	twin := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "etcd_disk_wal_fsync_duration_seconds", Help: "The latency distributions of fsync called by WAL.",
	})
	taken, _ := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(twin))
	return taken.ExistingCollector.(prometheus.Metric)
})

// syncTimes are that timer's totals when it was last read.
type syncTimes struct {
	count   uint64
	seconds float64
}

// sinceLast returns the mean time of the syncs since the last call, if there were any.
func (t *syncTimes) sinceLast() (time.Duration, bool) {
	var metric dto.Metric
	if etcdSyncs().Write(&metric) != nil || metric.Histogram.GetSampleCount() == t.count {
		return 0, false
	}
	last := *t
	*t = syncTimes{metric.Histogram.GetSampleCount(), metric.Histogram.GetSampleSum()}
	return time.Duration((t.seconds - last.seconds) / float64(t.count-last.count) * float64(time.Second)), true
}

package etcdhooks

import (
	"sync"
	_ "unsafe" // for linkname

	"github.com/prometheus/client_golang/prometheus"
	_ "go.etcd.io/etcd/server/v3/storage/mvcc" // which registers them
)

// These are the metrics of etcd's store. A store that takes its place keeps them up, so that dashboards go on working.
var (
	//go:linkname RangesRead go.etcd.io/etcd/server/v3/storage/mvcc.rangeCounter
	RangesRead prometheus.Counter
	//go:linkname Puts go.etcd.io/etcd/server/v3/storage/mvcc.putCounter
	Puts prometheus.Counter
	//go:linkname Deletes go.etcd.io/etcd/server/v3/storage/mvcc.deleteCounter
	Deletes prometheus.Counter
	//go:linkname Transactions go.etcd.io/etcd/server/v3/storage/mvcc.txnCounter
	Transactions prometheus.Counter
	//go:linkname BytesPut go.etcd.io/etcd/server/v3/storage/mvcc.totalPutSizeGauge
	BytesPut prometheus.Gauge
	//go:linkname Keys go.etcd.io/etcd/server/v3/storage/mvcc.keysGauge
	Keys prometheus.Gauge

	//go:linkname WatchStreams go.etcd.io/etcd/server/v3/storage/mvcc.watchStreamGauge
	WatchStreams prometheus.Gauge
	//go:linkname Watches go.etcd.io/etcd/server/v3/storage/mvcc.watcherGauge
	Watches prometheus.Gauge
	//go:linkname SlowWatches go.etcd.io/etcd/server/v3/storage/mvcc.slowWatcherGauge
	SlowWatches prometheus.Gauge
	//go:linkname PendingEvents go.etcd.io/etcd/server/v3/storage/mvcc.pendingEventsGauge
	PendingEvents prometheus.Gauge

	//go:linkname IndexPauseMs go.etcd.io/etcd/server/v3/storage/mvcc.indexCompactionPauseMs
	IndexPauseMs prometheus.Histogram
	//go:linkname CompactionPauseMs go.etcd.io/etcd/server/v3/storage/mvcc.dbCompactionPauseMs
	CompactionPauseMs prometheus.Histogram
	//go:linkname CompactionMs go.etcd.io/etcd/server/v3/storage/mvcc.dbCompactionTotalMs
	CompactionMs prometheus.Histogram
	//go:linkname LastCompaction go.etcd.io/etcd/server/v3/storage/mvcc.dbCompactionLast
	LastCompaction prometheus.Gauge
	//go:linkname RowsCompacted go.etcd.io/etcd/server/v3/storage/mvcc.dbCompactionKeysCounter
	RowsCompacted prometheus.Counter

	//go:linkname HashSeconds go.etcd.io/etcd/server/v3/storage/mvcc.hashSec
	HashSeconds prometheus.Histogram
	//go:linkname HashByRevSeconds go.etcd.io/etcd/server/v3/storage/mvcc.hashRevSec
	HashByRevSeconds prometheus.Histogram
)

// Five more are asked for when they are scraped. Each function has a lock.
var (
	//go:linkname reportSize go.etcd.io/etcd/server/v3/storage/mvcc.reportDbTotalSizeInBytes
	reportSize func() float64
	//go:linkname reportSizeMu go.etcd.io/etcd/server/v3/storage/mvcc.reportDbTotalSizeInBytesMu
	reportSizeMu sync.RWMutex
	//go:linkname reportInUse go.etcd.io/etcd/server/v3/storage/mvcc.reportDbTotalSizeInUseInBytes
	reportInUse func() float64
	//go:linkname reportInUseMu go.etcd.io/etcd/server/v3/storage/mvcc.reportDbTotalSizeInUseInBytesMu
	reportInUseMu sync.RWMutex
	//go:linkname reportReaders go.etcd.io/etcd/server/v3/storage/mvcc.reportDbOpenReadTxN
	reportReaders func() float64
	//go:linkname reportReadersMu go.etcd.io/etcd/server/v3/storage/mvcc.reportDbOpenReadTxNMu
	reportReadersMu sync.RWMutex
	//go:linkname reportRevision go.etcd.io/etcd/server/v3/storage/mvcc.reportCurrentRev
	reportRevision func() float64
	//go:linkname reportRevisionMu go.etcd.io/etcd/server/v3/storage/mvcc.reportCurrentRevMu
	reportRevisionMu sync.RWMutex
	//go:linkname reportCompacted go.etcd.io/etcd/server/v3/storage/mvcc.reportCompactRev
	reportCompacted func() float64
	//go:linkname reportCompactedMu go.etcd.io/etcd/server/v3/storage/mvcc.reportCompactRevMu
	reportCompactedMu sync.RWMutex
)

// StoreGauges give the values of the metrics that are asked for when they are scraped.
type StoreGauges struct {
	Size, SizeInUse, OpenReads, Revision, Compacted func() int64
}

// Report has the process's metrics come from these. It may be used at any time.
func (g StoreGauges) Report() {
	set := func(mu *sync.RWMutex, slot *func() float64, value func() int64) {
		mu.Lock()
		defer mu.Unlock()
		*slot = func() float64 { return float64(value()) }
	}
	set(&reportSizeMu, &reportSize, g.Size)
	set(&reportInUseMu, &reportInUse, g.SizeInUse)
	set(&reportReadersMu, &reportReaders, g.OpenReads)
	set(&reportRevisionMu, &reportRevision, g.Revision)
	set(&reportCompactedMu, &reportCompacted, g.Compacted)
}

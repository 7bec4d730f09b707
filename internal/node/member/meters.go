package member

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// etcd's own meters of its log.
var (
	logSyncs = meter("etcd_disk_wal_fsync_duration_seconds", "The latency distributions of fsync called by WAL.")
	logBytes = meter("etcd_disk_wal_write_bytes_total", "Total number of bytes written in WAL.")
)

// original finds one of etcd's metrics. Registering a twin is the way to get hold of one
// without gathering them all.
func original(name, help string) func() prometheus.Metric {
	return sync.OnceValue(func() prometheus.Metric {
		twin := prometheus.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
		taken, _ := errors.AsType[prometheus.AlreadyRegisteredError](prometheus.Register(twin))
		return taken.ExistingCollector.(prometheus.Metric)
	})
}

// meter returns a reader of one.
func meter(name, help string) func() *dto.Metric {
	metric := original(name, help)
	return func() *dto.Metric {
		var value dto.Metric
		_ = metric().Write(&value) // fails only for an unknown type of metric
		return &value
	}
}

// hideRoundTrips withdraws the metric of etcd's probes, which no member makes.
func hideRoundTrips() {
	twin := prometheus.GaugeOpts{Name: "etcd_network_peer_round_trip_time_seconds", Help: "A metric is known by its name."}
	prometheus.Unregister(prometheus.NewGauge(twin))
}

// syncTimes are the log's syncs when they were last counted, and the mean time of the latest.
type syncTimes struct {
	count   uint64
	seconds float64
	mean    time.Duration
}

func (t *syncTimes) update() {
	all := logSyncs().GetHistogram()
	if count, seconds := all.GetSampleCount(), all.GetSampleSum(); count > t.count {
		*t = syncTimes{count, seconds, time.Duration((seconds - t.seconds) / float64(count-t.count) * float64(time.Second))}
	}
}

package meter

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
)

// lookFor is how long after a recovery its timeline is looked for. It is written only once the fleet is calm.
const lookFor = 3 * time.Minute

// recoveries has histograms of all timelines that the ledger has had since this operator started.
type recoveries struct {
	once   sync.Once
	stages *prometheus.HistogramVec
	whole  prometheus.Histogram

	// The rest belongs to Run. opened is the sum of the clusters' open generations, which last changed at changed.
	opened  fleet.Generation
	changed time.Time
	counted ledger.Version
}

func (r *recoveries) histograms() (*prometheus.HistogramVec, prometheus.Histogram) {
	r.once.Do(func() {
		buckets := []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2.5, 5, 10, 30, 60, 300, 1800}
		r.stages = prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "requorum_recovery_stage_seconds", Help: "How long each stage of a recovery took.", Buckets: buckets,
		}, []string{"stage"})
		for _, stage := range fleet.Stages[1:] { // so that the first recovery shows as a rise
			r.stages.WithLabelValues(labelOf(stage))
		}
		r.whole = prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "requorum_recovery_seconds", Help: "How long a recovery took, from the first stage on its timeline until it served.", Buckets: buckets,
		})
	})
	return r.stages, r.whole
}

func labelOf(stage fleet.Stage) string { return strings.ReplaceAll(string(stage), " ", "-") }

func (m *Meter) countRecoveries(ctx context.Context) {
	r, opened := &m.recoveries, fleet.Generation(0)
	for record := range m.Store.Each {
		opened += max(record.Opened, 1) - 1
	}
	if opened != r.opened {
		r.opened, r.changed = opened, time.Now()
	}
	if time.Since(r.changed) > lookFor {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, gatherEvery/3)
	defer cancel()
	timelines, next, err := m.Store.TimelinesAfter(ctx, r.counted)
	if err != nil {
		r.changed = time.Now() // so that it goes on trying
	}
	r.counted = next
	for _, t := range timelines {
		r.count(t)
	}
}

func (r *recoveries) count(t fleet.Timeline) {
	stages, whole := r.histograms()
	for i := 1; i < len(t.Stages); i++ {
		end := t.Stages[i]
		stages.WithLabelValues(labelOf(end.Stage)).Observe(end.At.Sub(t.Stages[i-1].At).Seconds())
		if end.Stage == fleet.StageServing { // which is not the last if a will was used, since the ledger then hears of it afterwards
			whole.Observe(end.At.Sub(t.Stages[0].At).Seconds())
		}
	}
}

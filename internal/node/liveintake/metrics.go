package liveintake

import (
	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/intake"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("requorum_member_"+name, help, append([]string{"queue"}, labels...), nil)
}

var (
	waitingMetric    = describe("waiting", "Calls or handshakes that wait for their turn.")
	underWayMetric   = describe("under_way", "Calls that have begun.")
	widthMetric      = describe("under_way_limit", "How many calls may be under way at once.")
	bytesMetric      = describe("request_bytes", "The size of the requests that are under way.")
	overloadedMetric = describe("overloaded", "1 while callers give up waiting, so that the member refuses those who would.")
	refusedMetric    = describe("refused_total", "Calls or handshakes that were refused before they began.", "reason")
	droppedMetric    = describe("dropped_total", "Calls whose callers left before they began.")
)

var reasons = map[intake.Verdict]string{intake.Late: "late", intake.Full: "full", intake.Stuck: "stuck"}

// Describe makes a port a prometheus.Collector.
func (p *Port) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(p, to) }

// Collect makes a port a prometheus.Collector.
func (p *Port) Collect(to chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, value int64, queue string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, float64(value), queue)
	}
	counter := func(d *prometheus.Desc, value int64, labels ...string) {
		to <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(value), labels...)
	}
	for i, name := range queueNames {
		q := &p.queues[i]
		load, overloaded := q.load(), int64(0)
		if load.Overloaded {
			overloaded = 1
		}
		gauge(waitingMetric, int64(load.Waiting), name)
		gauge(underWayMetric, int64(load.UnderWay), name)
		gauge(widthMetric, int64(load.Width), name)
		gauge(bytesMetric, load.Bytes, name)
		gauge(overloadedMetric, overloaded, name)
		counter(droppedMetric, q.dropped.Load(), name)
		for verdict, reason := range reasons {
			counter(refusedMetric, q.refused[verdict].Load(), name, reason)
		}
	}
	gauge(waitingMetric, int64(p.handshakes.waiting()), "handshakes")
	counter(refusedMetric, p.handshakes.refused.Load(), "handshakes", reasons[intake.Late])
}

var (
	heldMetric    = prometheus.NewDesc("requorum_member_open", "Connections, streams or watches that count toward a limit.", []string{"limit"}, nil)
	limitedMetric = prometheus.NewDesc("requorum_member_limited_total", "Writes, connections, streams or watches that were refused for a limit.", []string{"limit"}, nil)
)

// Describe makes a limiter a prometheus.Collector.
func (l *Limiter) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(l, to) }

// Collect makes a limiter a prometheus.Collector.
func (l *Limiter) Collect(to chan<- prometheus.Metric) {
	for name, c := range map[string]*count{"connections": &l.connections, "watches": &l.watches, "streams": &l.streams, "renewals": &l.renewals} {
		to <- prometheus.MustNewConstMetric(heldMetric, prometheus.GaugeValue, float64(c.held.Load()), name)
		to <- prometheus.MustNewConstMetric(limitedMetric, prometheus.CounterValue, float64(c.refused.Load()), name)
	}
	to <- prometheus.MustNewConstMetric(limitedMetric, prometheus.CounterValue, float64(l.refusedWrites.Load()), "writes")
}

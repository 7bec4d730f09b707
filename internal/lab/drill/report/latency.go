package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

// LatencyWindow is the length of each of Latency.Windows.
const LatencyWindow = 10 * time.Second

// growth is the ratio between the bounds of neighbouring buckets, and so a quantile's precision.
const growth = 1.03

// Histogram counts latencies by bucket. Unlike quantiles, those of several shards add up.
type Histogram map[int]int

func (h *Histogram) add(bucket, n int) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Record counts one latency.
func (h *Histogram) Record(d time.Duration) {
	h.add(int(math.Ceil(math.Log(float64(max(d.Microseconds(), 1)))/math.Log(growth))), 1)
}

func (h *Histogram) merge(other Histogram) {
	for bucket, n := range other {
		h.add(bucket, n)
	}
}

func (h *Histogram) p99() Seconds { return h.percentile(99) }

func (h *Histogram) percentile(p int) Seconds {
	total, seen := 0, 0
	for _, n := range *h {
		total += n
	}
	for _, bucket := range slices.Sorted(maps.Keys(*h)) {
		seen += (*h)[bucket]
		if seen*100 >= total*p {
			return Seconds(math.Pow(growth, float64(bucket)) * float64(time.Microsecond))
		}
	}
	return 0
}

// Latency is that of the writes to some clusters, at their stable addresses. A write
// that failed counts as the whole time-out.
type Latency struct {
	Before Histogram `json:"before"`
	// InOutage has those that met the fault, or were sent before their cluster's first outage ended.
	InOutage Histogram `json:"inOutage,omitzero"`
	// InRepair runs from when each cluster had a leader again until the whole fleet was at full size.
	InRepair Histogram `json:"inRepair"`
	After    Histogram `json:"after"`
	// Windows follow each other from the first fault.
	Windows []Histogram `json:"windows"`
}

// Window returns the histogram for a time since the first fault.
func (l *Latency) Window(since time.Duration) *Histogram {
	i := int(since / LatencyWindow)
	for len(l.Windows) <= i {
		l.Windows = append(l.Windows, nil)
	}
	return &l.Windows[i]
}

// Merge adds other's counts.
func (l *Latency) Merge(other Latency) {
	l.Before.merge(other.Before)
	l.InOutage.merge(other.InOutage)
	l.InRepair.merge(other.InRepair)
	l.After.merge(other.After)
	for i, h := range other.Windows {
		l.Window(time.Duration(i) * LatencyWindow).merge(h)
	}
}

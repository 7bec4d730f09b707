package rollout

import (
	"fmt"
	"time"

	"requorum/internal/core/activity"
)

// A figure is worse only if it has grown both by a factor and by an amount, so that the noise of a quick cluster stops nothing.
const (
	medianFactor, medianMargin = 2, 5 * time.Millisecond
	tailFactor, tailMargin     = 3, 50 * time.Millisecond
	// Failed calls are worse from twice their earlier share, plus failedMargin of all calls.
	failedFactor, failedMargin = 2, 0.01
)

// With fewer calls than these, a figure says more of chance than of the release.
const callsForMedian, callsForTail, fewestFailed = 20, 500, 5

// Figures say how a cluster did over some time. A time is zero if too few calls were made to know it.
type Figures struct {
	Reads  Times `json:"reads,omitzero"`
	Writes Times `json:"writes,omitzero"`
	// Calls includes the failed ones. Members of release 0.1 count none.
	Calls  int64 `json:"calls,omitzero"`
	Failed int64 `json:"failed,omitzero"`
	// Waits is the median of Standing.Waits, which every release reports.
	Waits time.Duration `json:"waits,omitzero"`
}

// Times are how long one kind of call took.
type Times struct {
	Median time.Duration `json:"median,omitzero"`
	P99    time.Duration `json:"p99,omitzero"`
}

func timesOf(h activity.Histogram) (t Times) {
	if h.Count() >= callsForMedian {
		t.Median = h.Quantile(0.5)
	}
	if h.Count() >= callsForTail {
		t.P99 = h.Quantile(0.99)
	}
	return t
}

// FiguresOf sums up a cluster's work, and the samples of its members' waits.
func FiguresOf(work activity.Tally, waits activity.Histogram) Figures {
	return Figures{timesOf(work.ReadTimes), timesOf(work.WriteTimes), work.Reads + work.Writes + work.Failed, work.Failed, waits.Quantile(0.5)}
}

func (f Figures) failedShare() float64 { return float64(f.Failed) / float64(max(f.Calls, 1)) }

// WorseThan says in what way these figures are worse than earlier ones, or is empty.
func (f Figures) WorseThan(before Figures) string {
	if f.Failed >= fewestFailed && f.failedShare() > failedFactor*before.failedShare()+failedMargin {
		return fmt.Sprintf("the share of its calls that fail rose from %.1f%% to %.1f%%", 100*before.failedShare(), 100*f.failedShare())
	}
	for _, each := range []struct {
		what    string
		was, is time.Duration
		factor  int64
		margin  time.Duration
	}{
		{"median write", before.Writes.Median, f.Writes.Median, medianFactor, medianMargin},
		{"median read", before.Reads.Median, f.Reads.Median, medianFactor, medianMargin},
		{"p99 of writes", before.Writes.P99, f.Writes.P99, tailFactor, tailMargin},
		{"p99 of reads", before.Reads.P99, f.Reads.P99, tailFactor, tailMargin},
		{"members' wait for the disk, the CPU or an entry", before.Waits, f.Waits, tailFactor, tailMargin},
	} {
		if each.was > 0 && each.is > max(time.Duration(each.factor)*each.was, each.was+each.margin) {
			const shown = 100 * time.Microsecond
			return fmt.Sprintf("its %s rose from %s to %s", each.what, each.was.Round(shown), each.is.Round(shown))
		}
	}
	return ""
}

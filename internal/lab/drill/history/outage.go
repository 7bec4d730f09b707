package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Never is the end of an outage that did not end.
const Never = time.Duration(math.MaxInt64)

// Outages returns when a cluster was not writable after a fault that was injected during the given
// window. The first outage runs from the fault to the first acknowledgement in a run of probes that
// is unbroken for steady. Each later one runs from the sending of a failed probe to the next such run.
func Outages(ops []Op, fault Window, steady time.Duration) []Window {
	// A probe sent while the fault was being injected may have got in ahead of it.
	probes := slices.DeleteFunc(slices.Clone(ops), func(o Op) bool { return o.Kind != Probe || o.Start < fault.To })
	slices.SortFunc(probes, func(a, b Op) int { return cmp.Compare(a.Start, b.Start) })
	outages := []Window{{fault.From, Never}}
	first := Never
	for _, p := range probes {
		current := &outages[len(outages)-1]
		switch {
		case !p.Answered && current.To != Never:
			outages, first = append(outages, Window{p.Start, Never}), Never
		case !p.Answered:
			first = Never
		case current.To == Never:
			first = min(first, p.End)
			if p.Start-first >= steady {
				current.To = first
			}
		}
	}
	return outages
}

// Late is how long a probe may wait for its answer before that wait is an outage.
const Late = 250 * time.Millisecond

// WithLate adds to the outages the waits of the probes that were sent since the first began, and
// were answered late. Windows that overlap become one.
func WithLate(outages []Window, ops []Op) []Window {
	all := slices.Clone(outages)
	for _, o := range ops {
		if o.Kind == Probe && o.Answered && o.Start >= outages[0].From && o.End-o.Start > Late {
			all = append(all, Window{o.Start, o.End})
		}
	}
	return merge(all)
}

// merge sorts the windows, and joins those that overlap.
func merge(all []Window) (merged []Window) {
	slices.SortStableFunc(all, func(a, b Window) int { return cmp.Compare(a.From, b.From) })
	for _, w := range all {
		if last := len(merged) - 1; last >= 0 && w.From <= merged[last].To {
			merged[last].To = max(merged[last].To, w.To)
		} else {
			merged = append(merged, w)
		}
	}
	return merged
}

// OfClient returns the later outages that the client's own host explains: without the time in which that was held up,
// they would not have been Late. The first outage is always the fault's.
func OfClient(outages, heldUp []Window) (explained []Window) {
	heldUp = merge(slices.Clone(heldUp))
	for _, o := range outages[1:] {
		left := o.To - o.From
		for _, w := range heldUp {
			left -= max(min(w.To, o.To)-max(w.From, o.From), 0)
		}
		if left <= Late && left < o.To-o.From {
			explained = append(explained, o)
		}
	}
	return explained
}

// Pinpoint narrows the window of a fault to the probe that met it: the one that waited longest, of those
// sent in the window and the next. Outages looks at no earlier probe, so without this no outage could
// be shorter than the time that the fault took to inject.
func Pinpoint(ops []Op, fault Window) Window {
	probes := slices.DeleteFunc(slices.Clone(ops), func(o Op) bool { return o.Kind != Probe || o.Start < fault.From })
	slices.SortFunc(probes, func(a, b Op) int { return cmp.Compare(a.Start, b.Start) })
	met, longest, next := fault, time.Duration(-1), Never
	for i, p := range slices.Backward(probes) {
		if p.Answered {
			next = min(next, p.End)
		}
		if (i == 0 || probes[i-1].Start < fault.To) && next-p.Start > longest {
			met.To, longest = min(p.Start, fault.To), next-p.Start
		}
	}
	return met
}

// Total adds up outages.
func Total(outages []Window) time.Duration {
	var sum time.Duration
	for _, w := range outages {
		if w.To == Never {
			return Never
		}
		sum += w.To - w.From
	}
	return sum
}

// LongestWait is the longest that any probe sent after from went before it, or a later one, was
// acknowledged. It sees an election that is too short to fail a request.
func LongestWait(ops []Op, from time.Duration) time.Duration {
	probes := slices.DeleteFunc(slices.Clone(ops), func(o Op) bool { return o.Kind != Probe || o.End < from })
	slices.SortFunc(probes, func(a, b Op) int { return cmp.Compare(b.Start, a.Start) })
	var longest time.Duration
	next := Never
	for _, p := range probes {
		if p.Answered {
			next = min(next, p.End)
		}
		if next == Never {
			return Never
		}
		longest = max(longest, next-p.Start)
	}
	return longest
}

// Quantile returns the nearest-rank quantile, or zero of nothing. It sorts its argument.
func Quantile(times []time.Duration, q float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[max(int(math.Ceil(q*float64(len(times))))-1, 0)]
}

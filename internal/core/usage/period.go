package usage

import (
	"slices"
	"time"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
)

// Day is one of UTC.
const Day = 24 * time.Hour

// How many of the latest hours and days are kept. The days cover two whole months, and some time to bill them in.
const KeptHours, KeptDays = 48, 75

// Period has what was used in an hour or a day. It may tell of an outage or a gap that began before it.
type Period struct {
	From time.Time                `json:"from"`
	Rows map[fleet.ClusterUID]Row `json:"rows"`
	// Gaps are the times for which no operator kept the book.
	Gaps []Span `json:"gaps,omitempty"`
}

// Row is one cluster's use.
type Row struct {
	Name fleet.ClusterName `json:"name"`
	// Existed is zero if only some of its calls are known.
	Existed     Span  `json:"existed,omitzero"`
	ByteSeconds int64 `json:"byteSeconds,omitzero"`
	activity.Counts
	// SomeUncounted is set if Counts may lack some.
	SomeUncounted bool `json:"someUncounted,omitzero"`
	// Down are its outages. DownUnsure is set if one of them may have been longer.
	Down       []Span `json:"down,omitempty"`
	DownUnsure bool   `json:"downUnsure,omitzero"`
}

// Add adds another period to this one.
func (p *Period) Add(other Period) {
	for uid, row := range other.Rows {
		p.add(uid, row)
	}
	p.Gaps = Union(p.Gaps, other.Gaps)
}

func (p *Period) add(uid fleet.ClusterUID, more Row) {
	r := p.Rows[uid]
	r.Name, r.ByteSeconds, r.Counts = more.Name, r.ByteSeconds+more.ByteSeconds, r.Plus(more.Counts)
	r.SomeUncounted, r.DownUnsure = r.SomeUncounted || more.SomeUncounted, r.DownUnsure || more.DownUnsure
	r.Down = Union(r.Down, more.Down)
	if r.Existed.To.IsZero() {
		r.Existed = more.Existed
	} else if !more.Existed.To.IsZero() {
		r.Existed = Span{earliest(r.Existed.From, more.Existed.From), latest(r.Existed.To, more.Existed.To)}
	}
	set(&p.Rows, uid, r)
}

// Unit is what the ends of a report are rounded down to, given how far back it reaches.
func Unit(since, now time.Time) time.Duration {
	if now.Sub(since) < (KeptHours-1)*time.Hour {
		return time.Hour
	}
	return Day
}

// Sum adds up the use within a span, whose ends must not divide a period. It must be given all later periods too,
// since an outage or a gap may have been noted long after it began.
func Sum(periods []Period, within Span) (sum Period) {
	for _, p := range periods {
		if p.From.Before(within.To) {
			sum.Add(p)
			continue
		}
		sum.Gaps = Union(sum.Gaps, p.Gaps)
		for uid, r := range p.Rows {
			if down := allWithin(r.Down, within); len(down) > 0 || r.Existed.Within(within).Length() > 0 {
				sum.add(uid, Row{Name: r.Name, Existed: r.Existed, Down: down, DownUnsure: r.DownUnsure && len(down) > 0})
			}
		}
	}
	sum.From, sum.Gaps = within.From, allWithin(sum.Gaps, within)
	for uid, r := range sum.Rows {
		r.Existed = r.Existed.Within(within)
		r.Down = allWithin(r.Down, r.Existed)
		sum.Rows[uid] = r
	}
	return sum
}

// Downtime is the length of all of its outages.
func (r Row) Downtime() (all time.Duration) {
	for _, s := range r.Down {
		all += s.Length()
	}
	return all
}

// Span is the time from one moment to another.
type Span struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Length is zero for a span that ends before it begins.
func (s Span) Length() time.Duration { return max(s.To.Sub(s.From), 0) }

// Within returns the part of it that lies in another.
func (s Span) Within(other Span) Span {
	return Span{latest(s.From, other.From), earliest(s.To, other.To)}
}

func allWithin(spans []Span, other Span) (parts []Span) {
	for _, s := range spans {
		if part := s.Within(other); part.Length() > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// Union returns the times that are in either list, in order, as spans that don't touch.
func Union(some, others []Span) (all []Span) {
	if len(others) == 0 {
		return some
	}
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(some, others)), func(a, b Span) int { return a.From.Compare(b.From) }) {
		if last := len(all) - 1; last >= 0 && !s.From.After(all[last].To) {
			all[last].To = latest(all[last].To, s.To)
		} else {
			all = append(all, s)
		}
	}
	return all
}

func earliest(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

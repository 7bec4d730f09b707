// Package usage keeps the accounts of what each tenant has used. A Book is read, brought up to date and written back in one
// compare-and-swap. It holds the totals together with how far it has counted, so nothing is counted twice, whoever writes it.
package usage

import (
	"maps"
	"time"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
)

const (
	// BookEvery is how often a book is brought up to date.
	BookEvery = time.Minute
	// longestStep is the most time that one entry accounts for. A longer one is a gap, since nobody saw the databases' sizes.
	longestStep = 5 * BookEvery
	// keepRuns is how long a run that has had no reading is remembered.
	keepRuns = time.Hour
)

// Book is the state of the accounts of some clusters. The zero value is one that has never been kept.
type Book struct {
	// Began is when it was first kept, and Through is the time up to which it accounts.
	Began   time.Time `json:"began"`
	Through time.Time `json:"through"`
	// Forgotten is the latest Began of a run that it may have counted and no longer remembers.
	Forgotten int64                       `json:"forgotten"`
	Tenants   map[fleet.ClusterUID]Tenant `json:"tenants"`
	// Runs has how much of each has been counted, by its cluster and then by when it began.
	Runs map[fleet.ClusterUID]map[int64]Counted `json:"runs"`
	// Hour is the one that Through is in.
	Hour Period `json:"hour"`
}

// Counted is how much of a run is in the accounts.
type Counted struct {
	activity.Counts
	// Seen is when it last had a reading, in seconds of Unix time.
	Seen int64 `json:"seen"`
}

// Tenant is what a book remembers of a cluster from one entry to the next.
type Tenant struct {
	Bytes int64 `json:"bytes"`
	// Mark is as of the last reading of its outages. Ended is the end of the latest that was over by then, and Down is set if one was not.
	Mark  Mark      `json:"mark,omitzero"`
	Ended time.Time `json:"ended,omitzero"`
	Down  bool      `json:"down,omitzero"`
}

// Mark changes whenever a cluster's outages may have. It is zero for a cluster that has had none.
type Mark struct {
	Recovered fleet.Generation `json:"recovered,omitzero"`
	LastEnd   int64            `json:"lastEnd,omitzero"`
	Unwell    bool             `json:"unwell,omitzero"`
}

// MarkOf returns a cluster's.
func MarkOf(c *fleet.Cluster) Mark {
	m := Mark{Recovered: max(c.Opened, 1) - 1, Unwell: c.Phase != fleet.Open || c.Blocked != nil || c.Dispute != "" || !c.DownSince.IsZero()}
	if n := len(c.Outages); n > 0 {
		m.LastEnd = c.Outages[n-1].To.UnixNano()
	}
	return m
}

// Sight is what an operator sees of a cluster that has opened, and is not being deleted.
type Sight struct {
	Name fleet.ClusterName
	// Opened is when it first did, if that is known.
	Opened time.Time
	// Bytes is zero if no member has reported a size.
	Bytes int64
	// Unheard is set if some of its members' calls may never be heard of.
	Unheard bool
	Mark    Mark
	// Outages are needed only if the book's Mark is another. One that lasts has no To.
	Outages []fleet.Span
}

// Enter brings the book up to now. It returns the hour that this has closed, if any. The caller must keep that together with the book.
func (b *Book) Enter(now time.Time, sights map[fleet.ClusterUID]Sight, readings []*activity.Reading) (closed *Period) {
	now = now.UTC().Truncate(time.Second)
	if b.Began.IsZero() {
		// What older runs have counted belongs to a time before the book, and may have been billed from one that was lost.
		*b = Book{Began: now, Through: now, Forgotten: now.Add(-longestStep).UnixNano(), Hour: Period{From: now.Truncate(time.Hour)}}
	}
	if now.Before(b.Through) { // by another operator's clock
		now = b.Through
	}
	from, hour := b.Through, now.Truncate(time.Hour)
	isGap := now.Sub(from) > longestStep
	if hour.After(b.Hour.From) {
		if !isGap {
			b.measure(from, hour, sights, true)
			from = hour
		}
		// The latest calls go to the new hour. So the old one has the same calls whenever it is closed, and a report
		// that was made before the book was next written shares none with a report of the new one.
		closed = new(b.Hour)
		b.Hour = Period{From: hour}
	}
	if isGap {
		b.Hour.Gaps = append(b.Hour.Gaps, Span{from, now})
	}
	b.measure(from, now, sights, !isGap)
	b.count(now, readings)
	b.noteOutages(now, sights)
	b.forget(now, sights)
	b.Through = now
	return closed
}

// measure notes that the clusters existed for some time, and what they held meanwhile if that was seen.
func (b *Book) measure(from, to time.Time, sights map[fleet.ClusterUID]Sight, seen bool) {
	for uid, s := range sights {
		existed := Span{from, to}.Within(Span{s.Opened.Truncate(time.Second), to})
		if existed.From.After(to) {
			continue
		}
		add := Row{Name: s.Name, Existed: existed, SomeUncounted: s.Unheard}
		if seen {
			add.ByteSeconds = b.meanBytes(uid, s) * int64(existed.Length()/time.Second)
		}
		b.Hour.add(uid, add)
	}
}

// meanBytes is between a database's size at the last entry and now. One that was made since then began with nothing.
func (b *Book) meanBytes(uid fleet.ClusterUID, s Sight) int64 {
	was := b.Tenants[uid].Bytes
	if s.Bytes == 0 || was == 0 && s.Opened.Before(b.Through) {
		return max(was, s.Bytes)
	}
	return (was + s.Bytes) / 2
}

// count adds what the readings have beyond what has been counted of their runs.
func (b *Book) count(now time.Time, readings []*activity.Reading) {
	for _, r := range readings {
		counted, known := b.Runs[r.UID][r.Began]
		add := Row{Name: r.Cluster, Counts: r.Beyond(counted.Counts)}
		counted = Counted{counted.Plus(add.Counts), now.Unix()}
		if counted.Counts == (activity.Counts{}) {
			continue
		}
		if !known && r.Began <= b.Forgotten {
			add = Row{Name: r.Cluster, SomeUncounted: true}
		}
		if add.Counts != (activity.Counts{}) || add.SomeUncounted {
			b.Hour.add(r.UID, add)
		}
		runs := b.Runs[r.UID]
		set(&runs, r.Began, counted)
		set(&b.Runs, r.UID, runs)
	}
}

// noteOutages may note a time again that an earlier hour has. Periods are added up as sets of times, so that does no harm.
func (b *Book) noteOutages(now time.Time, sights map[fleet.ClusterUID]Sight) {
	for uid, s := range sights {
		t, add := b.Tenants[uid], Row{Name: s.Name}
		if s.Mark == t.Mark && t.Down {
			add.Down = []Span{{b.Through, now}}
		} else if s.Mark != t.Mark {
			noted := latest(t.Ended, b.Began)
			t.Mark, t.Down = s.Mark, false
			for _, o := range s.Outages {
				if o.To.IsZero() {
					o.To, t.Down = now, true
				} else if t.Ended = latest(t.Ended, o.To); o.To.Before(noted) {
					continue
				}
				if o.From.IsZero() {
					o.From, o.StartUnknown = b.Through, true
				}
				add.Down, add.DownUnsure = append(add.Down, Span{o.From.UTC(), o.To.UTC()}), add.DownUnsure || o.StartUnknown
			}
		}
		if len(add.Down) > 0 {
			b.Hour.add(uid, add)
		}
		if s.Bytes != 0 {
			t.Bytes = s.Bytes
		}
		set(&b.Tenants, uid, t)
	}
}

func (b *Book) forget(now time.Time, sights map[fleet.ClusterUID]Sight) {
	maps.DeleteFunc(b.Tenants, func(uid fleet.ClusterUID, _ Tenant) bool { _, exists := sights[uid]; return !exists })
	maps.DeleteFunc(b.Runs, func(_ fleet.ClusterUID, runs map[int64]Counted) bool {
		maps.DeleteFunc(runs, func(began int64, c Counted) bool {
			old := now.Sub(time.Unix(c.Seen, 0)) > keepRuns
			if old {
				b.Forgotten = max(b.Forgotten, began)
			}
			return old
		})
		return len(runs) == 0
	})
}

func set[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

package agent

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
)

const (
	// markSpan is how far apart the entries under one mark may be.
	markSpan = 10 * time.Millisecond
	// timeSlack is how old a write may be that a restore to a time lacks, where the log has no times.
	timeSlack = time.Second
)

// marksOf sums up the times that an excerpt's entries bear. The last mark is for its last entry, which was seen
// committed at the given time. An entry that bears none, as an earlier release's, lies somewhere between its neighbours.
func marksOf(x etcddir.Excerpt, seen time.Time) (marks []backup.Mark) {
	var latest time.Time
	var timeless bool
	for index, at := range x.Times() {
		if at.IsZero() {
			timeless = true
			continue
		}
		mark := backup.NewMark(index, later(latest, at)) // a new leader's clock may be behind
		switch n := len(marks); {
		case timeless:
			mark.Since = latest
		case n > 0 && mark.At.Sub(marks[n-1].Since) < markSpan:
			mark.Since, marks = marks[n-1].Since, marks[:n-1]
		default:
			mark.Since = mark.At
		}
		marks, latest, timeless = append(marks, mark), mark.At, false
	}
	if timeless || len(marks) == 0 {
		last := backup.NewMark(x.Last.Index, later(latest, seen))
		last.Since = latest
		return append(marks, last)
	}
	marks[len(marks)-1].Index = x.Last.Index
	return marks
}

// committedBy returns when an excerpt that lies between two times is taken to have been seen. One that bears no time and
// changes nothing must not seem later than the entries that follow it, or a restore to a time would stop there.
func committedBy(x etcddir.Excerpt, earliest, latest time.Time) time.Time {
	for range x.Times() {
		return latest
	}
	return cmp.Or(earliest, latest)
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// untimed covers every time that cutAt refuses for an excerpt's marks.
func untimed(x etcddir.Excerpt, marks []backup.Mark) (span fleet.Interval) {
	known := backup.Mark{Index: x.After.Index}
	for _, mark := range marks {
		if since := silentSince(known, mark); mark.At.Sub(since) > timeSlack && !x.IdleBetween(known.Index, mark.Index) {
			if span.To.IsZero() {
				span.From = since
			}
			span.To = mark.At
		}
		known = mark
	}
	return span
}

// silentSince is the last time at which none of the entries between two marks had been committed.
func silentSince(known, next backup.Mark) time.Time {
	if seenTogether(known, next) {
		return next.Since
	}
	return later(known.At, next.Since)
}

// seenTogether reports whether nothing is known of the time between two marks. Release 9e8158b stored such marks when its agent had been paused.
func seenTogether(a, b backup.Mark) bool { return !a.Since.IsZero() && a.Since.Equal(b.Since) }

// cutAt returns the last entry of a segment that was committed by a time. The entries up to known were
// by its time. It refuses if later ones have writes that may be well before the time too.
func cutAt(at time.Time, g backup.Segment, contents backup.Contents, known backup.Mark) (backup.Mark, error) {
	for i, mark := range contents.Marks {
		if mark.Index <= known.Index {
			continue
		} else if !mark.At.After(at) {
			known = mark
			continue
		}
		since := silentSince(known, mark)
		for _, next := range contents.Marks[i+1:] {
			if seenTogether(mark, next) {
				mark = next
			}
		}
		if at.Sub(since) <= timeSlack || (etcddir.Excerpt{After: g.After, Entries: contents.Entries}).IdleBetween(known.Index, mark.Index) {
			break
		}
		if since.IsZero() {
			return known, fleet.Refuse(fleet.Empty, "the store has nothing from that early: its times begin at %s", mark.At.Format(time.RFC3339Nano))
		}
		return known, fleet.Refuse(fleet.Empty, "there were writes between %s and %s whose times an earlier release did not note: give one of those two times, or a revision",
			since.UTC().Format(time.RFC3339Nano), mark.At.Format(time.RFC3339Nano))
	}
	return known, nil
}

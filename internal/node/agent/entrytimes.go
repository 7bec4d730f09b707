package agent

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

const (
	// A follower keeps enough marks to cover what its leader has yet to archive.
	followerMarks, leaderMarks = 64, 4096
	// timeSlack is how old a write may be that a restore to a time lacks.
	timeSlack = 2 * api.FollowEvery
)

// entryTimes notes when a member's entries were applied, since a log has no times.
type entryTimes struct {
	marks []backup.Mark
	// forgotten is the entry up to which the marks went to the store.
	forgotten fleet.Index
	// heard is when the last state came, and current when one last showed all that was committed.
	// None does before trusted. Until drained, those that come may have waited in the connection.
	heard, current, trusted, drained time.Time
}

// keepsUp reports whether a member applies entries as they are committed.
func keepsUp(s message.MemberState, self fleet.MemberID) bool {
	return s.Serving(self) && !s.Alarm && !s.Frozen && s.Quiet < api.FollowEvery && s.Latency < api.FollowEvery
}

func (t *entryTimes) note(applied fleet.Index, at time.Time, keepingUp, leads bool) {
	if n := len(t.marks); n == 0 || t.marks[n-1].Index < applied {
		mark := backup.NewMark(applied, at)
		if mark.Since = t.current; mark.Since.IsZero() { // the states so far may have lacked entries that were long committed
			t.marks = nil
		}
		t.marks = append(t.marks, mark)
	}
	// After a silence come states that waited in the connection, and after an outage the member catches up.
	if at.Sub(t.heard) > timeSlack {
		t.drained = at.Add(api.FollowEvery)
	}
	if !keepingUp || at.Sub(t.heard) > timeSlack {
		t.trusted = at.Add(api.FollowEvery)
	}
	if t.heard = at; at.After(t.trusted) {
		t.current = at
	}
	switch {
	case !leads && len(t.marks) > followerMarks:
		t.marks[1].Since = t.marks[0].Since
		t.marks = slices.Delete(t.marks, 0, 1)
	case len(t.marks) > leaderMarks: // the store is down, and the times grow coarser
		kept := t.marks[:0]
		for pair := range slices.Chunk(t.marks, 2) {
			mark := pair[len(pair)-1]
			mark.Since = pair[0].Since
			kept = append(kept, mark)
		}
		t.marks = kept
	}
}

func (t *entryTimes) clone() entryTimes {
	other := *t
	other.marks = slices.Clone(t.marks)
	return other
}

// onceDrained runs f under agent.mu, when the member's last state is not one that waited in the connection.
// A segment that ended at such a state would claim a time whose writes it lacks.
func (a *agent) onceDrained(ctx context.Context, t *entryTimes, f func()) error {
	for {
		var wait time.Duration
		a.locked(func() {
			if wait = time.Until(t.drained); wait <= 0 {
				f()
			}
		})
		if wait <= 0 {
			return nil
		} else if !sleep(ctx, wait) {
			return ctx.Err()
		}
	}
}

// archived forgets the marks that the store has.
func (t *entryTimes) archived(through fleet.Index) {
	t.forgotten = max(t.forgotten, through)
	t.marks = slices.DeleteFunc(t.marks, func(m backup.Mark) bool { return m.Index < through })
}

// within returns an excerpt's marks, the last of which is for its last entry. The last state showed that to be committed.
func (t *entryTimes) within(x etcddir.Excerpt) (within []backup.Mark) {
	if x.After.Index < t.forgotten { // the store has lost these, and their times with them
		defer func() { within[0].Since = time.Time{} }()
	}
	for _, m := range t.marks {
		if m.Index >= x.Last.Index {
			m.Index = x.Last.Index
			return append(within, m)
		} else if m.Index > x.After.Index {
			within = append(within, m)
		}
	}
	last := backup.NewMark(x.Last.Index, t.heard)
	last.Since = t.current
	return append(within, last)
}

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
	return slices.MaxFunc([]time.Time{known.At, next.Since}, time.Time.Compare)
}

// seenTogether reports whether no state between two marks was known to be current, as when both had waited in the connection.
func seenTogether(a, b backup.Mark) bool { return !a.Since.IsZero() && a.Since.Equal(b.Since) }

// cutAt returns the last entry of a segment that was committed by a time. The entries up to known were
// by its time. It refuses if later ones have writes that may be well before the time too, as when no agent watched.
func cutAt(at time.Time, g backup.Segment, contents backup.Contents, known backup.Mark) (backup.Mark, error) {
	for i, mark := range contents.Marks {
		if mark.Index <= known.Index {
			continue
		} else if !mark.At.After(at) {
			known = mark
			continue
		}
		since := silentSince(known, mark)
		for _, later := range contents.Marks[i+1:] {
			if seenTogether(mark, later) {
				mark = later
			}
		}
		if at.Sub(since) <= timeSlack || (etcddir.Excerpt{After: g.After, Entries: contents.Entries}).IdleBetween(known.Index, mark.Index) {
			break
		}
		if since.IsZero() {
			return known, fleet.Refuse(fleet.Empty, "the store has nothing from that early: its times begin at %s", mark.At.Format(time.RFC3339Nano))
		}
		return known, fleet.Refuse(fleet.Empty, "there were writes between %s and %s whose times were not noted, as when an agent is down: give one of those two times, or a revision",
			since.UTC().Format(time.RFC3339Nano), mark.At.Format(time.RFC3339Nano))
	}
	return known, nil
}

package agent

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/platform/backup"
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
	// heard is when the last state came, and current when one last showed all that was committed.
	// None does before trusted.
	heard, current, trusted time.Time
}

// keepsUp reports whether a member applies entries as they are committed.
func keepsUp(s message.MemberState, self fleet.MemberID) bool {
	return s.Serving(self) && !s.Alarm && !s.Frozen && s.Quiet < api.FollowEvery && s.Latency < api.FollowEvery
}

func (t *entryTimes) note(applied fleet.Index, at time.Time, keepingUp, leads bool) {
	if n := len(t.marks); n == 0 || t.marks[n-1].Index < applied {
		mark := backup.NewMark(applied, at)
		mark.Since = t.current
		t.marks = append(t.marks, mark)
	}
	// After a silence come states that waited in the connection, and after an outage the member catches up.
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

// archived forgets the marks that the store has.
func (t *entryTimes) archived(through fleet.Index) {
	t.marks = slices.DeleteFunc(t.marks, func(m backup.Mark) bool { return m.Index < through })
}

// within returns an excerpt's marks, the last of which is for its last entry.
func (t *entryTimes) within(x etcddir.Excerpt, now time.Time) (within []backup.Mark) {
	for _, m := range t.marks {
		if m.Index >= x.Last.Index {
			m.Index = x.Last.Index
			return append(within, m)
		} else if m.Index > x.After.Index {
			within = append(within, m)
		}
	}
	last := backup.NewMark(x.Last.Index, now)
	last.Since = t.current
	return append(within, last)
}

// cutAt returns the last entry of a segment that was committed by a time. The entries up to known were
// by its time. It refuses if later ones have writes that may be well before the time too, as when no agent watched.
func cutAt(at time.Time, g backup.Segment, contents backup.Contents, known backup.Mark) (backup.Mark, error) {
	for _, mark := range contents.Marks {
		if mark.Index <= known.Index {
			continue
		} else if !mark.At.After(at) {
			known = mark
			continue
		}
		since := slices.MaxFunc([]time.Time{known.At, mark.Since}, time.Time.Compare)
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

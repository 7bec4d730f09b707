package intake

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// MostLead is how far a log may run ahead of its archive. A cloud disk takes that in a tenth of a second.
	MostLead = 12 << 20
	// A write under SmallWrite is never held. Such writes can't fill a log quickly, and their callers are not the bulk writers.
	SmallWrite = 4 << 10
	// LeadPatience is how long after the archive's last step a write may be held. So a store that is slow or away holds up nobody for long.
	LeadPatience = 500 * time.Millisecond
	// mostMarks bounds the memory for a log that nobody archives.
	mostMarks = 1024
)

// A Lead keeps a bulk writer's log close to its archive, since a recovery's new mirrors must take all that lies between them
// before the cluster is writable. Its zero value has heard of no archive, and holds nothing.
type Lead struct {
	// saved counts the log's bytes, and archived those that the archive is known to have. marks are the places between.
	saved, archived int64
	marks           []leadMark
	// passed is the size of the writes that have been let through, and are not saved yet.
	passed int64
	// extra is what the log has gained beyond MostLead while nothing was held. The writer pays it back bit by bit.
	extra int64
	// heldUntil is when patience with the archive ends.
	heldUntil time.Duration
}

type leadMark struct {
	index fleet.Index
	bytes int64
}

// Saved counts some of the log.
func (l *Lead) Saved(bytes int64) { l.saved, l.passed = l.saved+bytes, max(l.passed-bytes, 0) }

// Mark says which entry the log has come to. The archive's progress counts only from mark to mark.
func (l *Lead) Mark(index fleet.Index) {
	l.marks = append(l.marks[max(len(l.marks)+1-mostMarks, 0):], leadMark{index, l.saved})
}

// Archived is told how far the archive reaches.
func (l *Lead) Archived(through fleet.Index, now time.Duration) {
	reached := slices.IndexFunc(l.marks, func(m leadMark) bool { return m.index > through })
	if reached < 0 {
		reached = len(l.marks)
	}
	if reached == 0 {
		return
	}
	// While the archive catches up after a lapse, the writer gets half of its pace.
	gained := l.marks[reached-1].bytes - l.archived
	l.extra = max(min(l.extra, l.saved-l.archived-MostLead)-gained/2, 0)
	l.archived, l.marks, l.heldUntil = l.archived+gained, l.marks[reached:], now+LeadPatience
	l.passed = 0 // or a write that was lost on its way would count for good
}

// Excuse lets writes pass until the archive's next step.
func (l *Lead) Excuse() { l.heldUntil = 0 }

// Pass returns zero if a write may enter the log now. Otherwise it should ask again at the archive's next step, or after that time.
func (l *Lead) Pass(bytes int64, now time.Duration) (wait time.Duration) {
	over := l.saved + l.passed - l.archived - MostLead - l.extra
	if over >= 0 && now < l.heldUntil {
		return l.heldUntil - now
	}
	l.passed += bytes
	if now >= l.heldUntil {
		l.extra = max(l.extra, l.saved+l.passed-l.archived-MostLead)
	}
	return 0
}

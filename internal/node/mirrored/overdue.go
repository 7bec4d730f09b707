package mirrored

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
)

// waits times the saves, on the volume and on the mirrors, against those of late. The set's lock guards it.
type waits struct {
	disk, keepers detect.Habit
	// saving is when the volume's part of the save in flight began, if there is one, and bytes is the size of that.
	saving time.Time
	bytes  int64
	// timer runs while a mirror that binds lacks a save.
	timer *time.Timer
}

// Saving returns how long the volume has been at its save, or zero, and how long that may take before it is overdue.
func (s *Set) Saving() (lasted, patience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.waits.saving.IsZero() {
		return 0, s.waits.disk.ForSave(0, now)
	}
	return now.Sub(s.waits.saving), s.waits.disk.ForSave(s.waits.bytes, now)
}

// DiskHabit has the volume's recent saves.
func (s *Set) DiskHabit() detect.Habit {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waits.disk
}

func (w *waits) endSave() {
	now := time.Now()
	w.disk, w.saving = w.disk.With(now.Sub(w.saving), now), time.Time{}
}

// endWait comes before a link's answer is noted, or the link is released.
func (s *Set) endWait(l *link) {
	if now := time.Now(); s.holdsUp(l) {
		s.waits.keepers = s.waits.keepers.With(now.Sub(l.since), now)
	}
	l.overdue, l.lastChance = false, false
}

// holdsUp reports whether saves wait for a mirror that has been aligned. The others have a longer grace from the operator.
func (s *Set) holdsUp(l *link) bool { return l.binds && l.synced > 0 && l.synced < s.count }

// timeMirrors has checkMirrors called while any of them holds the member up.
func (s *Set) timeMirrors() {
	switch waiting := slices.ContainsFunc(s.links, s.holdsUp); {
	case s.waits.timer == nil && waiting:
		s.waits.timer = time.AfterFunc(untilLastChance, s.checkMirrors)
	case waiting:
		s.waits.timer.Reset(s.untilCheck(time.Now()))
	case s.waits.timer != nil:
		s.waits.timer.Stop()
	}
}

// The end of a mirror's time is its last chance. That has a timer of its own, so that a member which was itself paused
// reads the answer first.
const lastChanceFor, untilLastChance = 2 * detect.StopwatchEvery, detect.SaveWait - lastChanceFor

func (s *Set) untilCheck(now time.Time) time.Duration {
	soonest := detect.Timeout
	for _, l := range s.links {
		if s.holdsUp(l) && !l.overdue {
			soonest = min(soonest, max(untilLastChance-now.Sub(l.since), lastChanceFor))
		}
	}
	return soonest
}

// checkMirrors marks the mirrors that are overdue. If the member's own disk is slow too, the load is more likely the cause, and
// another keeper would do no better.
func (s *Set) checkMirrors() {
	s.mu.Lock()
	now, news := time.Now(), false
	ownIsSlow := !s.waits.saving.IsZero() && now.Sub(s.waits.saving) >= detect.Unusual
	for _, l := range s.links {
		patience := max(s.waits.keepers.ForSave(s.onItsWay(l), now), s.waits.disk.ForSave(0, now))
		if !s.holdsUp(l) || l.overdue || ownIsSlow || now.Sub(l.since) < patience-lastChanceFor {
			continue
		}
		l.overdue, l.lastChance, news = l.lastChance, true, news || l.lastChance
	}
	s.timeMirrors()
	s.mu.Unlock()
	if news {
		s.config.Changed()
	}
}

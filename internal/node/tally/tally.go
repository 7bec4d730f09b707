// Package tally counts a member's work as it is done. It has no goroutine and no timer, so it costs an idle member nothing.
package tally

import (
	"sync"
	"time"

	"requorum/internal/core/activity"
)

// Counter is one process's tally. The zero value has counted nothing.
type Counter struct {
	mu    sync.Mutex
	began int64
	tally activity.Tally
	// changes counts the additions, so that a reader can tell whether there is news.
	changes uint64
	// last is the save before this one.
	last Save
}

// Call is one that has ended.
type Call struct {
	Writes, Failed bool
	// Took includes Queued. It is zero for a call that is not timed.
	Took, Queued time.Duration
}

// AddCall counts one.
func (c *Counter) AddCall(call Call) {
	t := c.lock()
	defer c.mu.Unlock()
	switch {
	case call.Failed:
		t.Failed++
	case call.Writes:
		t.Writes++
	default:
		t.Reads++
	}
	switch {
	case call.Took == 0:
	case call.Writes:
		t.WriteTimes.Add(call.Took)
		t.Queued += call.Queued
	default:
		t.ReadTimes.Add(call.Took)
	}
}

// Save is one to a member's log. It was on the volume at Synced, and had waited for the mirrors too at Ended.
type Save struct {
	Entries              int
	Leads                bool
	Began, Synced, Ended time.Time
}

// AddSave counts one. If it followed the last at once, its entries arrived during that, and on average waited for half of it.
func (c *Counter) AddSave(s Save) {
	if s.Entries == 0 {
		return
	}
	t := c.lock()
	defer c.mu.Unlock()
	disk, mirror := s.Synced.Sub(s.Began), s.Ended.Sub(s.Synced)
	if last := c.last; last.Entries > 0 && s.Began.Sub(last.Ended) < last.Ended.Sub(last.Began)/10 {
		disk, mirror = disk+last.Synced.Sub(last.Began)/2, mirror+last.Ended.Sub(last.Synced)/2
	}
	c.last = s
	add := func(to *activity.Saves) {
		to.Entries += int64(s.Entries)
		to.Disk += disk * time.Duration(s.Entries)
		to.Mirror += mirror * time.Duration(s.Entries)
	}
	if add(&t.Saved); s.Leads {
		add(&t.Led)
	}
}

// AddMirrored counts a save that a mirror has answered.
func (c *Counter) AddMirrored(took time.Duration) {
	t := c.lock()
	defer c.mu.Unlock()
	t.MirrorTimes.Add(took)
}

func (c *Counter) lock() *activity.Tally {
	c.mu.Lock()
	if c.changes++; c.began == 0 {
		c.began = time.Now().UnixNano()
	}
	return &c.tally
}

// ReadAfter returns the tally, or nil if it is as it was when an earlier call returned seen. The reading names no cluster.
func (c *Counter) ReadAfter(seen uint64) (*activity.Reading, uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.changes == seen {
		return nil, seen
	}
	return &activity.Reading{Run: activity.Run{Began: c.began}, Tally: c.tally}, c.changes
}

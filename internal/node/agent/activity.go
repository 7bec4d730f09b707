package agent

import (
	"context"
	"maps"
	"os"
	"sync"
	"time"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// keepEnded is how long the last reading of a run that has ended waits for the operators, which may be down.
const keepEnded = 30 * time.Minute

// activities has what the members last said of their work, and what the agent has stored and fetched for them.
type activities struct {
	mu      sync.Mutex
	members map[*process]*memberActivity
	uploads map[fleet.ClusterUID]*uploaded
	fetches map[fleet.VolumeID]*fetch
}

type memberActivity struct {
	reading *activity.Reading
	copy    *activity.Copy
	pace    activity.Pace
	// heard is when it last had news.
	heard time.Time
	// ended is when the process was found to have ended.
	ended time.Time
}

type uploaded struct {
	activity.Reading
	last time.Time
}

// fetch is a snapshot on its way from the backup store to a file.
type fetch struct {
	path  string
	total int64
	pace  activity.Pace
}

// hear takes a line of a member's stream.
func (as *activities) hear(p *process, line api.Followed) {
	as.mu.Lock()
	defer as.mu.Unlock()
	m, id := as.members[p], p.Identity()
	if m == nil && line.Reading == nil && line.Copy == nil {
		return
	} else if m == nil {
		as.forget(time.Now())
		m = new(memberActivity)
		setIn(&as.members, p, m)
	}
	if line.Reading != nil {
		m.reading = line.Reading
		m.reading.UID, m.reading.Cluster = id.UID, id.Volume.Cluster()
	}
	if m.copy, m.heard = line.Copy, time.Now(); m.copy == nil {
		m.pace = activity.Pace{}
	} else {
		m.copy.Volume, m.copy.Rate = id.Volume, m.pace.See(m.copy.Bytes, m.heard)
	}
}

func setIn[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// stored counts an object that the backup store has taken.
func (as *activities) stored(key string, bytes int64) {
	c, isOfOne := backup.ClusterOf(key)
	if !isOfOne || c.UID == backup.Imported {
		return
	}
	as.mu.Lock()
	defer as.mu.Unlock()
	u, now := as.uploads[c.UID], time.Now()
	if u == nil {
		as.forget(now)
		u = &uploaded{Reading: activity.Reading{Run: activity.Run{UID: c.UID, Began: now.UnixNano()}, Cluster: c.Name}}
		setIn(&as.uploads, c.UID, u)
	}
	u.BackupBytes, u.last = u.BackupBytes+bytes, now
}

// fetching shows a download as a copy, until ended is called.
func (as *activities) fetching(v fleet.VolumeID, path string, total int64) (ended func()) {
	f := &fetch{path: path, total: total}
	f.pace.See(0, time.Now())
	as.mu.Lock()
	defer as.mu.Unlock()
	setIn(&as.fetches, v, f)
	return func() {
		as.mu.Lock()
		defer as.mu.Unlock()
		delete(as.fetches, v)
	}
}

// forget drops the runs that ended long ago. It needs mu.
func (as *activities) forget(now time.Time) {
	maps.DeleteFunc(as.uploads, func(_ fleet.ClusterUID, u *uploaded) bool { return now.Sub(u.last) > keepEnded })
	maps.DeleteFunc(as.members, func(p *process, m *memberActivity) bool {
		select {
		case <-p.ended:
			if m.copy = nil; m.ended.IsZero() {
				m.ended = now
			}
			return now.Sub(m.ended) > keepEnded
		default:
			return false
		}
	})
}

func (as *activities) read(withReadings bool) (all api.Activity, fetches map[fleet.VolumeID]*fetch) {
	as.mu.Lock()
	defer as.mu.Unlock()
	now := time.Now()
	as.forget(now)
	for _, m := range as.members {
		if m.copy != nil {
			if now.Sub(m.heard) > silentAfter {
				m.copy.Rate = 0
			}
			all.Copies = append(all.Copies, *m.copy)
		}
		if m.reading != nil && withReadings {
			all.Readings = append(all.Readings, *m.reading)
		}
	}
	for _, u := range as.uploads {
		if withReadings {
			all.Readings = append(all.Readings, u.Reading)
		}
	}
	return all, maps.Clone(as.fetches)
}

// progress asks the file how far a download has come.
func (as *activities) progress(v fleet.VolumeID, f *fetch) activity.Copy {
	c := activity.Copy{Volume: v, Total: f.total}
	if file, err := os.Stat(f.path); err == nil {
		c.Bytes = min(file.Size(), f.total)
	}
	as.mu.Lock()
	defer as.mu.Unlock()
	c.Rate = f.pace.See(c.Bytes, time.Now())
	return c
}

func (a *agent) tellActivity(_ context.Context, req api.ActivityRequest) (api.Activity, error) {
	all, fetches := a.activities.read(!req.OnlyCopies)
	for v, f := range fetches {
		all.Copies = append(all.Copies, a.activities.progress(v, f))
	}
	return all, nil
}

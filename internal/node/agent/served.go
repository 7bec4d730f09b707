package agent

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// servedFile tells the next agent when each volume's member last served, so that a power cut has a beginning.
// It only dates outages for people, so it is never synced, and one that can't be read says nothing.
type servedFile struct {
	path string
	// written has zero for a member that still served at the file's time of modification.
	written map[fleet.VolumeID]api.Stamp
}

func servedIn(dir string) *servedFile { return &servedFile{path: filepath.Join(dir, "served.json")} }

// save writes only if a member has begun or ceased to serve.
func (f *servedFile) save(last map[fleet.VolumeID]time.Time, now time.Time) error {
	stamps := make(map[fleet.VolumeID]api.Stamp, len(last))
	for id, at := range last {
		if now.Sub(at) < leastBreak {
			stamps[id] = 0
		} else if !at.IsZero() {
			stamps[id] = api.StampOf(at)
		}
	}
	if !maps.Equal(stamps, f.written) || f.written == nil {
		f.written = nil
		text, _ := json.Marshal(stamps) // strings and numbers can't fail
		if err := os.WriteFile(f.path, text, 0o600); err != nil {
			return err
		}
		f.written = stamps
	}
	return os.Chtimes(f.path, now, now)
}

func (f *servedFile) load() map[fleet.VolumeID]time.Time {
	var stamps map[fleet.VolumeID]api.Stamp
	info, err := os.Stat(f.path)
	text, _ := os.ReadFile(f.path) // no text is no JSON
	if err != nil || json.Unmarshal(text, &stamps) != nil {
		return nil
	}
	last := map[fleet.VolumeID]time.Time{}
	for id, stamp := range stamps {
		if last[id] = stamp.Time(); stamp == 0 {
			last[id] = info.ModTime()
		}
	}
	return last
}

// recallService comes after the running members are adopted.
func (a *agent) recallService() {
	last := a.served.load()
	a.locked(func() {
		for id, s := range a.slots {
			s.service.recall(last[id])
		}
	})
}

func (a *agent) saveService() {
	last := map[fleet.VolumeID]time.Time{}
	a.locked(func() {
		for id, s := range a.slots {
			last[id] = s.service.last
		}
	})
	_ = a.served.save(last, time.Now()) // the agent's other files report a bad disk
}

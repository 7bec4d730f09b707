package agent

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// copyPatience is how long a generation's first lease waits for the volume to note that it opened. A
// disk that is full or hangs must not keep the machine's other members from their leases.
const copyPatience = time.Second

// copyNote is what the agent remembers of the copy of the record on a volume.
type copyNote struct {
	file    fs.FileInfo
	uid     fleet.ClusterUID
	version int64
	opened  fleet.Generation
}

// of returns the note if it is of that cluster, and otherwise that of a volume with no copy.
func (n copyNote) of(uid fleet.ClusterUID) copyNote {
	if n.uid != uid {
		return copyNote{}
	}
	return n
}

// noteCopy reads a volume's copy, unless it is the file that was last read.
func noteCopy(dir string, last copyNote) copyNote {
	file, err := os.Stat(volume.RecordCopyPath(dir))
	if err != nil {
		return copyNote{}
	} else if os.SameFile(file, last.file) && file.ModTime().Equal(last.file.ModTime()) {
		return last
	}
	c, _ := volume.ReadRecordCopy(dir) // one that can't be read is written again
	if c == nil {
		return copyNote{}
	}
	return copyNote{file, c.Record.UID, c.Version, c.Record.Opened}
}

// copyVersions tells the operator which copies the members' volumes have.
func (a *agent) copyVersions(members []fleet.Identity) map[fleet.VolumeID]int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	versions := make(map[fleet.VolumeID]int64, len(members))
	for _, id := range members {
		if s := a.slots[id.Volume]; s != nil {
			versions[id.Volume] = s.view.copy.of(id.UID).version
		}
	}
	return versions
}

// keepCopies writes a grant's copies to their volumes. It waits for those that say for the first time
// that a generation has opened, so that no gate opens on a volume that does not show it.
func (a *agent) keepCopies(grant api.LeaseGrant) {
	var first []context.Context
	a.locked(func() {
		for _, id := range grant.Covers {
			s := a.slots[id.Volume]
			c, sent := grant.Copies[id.Volume]
			if !sent || s == nil || s.watch == nil || s.watch.Identity != id || c.Version <= s.view.copy.of(id.UID).version {
				continue
			}
			if s.copying == nil {
				s.copying = a.writeCopy(s, c)
			}
			if c.Record.Opened > s.view.copy.of(id.UID).opened {
				first = append(first, s.copying)
			}
		}
	})
	for _, written := range first {
		<-written.Done()
	}
}

// writeCopy returns a context that ends with the write, or after copyPatience.
func (a *agent) writeCopy(s *slot, c fleet.RecordCopy) context.Context {
	written, done := context.WithTimeout(a.life, copyPatience)
	go func() {
		defer done()
		if err := volume.WriteRecordCopy(s.dir, c); err != nil {
			slog.Warn("can't keep a copy of the cluster's record", "volume", s.id, "err", err)
		}
		a.glance(s)
		a.locked(func() { s.copying = nil })
	}()
	return written
}

func (a *agent) readRecordCopy(ctx context.Context, id fleet.VolumeID) (*fleet.RecordCopy, error) {
	s, release, err := a.use(id)
	if err != nil {
		return nil, err
	}
	defer release()
	return inTurn(ctx, a, s, true, func() (*fleet.RecordCopy, error) { return volume.ReadRecordCopy(s.dir) })
}

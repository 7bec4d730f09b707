package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
)

const (
	// A database beyond maxBriefScrub is read in the background, since its member's start would otherwise have to wait for that.
	maxBriefScrub = 64 << 20
	// That is waited for as long as it would take at slowestScrub bytes a second, and scrubGrace more, since its disk may hang.
	slowestScrub, scrubGrace = 5 << 20, time.Minute
)

// scrubbed is the result of reading all of a database, and the file as it was then.
type scrubbed struct {
	file   fs.FileInfo
	damage *fleet.Refusal
	// altered is set if the damage is only in what some rows say.
	altered bool
}

func (s scrubbed) describes(file fs.FileInfo) bool {
	return s.file != nil && os.SameFile(s.file, file) && s.file.ModTime().Equal(file.ModTime())
}

// gaveUp reports whether a member ended itself, as etcd does on a bad page, and was not killed.
func gaveUp(exit error) bool {
	status, ok := errors.AsType[*exec.ExitError](exit)
	return ok && status.Exited()
}

// doubt has the next read of the volume cover its whole database.
func (a *agent) doubt(s *slot) { a.locked(func() { s.doubted = true }) }

// longScrub is the last reading of a large database. It does not hold the volume's turn, so a recovery
// that becomes possible meanwhile does not wait for it.
type longScrub struct {
	file fs.FileInfo
	// due is when it is given up on, and zero once it has ended.
	due time.Time
	// cancel is set with file.
	cancel context.CancelFunc
}

// dropLongScrub ends the reading, since the volume's member is about to start. After a power cut, the clusters on the machines that return first
// are blocked until the others do. Their starts must not then share the disk with a reading that was meant for an override.
func (a *agent) dropLongScrub(s *slot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !s.longScrub.due.IsZero() {
		s.longScrub.cancel()
	}
}

func (l longScrub) awaited() bool { return time.Now().Before(l.due) }

// scrubFirst has the next read of the volume answer for its whole database, and reports whether that has
// yet to be read. One that may be in use is read only once, since it may never stand still.
func (a *agent) scrubFirst(s *slot, stopped bool) (pending bool) {
	dataDir := volume.DataDir(s.dir)
	file, err := os.Stat(etcddir.DatabasePath(dataDir))
	if err != nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	last := s.longScrub
	switch same := last.file != nil && os.SameFile(last.file, file); {
	case file.Size() <= maxBriefScrub || s.doubted:
		s.doubted = true
		return false
	case !last.due.IsZero():
		return last.awaited()
	case same && (last.file.ModTime().Equal(file.ModTime()) || !stopped && s.running()):
		return false
	}
	s.users++
	ctx, cancel := context.WithCancel(a.life)
	s.longScrub = longScrub{file, time.Now().Add(scrubGrace + time.Duration(file.Size()/slowestScrub)*time.Second), cancel}
	go func() {
		defer cancel()
		addCores(1)
		defer addCores(-1)
		found := scrubFile(ctx, dataDir, file)
		now, err := os.Stat(etcddir.DatabasePath(dataDir))
		a.locked(func() {
			if err == nil && found.describes(now) && found.damage != nil { // one that changed meanwhile only seems damaged
				s.doubted, s.scrubbed = true, found
			}
			s.users, s.longScrub.due = s.users-1, time.Time{}
			if ctx.Err() != nil {
				s.longScrub.file = nil // it has yet to be read
			}
		})
	}()
	return true
}

// scrubFile describes no file if it could not finish, which takes nothing from what an ordinary read found.
func scrubFile(ctx context.Context, dataDir string, file fs.FileInfo) scrubbed {
	damage := finding(sums.ScrubUntil(ctx, etcddir.DatabasePath(dataDir)))
	if damage != nil && damage.Reason != fleet.Damaged {
		return scrubbed{}
	}
	return scrubbed{file: file, damage: damage, altered: damage != nil && sums.CanResum(etcddir.DatabasePath(dataDir))}
}

// scrub returns the damage in a doubted database. A recovery can't afford to read it all, so damage
// first shows when a member gives up; without this, the freshest volume would be the source again and again.
func (a *agent) scrub(s *slot) scrubbed {
	var doubted bool
	var last scrubbed
	accused := volume.Doubted(s.dir)
	a.locked(func() { doubted, last = s.doubted, s.scrubbed })
	if !doubted && !accused {
		return scrubbed{}
	}
	dataDir := volume.DataDir(s.dir)
	file, err := os.Stat(etcddir.DatabasePath(dataDir))
	if err != nil {
		return scrubbed{damage: unchecked(err)}
	}
	if !last.describes(file) || accused && last.damage == nil { // rot does not change a file's time
		last = scrubFile(a.life, dataDir, file)
		if last.file == nil {
			return last
		}
	}
	if accused && last.damage == nil {
		volume.ClearDoubt(s.dir) // the fault was in memory, or has passed
	}
	a.locked(func() { s.doubted, s.scrubbed = last.damage != nil, last })
	return last
}

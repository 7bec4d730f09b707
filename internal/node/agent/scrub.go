package agent

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
)

// maxRoutineScrub is the largest database that is read in full with no failure to explain. A larger
// one might take longer than a witness is waited for.
const maxRoutineScrub = 1 << 30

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

// scrub returns the damage in a doubted database. A recovery can't afford to read it all, so damage
// first shows when a member gives up; without this, the freshest volume would be the source again and again.
func (a *agent) scrub(s *slot) scrubbed {
	var doubted bool
	var last scrubbed
	accused := volume.Doubted(s.dir)
	if a.locked(func() { doubted, last = s.doubted, s.scrubbed }); !doubted && !accused {
		return scrubbed{}
	}
	dataDir := volume.DataDir(s.dir)
	file, err := os.Stat(etcddir.DatabasePath(dataDir))
	if err != nil {
		return scrubbed{damage: unchecked(err)}
	}
	if !last.describes(file) || accused && last.damage == nil { // rot does not change a file's time
		last = scrubbed{file: file, damage: finding(etcddir.Scrub(dataDir))}
		if last.damage != nil && last.damage.Reason != fleet.Damaged {
			return scrubbed{} // it could not be finished, which takes nothing from what the ordinary read found
		}
		last.altered = last.damage != nil && sums.CanResum(etcddir.DatabasePath(dataDir))
	}
	if accused && last.damage == nil {
		volume.ClearDoubt(s.dir) // the fault was in memory, or has passed
	}
	a.locked(func() { s.doubted, s.scrubbed = last.damage != nil, last })
	return last
}

package agent

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"

	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/volume"
)

// maxRoutineScrub is the largest database that is read in full with no failure to explain. A larger
// one might take longer than a witness is waited for.
const maxRoutineScrub = 1 << 30

// scrubbed is the result of reading all of a database, and the file as it was then.
type scrubbed struct {
	file   fs.FileInfo
	damage *fleet.Refusal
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

// scrub returns the damage in a doubted database. A recovery can't afford to read it all, so a bad
// page first shows as a crash; without this, the freshest volume would be the source again and again.
func (a *agent) scrub(s *slot) *fleet.Refusal {
	var doubted bool
	var last scrubbed
	if a.locked(func() { doubted, last = s.doubted, s.scrubbed }); !doubted {
		return nil
	}
	dataDir := volume.DataDir(s.dir)
	file, err := os.Stat(etcddir.DatabasePath(dataDir))
	if err != nil {
		return unchecked(err)
	}
	if !last.describes(file) {
		last = scrubbed{file, finding(etcddir.Scrub(dataDir))}
		if last.damage != nil && last.damage.Reason != fleet.Damaged {
			return nil // it could not be finished, which takes nothing from what the ordinary read found
		}
	}
	a.locked(func() { s.doubted, s.scrubbed = last.damage != nil, last })
	return last.damage
}

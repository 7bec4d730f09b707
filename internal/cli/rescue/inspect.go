// Package rescue recovers stopped etcd data directories that belong to no fleet, with the same
// evidence rules and rewrite as the operator.
package rescue

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

// maxDirs is far more than one cluster has members. All are read at once.
const maxDirs = 64

// Input names the directories of one cluster.
type Input struct {
	Dirs []string
	// WALDirs maps one of Dirs to what its member's --wal-dir named.
	WALDirs map[string]string
}

// finding is what was read at one path.
type finding struct {
	path  string
	place etcddir.Place
	// info is nil if the path leads to no place, or to one that an earlier path does.
	info fs.FileInfo
	// Copy is never nil. It may have a Disk along with a problem, for the usable part of damaged data.
	*etcddir.Copy
	problem *fleet.Refusal
	inUse   bool
	// forgot is set if the member has lost what it once held, and accused if etcd found its data wrong.
	forgot, accused bool
}

// Inspect says whether the directories prove a lossless recovery. It changes no byte.
func Inspect(in Input) (Report, error) {
	e, err := gather(in, false)
	if err != nil {
		return Report{}, err
	}
	defer e.Release()
	return e.Report, nil
}

// Evidence is a set of directories that no etcd can start on until Release.
type Evidence struct {
	Report
	findings []*finding
	// source has the log that a rescue would build on, and material is that log on a sound
	// database. Both are nil if nothing is left.
	source   *finding
	material *etcddir.Copy
	// highest is the highest revision that any directory of the cluster shows.
	highest fleet.Revision
	// members are those that the source knows of.
	members fleet.Membership
	// successor is what Hold was given.
	successor Successor
	// sealed are the places that Seal sealed.
	sealed []etcddir.Place
}

// Release lets other processes use the directories again.
func (e *Evidence) Release() {
	for _, f := range e.findings {
		f.Close()
	}
}

func gather(in Input, exclusive bool) (*Evidence, error) {
	e := &Evidence{}
	if err := e.findAll(in); err != nil {
		return nil, err
	}
	var readers sync.WaitGroup
	for _, f := range e.findings {
		if f.problem == nil {
			readers.Go(func() { f.read(exclusive) })
		}
	}
	readers.Wait()
	e.judge()
	if err := e.checkSource(); err != nil {
		e.Release()
		return nil, err
	}
	return e, nil
}

func (e *Evidence) findAll(in Input) error {
	if len(in.Dirs) == 0 || len(in.Dirs) > maxDirs {
		return fleet.Refuse(fleet.Invalid, "give 1 to %d data directories of one cluster, not %d", maxDirs, len(in.Dirs))
	}
	for _, dir := range slices.Sorted(maps.Keys(in.WALDirs)) {
		if !slices.Contains(in.Dirs, dir) {
			return fleet.Refuse(fleet.Invalid, "--wal-dir is given for %s, which is not one of the directories", dir)
		}
	}
	for _, path := range in.Dirs {
		f := e.find(path, in.WALDirs[path])
		e.findings = append(e.findings, f)
		if f.is(fleet.Invalid) {
			return f.problem
		}
	}
	if !slices.ContainsFunc(e.findings, func(f *finding) bool { return f.info != nil }) {
		return fleet.Refuse(fleet.NotFound, "%s: %s", in.Dirs[0], e.findings[0].problem.Detail)
	}
	return nil
}

func (e *Evidence) find(path, wal string) *finding {
	f := &finding{path: path, Copy: &etcddir.Copy{}}
	place, err := etcddir.Find(path, wal)
	if err == nil {
		f.info, err = os.Stat(place.Root())
	}
	f.place, f.problem = place, asProblem(err)
	if err != nil {
		return f
	}
	if i := slices.IndexFunc(e.findings, func(other *finding) bool { return os.SameFile(f.info, other.info) }); i >= 0 {
		f.info, f.problem = nil, fleet.Refuse(fleet.Duplicate, "it is the same directory as %s", e.findings[i].path)
	}
	return f
}

func (f *finding) read(exclusive bool) {
	var err error
	f.Copy, err = f.place.Open(exclusive)
	switch f.problem = asProblem(err); {
	case f.is(fleet.Busy):
		f.inUse, f.problem = true, fleet.Refuse(fleet.Unsealed, "it is in use by a running process")
	case f.NoLog:
		f.problem = fleet.Refuse(fleet.Damaged, "the log is missing. If the member ran with --wal-dir, name that too: --wal-dir DIR=WAL")
	case f.place.OnlyLog() && f.is(fleet.Damaged):
		f.problem = fleet.Refuse(fleet.Damaged, "it is only a log. If its data directory is left, give that, with --wal-dir DIR=WAL")
	}
}

func asProblem(err error) *fleet.Refusal {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok || err == nil {
		return refusal
	}
	return fleet.Refuse(fleet.Unchecked, "%v", err)
}

func (f *finding) is(reason fleet.Reason) bool { return f.problem != nil && f.problem.Reason == reason }

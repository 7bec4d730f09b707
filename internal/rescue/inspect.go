// Package rescue recovers stopped etcd data directories that belong to no fleet, with the same
// evidence rules and rewrite as the operator.
package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"requorum/internal/etcddir"
	"requorum/internal/fleet"
)

const (
	// maxDirs is far more than one cluster has members. All are read at once.
	maxDirs = 64
	// comparedEntries is how many of their newest common entries two logs must agree on.
	comparedEntries = 64
)

// finding is what was read at one path.
type finding struct {
	path string
	// info is nil if the path is not a directory.
	info fs.FileInfo
	// disk may be set along with a problem, for the usable part of damaged data.
	disk    *fleet.Disk
	cluster fleet.EtcdClusterID
	problem *fleet.Refusal
	inUse   bool
	unlock  func()
}

// Inspect says whether the directories prove a lossless recovery. It changes no byte.
func Inspect(paths []string) (Report, error) {
	e, err := gather(paths, etcddir.LockToRead)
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
	// source is what a rescue would build on. It is nil if nothing is left.
	source *finding
	// highest is the highest revision that any directory of the cluster shows.
	highest fleet.Revision
	// sealed are the directories that Seal sealed.
	sealed []string
}

// Release lets other processes use the directories again.
func (e *Evidence) Release() {
	for _, f := range e.findings {
		if f.unlock != nil {
			f.unlock()
		}
	}
}

type locker func(dataDir string) (unlock func(), err error)

func gather(paths []string, lock locker) (*Evidence, error) {
	if len(paths) == 0 || len(paths) > maxDirs {
		return nil, fleet.Refuse(fleet.Invalid, "give 1 to %d data directories of one cluster, not %d", maxDirs, len(paths))
	}
	e := &Evidence{}
	var readers sync.WaitGroup
	for _, path := range paths {
		f := e.find(path)
		if e.findings = append(e.findings, f); f.problem == nil {
			readers.Go(func() { f.read(lock) })
		}
	}
	readers.Wait()
	if !slices.ContainsFunc(e.findings, func(f *finding) bool { return f.info != nil }) {
		return nil, fleet.Refuse(fleet.NotFound, "%s: %s", paths[0], e.findings[0].problem.Detail)
	}
	e.judge()
	if err := e.checkSource(); err != nil {
		e.Release()
		return nil, err
	}
	return e, nil
}

func (e *Evidence) find(path string) *finding {
	f := &finding{path: path}
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		f.problem = fleet.Refuse(fleet.Empty, "there is no such directory")
	case err != nil:
		f.problem = fleet.Refuse(fleet.Unchecked, "%v", err)
	case !info.IsDir():
		f.problem = fleet.Refuse(fleet.Empty, "it is a file, not a data directory")
	default:
		f.info = info
		if i := slices.IndexFunc(e.findings, func(other *finding) bool { return os.SameFile(info, other.info) }); i >= 0 {
			f.info, f.problem = nil, fleet.Refuse(fleet.Duplicate, "it is the same directory as %s", e.findings[i].path)
		}
	}
	return f
}

func (f *finding) read(lock locker) {
	var locking, reading error
	f.unlock, locking = lock(f.path)
	f.disk, reading = etcddir.Read(f.path)
	if owner, err := etcddir.Owner(f.path); err == nil {
		f.cluster = owner.Cluster
	}
	err := cmp.Or(locking, reading)
	switch refusal, _ := errors.AsType[*fleet.Refusal](err); {
	case err == nil:
	case refusal == nil:
		f.problem = fleet.Refuse(fleet.Unchecked, "%v", err)
	case refusal.Reason == fleet.Busy:
		f.inUse, f.problem = true, fleet.Refuse(fleet.Unsealed, "it is in use by a running process")
	case refusal.Reason == fleet.Empty && filepath.Base(f.path) == "member":
		f.problem = fleet.Refuse(fleet.Empty, "give the data directory, which is the one above it")
	default:
		f.problem = refusal
	}
}

// checkSource looks for what positions can't show. With no generations, stock etcd can run two
// histories under one cluster ID: after --force-new-cluster, or when wiped members start again.
func (e *Evidence) checkSource() error {
	if e.source == nil {
		return nil
	}
	for _, f := range e.findings {
		if f == e.source || !e.ours(f) || f.disk == nil {
			continue
		}
		if same, err := agree(e.source, f); err != nil {
			return err
		} else if !same {
			// Which of them matters is for a person to say, by leaving the other out.
			e.Verdict, e.Why = Blocked, fmt.Sprintf("%s and %s hold different histories under one cluster ID, so give only the directories of one", e.source.path, f.path)
			e.source, e.Source, e.GuaranteedIndex, e.GuaranteedRevision = nil, "", 0, 0
			return nil
		}
	}
	v2, err := etcddir.UsesV2(e.source.path, e.source.disk.Log)
	if v2 {
		e.Verdict, e.Why = Blocked, "the cluster has keys in etcd's v2 store, and a rescue keeps only v3 keys"
	}
	return err
}

// agree reports whether two directories can be copies of one history.
func agree(source, other *finding) (bool, error) {
	a, b := source.disk.Log, other.disk.Log
	if commit := other.disk.Commit; commit.Index <= a.Last.Index && !a.Holds(commit) {
		// A source that only an accepted loss can use may end in a tail that was overwritten elsewhere.
		return commit.Index > source.disk.Commit.Index && commit.Term > a.Last.Term, nil
	}
	base, through := max(a.Base.Index, b.Base.Index), min(a.Last.Index, b.Last.Index)
	for ; through > base; through-- {
		if at, _ := b.At(through); a.Holds(at) {
			break
		}
	}
	if through <= base {
		return true, nil
	}
	above := through - min(through-base, comparedEntries)
	x, err := etcddir.Checksum(source.path, a, above, through)
	if err != nil {
		return false, err
	}
	y, err := etcddir.Checksum(other.path, b, above, through)
	return x == y, err
}

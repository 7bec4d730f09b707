package etcddir

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// A search below a path goes this deep, and through this many directories.
const maxSearchDepth, maxSearchDirs = 4, 4096

// Place is where a member of stock etcd keeps its files. Every path is absolute.
type Place struct {
	// Dir is the data directory. It is empty for a copy of only the member directory, or of only the log.
	Dir string
	// member is set for a copy of only the member directory.
	member walfile.Dir
	// WAL is the log's directory, if that is kept apart.
	WAL string
}

// Find returns the place that a person means by a path: the data directory itself, a part of it, or
// a directory that has just one below it. wal is what the member's --wal-dir named, if anything.
// It refuses with Empty if there is no such place, and with Invalid if there are several.
func Find(path, wal string) (p Place, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return p, err
	}
	if p, err = find(path); err != nil || wal == "" {
		return p, err
	}
	if !hasSegments(wal) && !IsEmpty(wal) {
		return p, fleet.Refuse(fleet.Invalid, "%s is not a directory of .wal files", wal)
	}
	p.WAL, err = filepath.Abs(wal)
	return p, err
}

func find(path string) (Place, error) {
	if hasMember(path) {
		return Place{Dir: path}, nil
	}
	info, err := os.Stat(path)
	// A seal hides what is under member, and a command that was killed is run again as it was typed.
	if p, ok := around(path); ok && (err == nil || walfile.IsSealed(p.Dir)) {
		return p, nil
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR):
		return Place{}, fleet.Refuse(fleet.Empty, "there is no such directory")
	case err != nil:
		return Place{}, err
	case !info.IsDir():
		return Place{}, fleet.Refuse(fleet.Empty, "it is a file, not a data directory. A snapshot is for import, or etcdutl snapshot restore")
	case hasSegments(path):
		return Place{WAL: path}, nil
	case IsEmpty(path):
		return Place{Dir: path}, nil
	}
	switch found, err := below(path); {
	case err != nil:
		return Place{}, err
	case len(found) == 1:
		return Place{Dir: found[0]}, nil
	case len(found) > 1:
		return Place{}, fleet.Refuse(fleet.Invalid, "%s holds several data directories, so name each: %s", path, strings.Join(found, " "))
	}
	return Place{}, fleet.Refuse(fleet.Empty, "it holds other files, and no data directory")
}

// around returns the place that the path is a part of, from member down to member/snap/db.
func around(path string) (Place, bool) {
	for up := range 3 {
		name, dir := filepath.Base(path), filepath.Dir(path)
		switch {
		case name == walfile.MemberName && (walfile.IsSealed(dir) || isMemberDir(path)), name == walfile.SealedName && walfile.IsSealed(dir):
			return Place{Dir: dir}, true
		case isMemberDir(path):
			return Place{member: walfile.Dir(path)}, true
		case up > 0 && name != "snap" && name != "wal":
			return Place{}, false
		case name != "snap" && name != "wal":
			if parent := filepath.Base(dir); parent != "snap" && parent != "wal" {
				return Place{}, false
			}
		}
		path = dir
	}
	return Place{}, false
}

// below returns the data directories under a path.
func below(path string) (found []string, _ error) {
	level, seen := []string{path}, 0
	for range maxSearchDepth {
		var next []string
		for _, dir := range level {
			entries, err := os.ReadDir(dir)
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				switch child := filepath.Join(dir, entry.Name()); {
				case entry.Name() == "lost+found":
				case hasMember(child):
					found = append(found, child)
				case entry.IsDir():
					next, seen = append(next, child), seen+1
					if seen > maxSearchDirs {
						return nil, fleet.Refuse(fleet.Invalid, "%s is not a data directory, and is too large to search for one", path)
					}
				}
			}
		}
		level = next
	}
	return found, nil
}

func hasMember(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, walfile.MemberName))
	return err == nil
}

func isMemberDir(dir string) bool {
	_, err := os.Stat(walfile.Dir(dir).DB())
	return err == nil || filepath.Base(dir) == walfile.MemberName && slices.ContainsFunc([]string{"snap", "wal"}, func(part string) bool {
		_, err := os.Stat(filepath.Join(dir, part))
		return err == nil
	})
}

func hasSegments(dir string) bool {
	entries, _ := os.ReadDir(dir) // one that can't be read has none to show
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return filepath.Ext(e.Name()) == ".wal" })
}

// Root is the directory that stands for the place.
func (p Place) Root() string { return cmp.Or(p.Dir, string(p.member), p.WAL) }

// OnlyLog reports whether the place is nothing but a directory of .wal files.
func (p Place) OnlyLog() bool { return p.Dir == "" && p.member == "" }

func (p Place) memberDir() walfile.Dir {
	if p.Dir != "" {
		return walfile.Locate(p.Dir)
	}
	return p.member
}

func (p Place) logDir() string { return cmp.Or(p.WAL, p.memberDir().WAL()) }

// view returns a data directory in etcd's usual layout, made of links if the place has another.
func (p Place) view() (dataDir string, remove func(), err error) {
	if p.Dir != "" && p.WAL == "" {
		return p.Dir, func() {}, nil
	}
	if dataDir, err = os.MkdirTemp("", "requorum-view"); err != nil {
		return "", nil, err
	}
	m, remove := walfile.Locate(dataDir), func() { _ = os.RemoveAll(dataDir) }
	err = errors.Join(os.Mkdir(string(m), 0o700), os.Symlink(p.logDir(), m.WAL()))
	if !p.OnlyLog() {
		err = errors.Join(err, os.Symlink(p.memberDir().Snap(), m.Snap()))
	}
	if err != nil {
		remove()
	}
	return dataDir, remove, err
}

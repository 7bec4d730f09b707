package layout

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// home is where a directory was when its fleet last started. A copy has all the credentials and
// addresses of its original, so only this tells the two apart.
type home struct {
	Dir      Dir    `json:"dir"`
	Inode    uint64 `json:"inode"`
	Hostname string `json:"hostname"`
	Device   uint64 `json:"device,omitzero"`
}

// same reports whether two homes are one directory. A snapshot of a file system keeps the inode, and is on
// another device or host. A device's number may change with a restart, so it counts only under another path.
func (h home) same(is home) bool {
	elsewhere := h.Dir != is.Dir && h.Device != 0 && h.Device != is.Device
	return h.Inode == is.Inode && h.Hostname == is.Hostname && !elsewhere
}

func (d Dir) homeFile() string { return d.Path("sim", "home.json") }

// HostLock is held by the directory's host for as long as it runs.
func (d Dir) HostLock() *flock.Flock { return flock.New(d.Path("sim", "host.lock")) }

// HostRuns reports whether a host holds the directory, under whatever name it was started.
func (d Dir) HostRuns() bool {
	lock := flock.New(d.HostLock().Path(), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

// homes returns the recorded home, which is the present one if there is no record, and the present one.
func (d Dir) homes() (was, is home, err error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(string(d), &stat); err != nil {
		return was, is, &os.PathError{Op: "stat", Path: string(d), Err: err}
	}
	is = home{Dir: d, Inode: stat.Ino, Device: uint64(stat.Dev)} //nolint:unconvert // it is narrower on some systems
	is.Hostname, _ = os.Hostname()                               // with none, the rest decides
	if err = Read(d.homeFile(), &was); errors.Is(err, os.ErrNotExist) {
		return is, is, nil
	}
	return was, is, err
}

// FormerName returns the name that the fleet last started under, if the directory has been renamed
// since and no other fleet has taken that name.
func (d Dir) FormerName() (_ Dir, renamed bool) {
	was, is, err := d.homes()
	return was.Dir, err == nil && was.same(is) && was.Dir != d && !was.Dir.holdsFleet()
}

func (d Dir) holdsFleet() bool {
	_, err := os.Stat(d.layout())
	return !errors.Is(err, os.ErrNotExist)
}

// Settle records where the directory is. It refuses a copy that shares a backup store with its
// original: each would take the other's backups and archive for its own. A move to another file
// system looks the same, since an original that has left its path may only have been renamed.
func (s Site) Settle() error {
	was, is, err := s.Dir.homes()
	if err != nil {
		return err
	}
	if !was.same(is) && s.sharesStore() {
		return fleet.Refuse(fleet.Duplicate, "%s is a copy of the fleet that ran in %s on %s, and both would write to one backup store. "+
			"To rehearse, import a backup into a new fleet. If this is a faithful copy or was moved here, and the original will never run again, remove %s",
			s.Dir, was.Dir, was.Hostname, s.Dir.homeFile())
	}
	if installation, err := s.Installation(); err != nil {
		return err
	} else if installation == "" && len(s.Hosts) == 1 {
		if err := Write(s.Dir.installationFile(), "local-"+strings.ToLower(rand.Text())); err != nil {
			return err
		}
	}
	return Write(s.Dir.homeFile(), is)
}

func (d Dir) installationFile() string { return d.Path("sim", "installation.json") }

// Installation is drawn when a local fleet first settles. A later copy keeps it, and starts only in the original's
// place. An earlier copy draws another, so the store lets only one of the two write. A fleet on many hosts has none.
func (s Site) Installation() (name string, _ error) {
	if err := Read(s.Dir.installationFile(), &name); !errors.Is(err, os.ErrNotExist) {
		return name, err
	}
	return "", nil
}

// MarkOwnStore marks a store inside the directory, which no copy shares, unless that may be a missing mount.
// It can't be one if the fleet is new, or if the fleet has never settled and has left something there.
func (s Site) MarkOwnStore(isNew bool) error {
	path, _ := s.storePath()
	_, settled := os.Stat(s.Dir.homeFile())
	held, _ := os.ReadDir(path) // one that can't be read shows nothing
	if s.sharesStore() || !isNew && (!errors.Is(settled, os.ErrNotExist) || len(held) == 0) {
		return nil
	}
	store, err := backup.Open(context.Background(), path)
	if err != nil {
		return err
	}
	defer store.Close()
	return store.Mark(context.Background())
}

func (s Site) storePath() (path string, isDir bool) {
	return backup.Directory(cmp.Or(s.File.Backups.URL, s.Dir.Path("backups")), string(s.Dir))
}

// sharesStore reports whether the backups go anywhere but into the directory.
func (s Site) sharesStore() bool {
	path, isDir := s.storePath()
	resolved := string(Resolve(path))
	return !isDir || !strings.HasPrefix(resolved+"/", string(s.Dir)+"/") || dangles(resolved)
}

// dangles reports whether a resolved path still has a link in it, such as one to a disk that is not mounted.
func dangles(path string) bool {
	_, err := os.Readlink(path)
	parent := filepath.Dir(path)
	return err == nil || parent != path && dangles(parent)
}

// CheckNoTwin refuses a local fleet whose addresses another directory's host has taken. Every
// call would go to that one, and be accepted.
func (s Site) CheckNoTwin() error {
	if len(s.Hosts) != 1 || !net.ParseIP(s.Self).IsLoopback() {
		return nil
	}
	// Its own host may be starting or ending, and have the address for a moment without the lock.
	const looks, gap = 10, 100 * time.Millisecond
	for range looks {
		if s.Dir.HostRuns() || !listens(s.HostAddr(s.Self)) {
			return nil
		}
		time.Sleep(gap)
	}
	return fleet.Refuse(fleet.Duplicate, "the fleet in %s is not running, and another has its addresses, such as the one that it was copied from or to. "+
		"Name that one with --dir, or stop it first", s.Dir)
}

func listens(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	return err == nil && conn.Close() == nil
}

package etcddir

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// Lock takes the lock that a running etcd holds on its database, so that none can start until
// unlock is called. It refuses with Busy if one is running, even a paused one. It changes no byte.
func Lock(dataDir string) (unlock func(), err error) { return lock(dataDir, unix.LOCK_EX) }

// LockToRead is like Lock, but does not exclude other readers.
func LockToRead(dataDir string) (unlock func(), err error) { return lock(dataDir, unix.LOCK_SH) }

// The database's lock lasts as long as its mapping, which the kernel may keep for a moment after
// the process is gone. The log's lock ends with the process, so it tells the two cases apart.
const lockLinger, lockPoll = 5 * time.Second, 2 * time.Millisecond

func lock(dataDir string, how int) (unlock func(), err error) {
	m := walfile.Locate(dataDir)
	take, unlock := func() error { return nil }, func() {}
	switch f, _, err := walfile.OpenRegular(m.DB()); {
	case err == nil:
		take = func() error { return unix.Flock(int(f.Fd()), how|unix.LOCK_NB) }
		// A child that another goroutine is forking shares the descriptor, so closing it is not enough.
		unlock = func() { _ = unix.Flock(int(f.Fd()), unix.LOCK_UN); walfile.Release(f) }
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	for end := time.Now().Add(lockLinger); ; time.Sleep(lockPoll) {
		taking := take()
		running, err := logLocked(m)
		switch held := errors.Is(taking, unix.EWOULDBLOCK); {
		case running, held && time.Now().After(end):
			err = fleet.Refuse(fleet.Busy, "%s is in use by another process", dataDir)
		case err != nil:
		case held:
			continue
		case taking != nil:
			err = fmt.Errorf("lock %s: %w", m.DB(), taking)
		default:
			return unlock, nil
		}
		unlock()
		return nil, err
	}
}

// logLocked also finds an etcd whose database was deleted or is being replaced by a snapshot.
func logLocked(m walfile.Dir) (bool, error) {
	names, err := m.Segments()
	if err != nil || len(names) == 0 {
		return false, err
	}
	s, err := m.OpenSegment(names[len(names)-1], nil)
	if err != nil {
		return false, err
	}
	defer walfile.Release(s.File)
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(s.File.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return false, fmt.Errorf("look for a lock on %s: %w", s.File.Name(), err)
	}
	return lock.Type != unix.F_UNLCK, nil
}

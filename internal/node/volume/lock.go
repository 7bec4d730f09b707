package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
)

// Lock is the sole right to write to a volume. It is a flock on the directory itself, so it takes
// no space, can't be deleted from under its holder, and follows the volume when that is renamed.
// It lasts until Release or the end of the process; keep the value reachable until then.
type Lock struct {
	dir  string
	file *os.File
	// updating orders the changes that a member makes.
	updating sync.Mutex
	// prepared has the text that Prepare has synced in each of its files.
	prepared [len(preparedNames)][]byte
}

// TryLock takes a volume's lock. It is refused as Empty if there is no such directory, and as Busy
// if another process has the lock.
func TryLock(dir string) (*Lock, error) {
	f, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fleet.Refuse(fleet.OutOfReach, "volume %s is not mounted", filepath.Base(dir))
	} else if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = f.Close() // opened only to read
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fleet.Refuse(fleet.Busy, "another process holds volume %s", filepath.Base(dir))
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return &Lock{dir: dir, file: f}, nil
}

// Hold takes the lock that a member keeps for life, if the manifest admits that member. A seal is
// written under the same lock, so no member can start between a seal and the reading that follows.
func Hold(dir string, id fleet.Identity) (*Lock, error) {
	l, err := TryLock(dir)
	if err != nil {
		return nil, err
	}
	if err := l.admits(id); err != nil {
		l.Release()
		return nil, err
	}
	_ = l.syncName() // so that a freeze need not. After a failure it does
	return l, nil
}

func (l *Lock) admits(id fleet.Identity) error {
	m, fault := Read(l.dir)
	if fault == nil {
		fault = m.Admits(id)
	}
	if fault != nil {
		return fault
	}
	return nil
}

// Release gives the lock up.
func (l *Lock) Release() {
	// Closing is not enough: a child between fork and exec shares the descriptor.
	_ = unix.Flock(int(l.file.Fd()), unix.LOCK_UN)
	_ = l.file.Close()
}

// Attached returns an error unless the volume's path still leads to the directory that was locked.
func (l *Lock) Attached() error {
	locked, err := l.file.Stat()
	if err != nil {
		return err
	}
	now, err := os.Stat(l.dir)
	if err == nil && !os.SameFile(locked, now) {
		err = fmt.Errorf("%s was replaced while it was in use", l.dir)
	}
	return err
}

// Write durably and atomically replaces the manifest. The old file becomes the spare that the next
// write overwrites, so a full disk can still be sealed.
func (l *Lock) Write(m Manifest) error {
	if err := l.Attached(); err != nil {
		return err
	}
	spare, path, text := filepath.Join(l.dir, spareName), ManifestPath(l.dir), m.Encode()
	if len(text) > maxManifestBytes {
		return fleet.Refuse(fleet.Invalid, "a manifest is limited to %d bytes, and %d mirrors would take %d", maxManifestBytes, len(m.Mirrors.Waits), len(text))
	}
	if ready, found := l.takePrepared(text); found {
		spare = ready
	} else if err := overwrite(spare, text); err != nil {
		return err
	}
	err := unix.Renameat2(unix.AT_FDCWD, spare, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE)
	if errors.Is(err, unix.ENOENT) { // the first manifest: the next write leaves a spare
		err = os.Rename(spare, path)
	}
	if err != nil {
		return fmt.Errorf("replace %s: %w", path, err)
	}
	return l.syncName()
}

// Update changes the manifest, unless change refuses, and returns it once it is durable. It is safe
// for concurrent use.
func (l *Lock) Update(change func(Manifest) (Manifest, *fleet.Refusal)) (Manifest, error) {
	l.updating.Lock()
	defer l.updating.Unlock()
	was, refusal := Read(l.dir)
	if refusal != nil {
		return was, refusal
	}
	m, refusal := change(was)
	switch {
	case refusal != nil:
		return was, refusal
	case m.Equal(was):
		return m, l.Sync() // the last write may have failed just short of that
	}
	return m, l.Write(m)
}

// Sync makes the current manifest durable, in case its writer died just short of doing so.
func (l *Lock) Sync() error {
	if err := l.Attached(); err != nil {
		return err
	}
	// Before release 0.1 a member wrote in place, and the page cache keeps what a failed sync never wrote.
	if file, err := os.Stat(ManifestPath(l.dir)); err == nil && file.Size() == paddedBytes {
		m, refusal := Read(l.dir)
		if refusal != nil {
			return refusal
		}
		return l.Write(m)
	}
	return l.syncName()
}

func (l *Lock) syncName() error {
	if err := l.file.Sync(); err != nil {
		return err
	}
	return l.Attached()
}

// Prove makes a fresh synced write, and then checks that the volume is still attached, unsealed and
// this member's. It is what a voter does before it renews a peer's lease (rule 11).
func (l *Lock) Prove(id fleet.Identity) error {
	if err := l.Touch(); err != nil {
		return err
	}
	if err := l.admits(id); err != nil {
		return err
	}
	return l.Attached()
}

// Touch makes a fresh synced write, which fails once the volume has been taken from this machine.
func (l *Lock) Touch() error {
	fd, err := unix.Open(filepath.Join(l.dir, proofName), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return &fs.PathError{Op: "touch", Path: l.dir, Err: err}
	}
	// The size stays as it is, so the file system's journal has nothing to commit.
	if _, err = unix.Write(fd, []byte("\n")); err == nil {
		err = unix.Fdatasync(fd)
	}
	if err := errors.Join(err, unix.Close(fd)); err != nil {
		return &fs.PathError{Op: "touch", Path: l.dir, Err: err}
	}
	return l.Attached()
}

// overwrite writes a small file in the block that it already has.
func overwrite(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(text); err == nil {
		err = f.Truncate(int64(len(text)))
	}
	if err == nil {
		err = unix.Fdatasync(int(f.Fd()))
	}
	return errors.Join(err, f.Close())
}

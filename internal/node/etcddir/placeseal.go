package etcddir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

const logNoteName = "note.json"

// ErrReadOnly says that a place can't be sealed, and that etcd can't run there either.
var ErrReadOnly = errors.New("it is read-only")

// CanSeal says why Seal would be denied.
func (p Place) CanSeal() error {
	for _, dir := range []string{p.Root(), p.logDir()} {
		err := unix.Access(dir, unix.W_OK)
		info, statErr := os.Stat(dir)
		switch {
		case err == nil, statErr != nil:
		case errors.Is(err, unix.EROFS), info.Mode().Perm()&0o222 == 0:
			return ErrReadOnly
		default:
			return fmt.Errorf("%s must be writable to be sealed: run this as its owner, or on a copy", dir)
		}
	}
	return nil
}

// Seal makes stock etcd refuse the place, and its log under any other data directory too.
func (p Place) Seal(note []byte) error {
	if hasSegments(p.logDir()) || p.Dir == "" {
		if err := sealLog(p.logDir(), note); err != nil {
			return err
		}
	}
	if p.Dir == "" {
		return nil
	}
	err := Seal(p.Dir, note)
	if !lacksExchange(err) {
		return err
	}
	return errors.Join(Unseal(p.Dir), sealLog(walfile.Locate(p.Dir).WAL(), note))
}

// lacksExchange recognises the answer of NFS and of many FUSE file systems.
func lacksExchange(err error) bool {
	link, ok := errors.AsType[*os.LinkError](err)
	return ok && (errors.Is(link, unix.EINVAL) || errors.Is(link, errors.ErrUnsupported))
}

func sealLog(dir string, note []byte) error {
	seal := filepath.Join(dir, walfile.LogSealName)
	if _, err := os.Stat(filepath.Join(seal, logNoteName)); err == nil {
		return nil
	}
	if err := os.MkdirAll(seal, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(seal, logNoteName), note, 0o600); err != nil {
		return err
	}
	return durable.Sync(dir, filepath.Dir(dir))
}

// logSeals returns the paths that a seal of the log may have.
func (p Place) logSeals() []string {
	seals := []string{filepath.Join(p.logDir(), walfile.LogSealName)}
	if !p.OnlyLog() {
		seals = append(seals, filepath.Join(p.memberDir().WAL(), walfile.LogSealName))
	}
	return seals
}

// Note returns what the place was sealed with, or nil.
func (p Place) Note() ([]byte, error) {
	if p.Dir != "" && walfile.IsSealed(p.Dir) {
		return SealNote(p.Dir)
	}
	for _, seal := range p.logSeals() {
		if note, err := os.ReadFile(filepath.Join(seal, logNoteName)); !errors.Is(err, fs.ErrNotExist) {
			return note, err
		}
	}
	return nil, nil
}

// ReplaceNote changes what a sealed place says.
func (p Place) ReplaceNote(note []byte) error {
	var files []string
	for _, seal := range p.logSeals() {
		files = append(files, filepath.Join(seal, logNoteName))
	}
	if p.Dir != "" {
		files = append(files, filepath.Join(p.Dir, walfile.MemberName))
	}
	for _, file := range files {
		if info, err := os.Stat(file); err == nil && info.Mode().IsRegular() {
			if err := durable.WriteFile(file, note, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

// Unseal undoes Seal. The data directory goes last, since its note says where the log is.
func (p Place) Unseal() error {
	for _, seal := range p.logSeals() {
		if _, err := os.Stat(seal); err != nil {
			continue
		}
		if err := errors.Join(os.RemoveAll(seal), durable.Sync(filepath.Dir(seal))); err != nil {
			return err
		}
	}
	if p.Dir == "" {
		return nil
	}
	return Unseal(p.Dir)
}

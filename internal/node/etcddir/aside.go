package etcddir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

const (
	// asideNoteName marks a member directory that can be put back. It is inside it, so the two move as one.
	asideNoteName = "aside"
	// droppedName is where one lies while it is removed.
	droppedName = walfile.MemberName + ".dropped"
)

// Aside is the member directory that an override's source had, as it was. It is kept until the override opens.
type Aside struct {
	dir walfile.Dir
	// Note is the target's SetAside.
	Note []byte
}

// FindAside returns nil if the data directory has none.
func FindAside(dataDir string) (*Aside, error) {
	dirs, err := superseded(dataDir)
	if err != nil {
		return nil, ignore(err, fs.ErrNotExist)
	}
	for _, dir := range dirs {
		note, err := os.ReadFile(asideNote(dir))
		if err == nil {
			return &Aside{dir, note}, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, nil
}

func asideNote(m walfile.Dir) string { return filepath.Join(string(m), asideNoteName) }

// keepAs names a member directory that was staged, so that the swap leaves the old one under that name.
func (t Target) keepAs(dataDir string, staged walfile.Dir) (walfile.Dir, error) {
	if t.SetAside != nil {
		if err := t.markAside(walfile.Locate(dataDir)); err != nil {
			return "", err
		}
	}
	kept := filepath.Join(dataDir, supersededPrefix) + t.IDs.Member.String()
	if err := os.RemoveAll(kept); err != nil { // an earlier try's, which was never swapped
		return "", err
	}
	return walfile.Dir(kept), os.Rename(string(staged), kept)
}

// markAside leaves the note in the old directory, and the tail that its bridge needs.
func (t Target) markAside(old walfile.Dir) error {
	if err := os.RemoveAll(asideTail(old)); err != nil {
		return err
	}
	if len(t.Origin.Tail) > 0 {
		if err := os.Link(t.Tail, asideTail(old)); err != nil {
			return err
		}
	}
	return durable.WriteFile(asideNote(old), t.SetAside, 0o600)
}

// PutBack atomically and durably makes it the member directory again, and removes the one that had replaced it.
func (a Aside) PutBack() error {
	dataDir := filepath.Dir(string(a.dir))
	unlock, err := Lock(dataDir)
	if err != nil {
		return err
	}
	defer unlock()
	live := walfile.Dir(filepath.Join(dataDir, walfile.MemberName))
	if err := replace(string(live), string(a.dir)); err != nil {
		return err
	}
	return errors.Join(os.Remove(asideNote(live)), os.RemoveAll(asideTail(live)), removeDir(a.dir))
}

// Drop frees its room. One that is damaged may have entries that the source did not get, so it stays for RemoveSuperseded.
func (a Aside) Drop() error {
	if _, err := readDir(a.dir, 0); err != nil {
		return os.Remove(asideNote(a.dir))
	}
	return removeDir(a.dir)
}

// removeDir renames it first, so that half of it never passes for a log.
func removeDir(m walfile.Dir) error {
	dataDir := filepath.Dir(string(m))
	if err := removeDropped(dataDir); err != nil {
		return err
	}
	if err := os.Rename(string(m), filepath.Join(dataDir, droppedName)); err != nil {
		return err
	}
	return removeDropped(dataDir)
}

func removeDropped(dataDir string) error { return os.RemoveAll(filepath.Join(dataDir, droppedName)) }

package etcddir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/durable"
)

const (
	// asideNoteName marks a member directory that can be put back. It is inside it, so the two move as one.
	asideNoteName = "aside"
	// droppedName is where one lies while it is removed.
	droppedName = memberName + ".dropped"
)

// Aside is the member directory that an override's source had, as it was. It is kept until the override opens.
type Aside struct {
	dir memberDir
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
		note, err := os.ReadFile(dir.asideNote())
		if err == nil {
			return &Aside{dir, note}, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, nil
}

func (m memberDir) asideNote() string { return filepath.Join(string(m), asideNoteName) }

// keepAs names a member directory that was staged, so that the swap leaves the old one under that name.
func (t Target) keepAs(dataDir string, staged memberDir) (memberDir, error) {
	if t.SetAside != nil {
		if err := t.markAside(locate(dataDir)); err != nil {
			return "", err
		}
	}
	kept := filepath.Join(dataDir, supersededPrefix) + t.IDs.Member.String()
	if err := os.RemoveAll(kept); err != nil { // an earlier try's, which was never swapped
		return "", err
	}
	return memberDir(kept), os.Rename(string(staged), kept)
}

// markAside leaves the note in the old directory, and the tail that its bridge needs.
func (t Target) markAside(old memberDir) error {
	if err := os.RemoveAll(old.asideTail()); err != nil {
		return err
	}
	if len(t.Origin.Tail) > 0 {
		if err := os.Link(t.Tail, old.asideTail()); err != nil {
			return err
		}
	}
	return durable.WriteFile(old.asideNote(), t.SetAside, 0o600)
}

// PutBack atomically and durably makes it the member directory again, and removes the one that had replaced it.
func (a Aside) PutBack() error {
	dataDir := filepath.Dir(string(a.dir))
	unlock, err := Lock(dataDir)
	if err != nil {
		return err
	}
	defer unlock()
	live := memberDir(filepath.Join(dataDir, memberName))
	if err := replace(string(live), string(a.dir)); err != nil {
		return err
	}
	return errors.Join(os.Remove(live.asideNote()), os.RemoveAll(live.asideTail()), a.dir.remove())
}

// Drop frees its room. One that is damaged may have entries that the source did not get, so it stays for RemoveSuperseded.
func (a Aside) Drop() error {
	if _, err := a.dir.read(0); err != nil {
		return os.Remove(a.dir.asideNote())
	}
	return a.dir.remove()
}

// remove renames it first, so that half of it never passes for a log.
func (m memberDir) remove() error {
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

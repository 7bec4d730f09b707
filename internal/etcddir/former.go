package etcddir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"requorum/internal/durable"
	"requorum/internal/fleet"
)

// formerName is a database that a leader's snapshot replaced. It lies outside the member directory,
// so a rewrite leaves it alone.
const formerName = "former.%d.db"

func formerPath(dataDir string, at fleet.Revision) string {
	return filepath.Join(dataDir, fmt.Sprintf(formerName, at))
}

// KeepFormer durably gives the database a second name, so that it outlasts a snapshot. That copies
// nothing, since etcd renames the snapshot over it. At most two are kept: the first, which was the
// member's own, and the first of the highest revision.
func KeepFormer(dataDir string, at fleet.Revision) error {
	replaced, err := Formers(dataDir)
	if err != nil || len(replaced) > 0 && at <= slices.Max(replaced) {
		return err
	}
	if err := ignore(os.Link(locate(dataDir).db(), formerPath(dataDir, at)), fs.ErrExist); err != nil {
		return err
	}
	if err := durable.Sync(dataDir); err != nil {
		return err
	}
	return removeFormersBut(dataDir, slices.Min(append(replaced, at)), at)
}

// Formers returns the revisions of the kept databases that have been replaced, the oldest first.
func Formers(dataDir string) ([]fleet.Revision, error) {
	kept, err := keptFormers(dataDir)
	live, liveErr := os.Stat(locate(dataDir).db())
	return slices.DeleteFunc(kept, func(at fleet.Revision) bool {
		info, err := os.Stat(formerPath(dataDir, at))
		return err == nil && os.SameFile(info, live)
	}), errors.Join(err, liveErr)
}

func keptFormers(dataDir string) (kept []fleet.Revision, _ error) {
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		var at fleet.Revision
		if _, err := fmt.Sscanf(entry.Name(), formerName, &at); err == nil && fmt.Sprintf(formerName, at) == entry.Name() {
			kept = append(kept, at)
		}
	}
	slices.Sort(kept)
	return kept, err
}

// WriteFormer writes a kept database as a snapshot file.
func WriteFormer(dataDir string, at fleet.Revision, w io.Writer) error {
	in, _, err := openRegular(formerPath(dataDir, at))
	if err != nil {
		return err
	}
	defer release(in)
	sum := sha256.New()
	if _, err = io.Copy(io.MultiWriter(w, sum), in); err == nil {
		_, err = w.Write(sum.Sum(nil))
	}
	return err
}

// RemoveFormers deletes every kept database.
func RemoveFormers(dataDir string) error { return removeFormersBut(dataDir) }

func removeFormersBut(dataDir string, spared ...fleet.Revision) error {
	kept, err := keptFormers(dataDir)
	for _, at := range kept {
		if !slices.Contains(spared, at) {
			err = errors.Join(err, os.Remove(formerPath(dataDir, at)))
		}
	}
	return err
}

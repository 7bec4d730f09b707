package etcddir

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"requorum/internal/fleet"
)

// copySnapshot checks a snapshot file and copies its database.
func copySnapshot(from, to string) (*database, error) {
	in, size, err := openRegular(from)
	if err != nil {
		return nil, err
	}
	defer release(in)
	if err := createFile(to, func(out *os.File) error { return checkSum(in, size, out) }); err != nil {
		return nil, err
	}
	return readDatabase(to)
}

// checkSum copies a snapshot's database to out. A snapshot ends with a SHA-256 of the rest. A member's
// own database file does not, and is refused: the newest writes are only in the log beside it.
func checkSum(in *os.File, size int64, out io.Writer) error {
	trailer, sum := size%sectorBytes, sha256.New()
	if trailer != sha256.Size {
		return damaged("%s has no checksum at its end: it is cut short, or is not from `etcdctl snapshot save`", in.Name())
	}
	if _, err := io.CopyN(io.MultiWriter(out, sum), in, size-trailer); err != nil {
		return err
	}
	want, err := io.ReadAll(in)
	if err == nil && !bytes.Equal(want, sum.Sum(nil)) {
		return damaged("%s does not match its own checksum", in.Name())
	}
	return err
}

// ReadSnapshot checks a snapshot file, and says how far it reaches.
func ReadSnapshot(path string) (fleet.Position, fleet.Revision, error) {
	in, size, err := openRegular(path)
	if err != nil {
		return fleet.Position{}, 0, err
	}
	defer release(in)
	if err := checkSum(in, size, io.Discard); err != nil {
		return fleet.Position{}, 0, err
	}
	db, err := readDatabase(path)
	if err != nil {
		return fleet.Position{}, 0, err
	}
	return db.applied, db.revision, nil
}

// WriteSnapshot writes a snapshot file of a stopped member's database with its whole log applied,
// committed or not. The log must end at last; damage after that is ignored.
func WriteSnapshot(dataDir string, last fleet.Position, path string) error {
	c, err := readEndingAt(dataDir, last)
	if err != nil {
		return err
	}
	if err := copyFile(c.db.path, path); err != nil {
		return err
	}
	job := settlement{Database: path, From: c.dir, Tail: after(c.disk.Log, c.disk.Applied), Applied: last}
	if err := job.run(); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	sum := sha256.New()
	if _, err = io.Copy(sum, f); err == nil {
		_, err = f.Write(sum.Sum(nil))
	}
	return errors.Join(err, f.Close())
}

func readEndingAt(dataDir string, last fleet.Position) (contents, error) {
	c, err := read(dataDir)
	if c.disk == nil {
		return c, err
	}
	if c.disk.Log.Last != last {
		return c, fleet.Refuse(fleet.Mismatch, "the log ends at %s, not at %s", c.disk.Log.Last, last)
	}
	return c, nil
}

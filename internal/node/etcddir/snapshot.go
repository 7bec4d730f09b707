package etcddir

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"os"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// copySnapshot checks a snapshot file and copies its database.
func copySnapshot(from, to string) (*etcddb.Database, error) {
	in, size, err := walfile.OpenRegular(from)
	if err != nil {
		return nil, err
	}
	defer walfile.Release(in)
	if err := createFile(to, func(out *os.File) error { return checkSum(in, size, durable.NewTrickle(out, diskshare.Urgent)) }); err != nil {
		return nil, err
	}
	return etcddb.Read(to)
}

// moveSnapshot checks a snapshot file and makes it a database, without writing it a second time.
func moveSnapshot(from, to string) (*etcddb.Database, error) {
	in, size, err := walfile.OpenRegular(from)
	if err != nil {
		return nil, err
	}
	defer walfile.Release(in)
	if err := checkSum(in, size, io.Discard); err != nil {
		return nil, err
	}
	if err := errors.Join(os.Rename(from, to), os.Truncate(to, size-sha256.Size)); err != nil {
		return nil, err
	}
	return etcddb.Read(to)
}

// checkSum copies a snapshot's database to out. A snapshot ends with a SHA-256 of the rest. A member's
// own database file does not, and is refused: the newest writes are only in the log beside it.
func checkSum(in *os.File, size int64, out io.Writer) error {
	trailer, sum := size%walfile.SectorBytes, sha256.New()
	if trailer != sha256.Size {
		return fleet.Damage("%s has no checksum at its end: it is cut short, or is not from `etcdctl snapshot save`", in.Name())
	}
	if _, err := io.CopyN(io.MultiWriter(out, sum), in, size-trailer); err != nil {
		return err
	}
	want, err := io.ReadAll(in)
	if err == nil && !bytes.Equal(want, sum.Sum(nil)) {
		return fleet.Damage("%s does not match its own checksum", in.Name())
	}
	return err
}

// ReadSnapshot checks a snapshot file, and says how far it reaches.
func ReadSnapshot(path string) (fleet.Position, fleet.Revision, error) {
	in, size, err := walfile.OpenRegular(path)
	if err != nil {
		return fleet.Position{}, 0, err
	}
	defer walfile.Release(in)
	if err := checkSum(in, size, io.Discard); err != nil {
		return fleet.Position{}, 0, err
	}
	if err := sums.Scrub(path); err != nil {
		return fleet.Position{}, 0, err
	}
	db, err := etcddb.Read(path)
	if err != nil {
		return fleet.Position{}, 0, err
	}
	return db.Applied, db.Revision, nil
}

// WriteSnapshot writes a snapshot file of the copy's database with its whole log applied, committed
// or not, and with no alarm.
func (c *Copy) WriteSnapshot(path string) error {
	return c.writeSnapshot(path, etcddb.Settlement{Disarm: len(c.Alarms) > 0, OlderThrough: c.olderThrough(c.Disk.Log.Last.Index)}, copyFile)
}

func (c *Copy) writeSnapshot(path string, job etcddb.Settlement, place func(from, to string) error) error {
	from, err := c.contents()
	if err != nil {
		return err
	}
	if from.db == nil {
		err = createDatabase(path)
	} else if err = place(from.db.Path, path); err == nil {
		err = os.Truncate(path, from.db.Bytes) // it may have had a checksum
	}
	if err != nil {
		return err
	}
	job.Database, job.From, job.Tail, job.Applied = path, from.log(), walfile.After(c.Disk.Log, c.Disk.Applied), cmp.Or(job.Applied, c.Disk.Log.Last)
	job.UID = c.UID
	if err := job.Run(); err != nil {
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

package etcddir

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// stagedName is where a new member directory is built, and where the old one lies until it is removed.
const stagedName = "member.staged"

// Rewrite atomically and durably makes a stopped member's directory into the target. It does nothing
// if the directory has the target's IDs already.
//
// It builds a whole member directory beside the old one, with a hard link to the database where
// that stays as it is, and exchanges the two. If the new one is not made from all of the old, or the
// target asks for it, the old stays in the data directory as member.before-ID.
func Rewrite(dataDir string, t Target) error {
	if err := t.Check(); err != nil {
		return err
	}
	live, staged := filepath.Join(dataDir, walfile.MemberName), walfile.Dir(filepath.Join(dataDir, stagedName))
	if walfile.IsSealed(dataDir) {
		return fleet.Refuse(fleet.Sealed, "%s was sealed by a rescue", dataDir)
	}
	if err := os.RemoveAll(string(staged)); err != nil {
		return err
	}
	if owner, err := walfile.Owner(dataDir); owner == t.IDs {
		return syncDataDir(dataDir) // the last try may have ended before this
	} else if err != nil && fleet.ReasonOf(err) == "" {
		return err
	}
	unlock, err := Lock(dataDir)
	if err != nil {
		return err
	}
	defer unlock()
	from, whole, err := t.material(dataDir)
	if err == nil && t.Before != nil {
		err = t.Before(*from.disk)
	}
	if err != nil {
		return err
	}
	if err := build(staged, t, from, os.Link); err != nil {
		return errors.Join(err, os.RemoveAll(string(staged)))
	}
	if !whole || t.SetAside != nil {
		if staged, err = t.keepAs(dataDir, staged); err != nil {
			return errors.Join(err, Discard(dataDir))
		}
	}
	if err := replace(live, string(staged)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(dataDir, stagedName))
}

// material reads what the target is made from, and says whether that is all the directory holds.
func (t Target) material(dataDir string) (from contents, whole bool, err error) {
	var needed fleet.Index // all of the log, unless the history carries on as it is
	if t.From == nil && t.Origin.Kind() == fleet.SameHistory {
		needed = t.KeepFrom
	}
	c, err := readFrom(dataDir, needed)
	if t.usesData() {
		if err != nil && (c.disk == nil || t.Kind != fleet.AsSource || t.Origin.Kind() == fleet.SameHistory) {
			return c, false, err
		}
		whole = err == nil
		if t.From != nil {
			c = c.asOf(*t.From)
		}
		if tail := t.Origin.Tail; t.Kind == fleet.AsSource && len(tail) > 0 {
			if c, err = c.withTail(walfile.TailFile{Path: t.Tail, After: tail[0].After, Last: t.Origin.Log.Last}); err != nil {
				return c, false, err
			}
		}
		return c, whole, t.accepts(c.disk)
	}
	empty := fleet.ReasonOf(err) == fleet.Empty
	switch {
	case err != nil && fleet.ReasonOf(err) == "":
		return c, false, err
	case t.Kind == fleet.AsSource && t.Snapshot == "" && !empty && (err != nil || c.disk.Revision > 1):
		return c, false, fleet.Refuse(fleet.Mismatch, "it holds data, and the origin is empty")
	}
	return contents{disk: &fleet.Disk{}}, empty, nil
}

// build makes a durable member directory. place puts an unchanged database into it.
func build(m walfile.Dir, t Target, from contents, place func(from, to string) error) error {
	if err := os.RemoveAll(string(m)); err != nil {
		return err
	}
	// The data directory's parent is never created: it may be a volume that was just detached.
	for _, dir := range []string{filepath.Dir(string(m)), string(m), m.WAL(), m.Snap()} {
		if err := os.Mkdir(dir, fileutil.PrivateDirMode); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	log, err := buildDatabase(m, t, from, place)
	if err != nil {
		return err
	}
	if t.stock {
		err = writeSnap(m, log)
	} else {
		err = sums.Require(m.DB())
	}
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		keepIndex(from, m)
		return errors.Join(flushDatabase(m), durable.Sync(m.Snap(), string(m)))
	})
	group.Go(func() error {
		if err := writeLog(m, log); err != nil {
			return err
		}
		return durable.Sync(m.WAL())
	})
	return group.Wait()
}

// keepIndex spares the next start a reading of every row, if the new directory has the very database of the old.
func keepIndex(from contents, m walfile.Dir) {
	old, err1 := os.Stat(from.dir.DB())
	now, err2 := os.Stat(m.DB())
	if err1 != nil || err2 != nil || !os.SameFile(old, now) {
		return
	}
	if err := index.Link(from.dir.Index(), m.Index()); err != nil {
		slog.Warn("the index of keys was not kept, so the next start reads the whole database", "err", err)
	}
}

// buildDatabase returns the log that goes with the database that it made.
func buildDatabase(m walfile.Dir, t Target, from contents, place func(from, to string) error) (newLog, error) {
	job := etcddb.Settlement{Database: m.DB(), UID: t.UID, MinRevision: t.Origin.MinRevision, Revoke: t.Origin.Revoke, Resum: t.Origin.Resum, Disarm: t.stock, Stock: t.stock}
	job.Members = []*membership.Member{newMember(t.IDs.Member, t.Name, t.PeerURL)}
	job.NewHistory = t.Origin.Kind() == fleet.NewHistory || t.Snapshot != "" && !t.Origin.FromArchive()
	if !t.stock {
		job.Index = m.Index()
	}
	var last fleet.Index
	switch {
	case t.From != nil:
		return t.rewind(job, from)
	case t.Kind == fleet.AsSource && (t.Snapshot != "" || t.Replay != nil):
		restored, err := t.restore(m.DB())
		if err != nil {
			return newLog{}, err
		}
		job.From, job.Tail, job.ForgetKept = restored.log(), restored.disk.Log, true
		if last = job.Tail.Last.Index; t.Replay != nil {
			job.Reaches, job.Shrink = t.Replay.Reaches, true
		}
		if t.Origin.FromArchive() {
			return t.rebuild(job, restored, t.Origin.Archived)
		}
	case t.Kind == fleet.AsSource && (t.Origin.Kind() == fleet.NewHistory || t.settled):
		var err error
		if from.db == nil {
			err = createDatabase(m.DB())
		} else {
			err = copyFile(from.db.Path, m.DB())
		}
		if err != nil {
			return newLog{}, err
		}
		job.From, job.Tail, last = from.log(), walfile.After(from.disk.Log, from.disk.Applied), from.disk.Log.Last.Index
		job.OlderThrough = t.olderThrough
		if o, d := t.Origin, from.disk; o.Kind() == fleet.NewHistory {
			job.Committed, job.Kept = committedOf(o, d), fleet.KeptRevisions{Certain: d.Revision, Doubtful: d.Revision}
			if d.Log.Base.Term.Generation() <= o.After { // or else an abandoned override has moved its revisions, and noted them
				job.Kept.Of = o.After
			}
		}
	case from.db == nil:
		return t.plan(from), createDatabase(m.DB())
	default:
		return t.plan(from), place(from.db.Path, m.DB())
	}
	log := t.planSettled(last)
	job.Applied = log.kept.Base
	return log, job.Run()
}

// restore puts the target's snapshot in a database's place, and returns the entries to apply to it.
func (t Target) restore(path string) (_ contents, err error) {
	db := &etcddb.Database{}
	switch {
	case t.Snapshot == "":
		err = createDatabase(path)
	case t.Spend:
		db, err = moveSnapshot(t.Snapshot, path)
	default:
		db, err = copySnapshot(t.Snapshot, path)
	}
	if err != nil {
		return contents{}, err
	} else if t.Replay == nil {
		return contents{disk: &fleet.Disk{Log: fleet.LogAt(db.Applied)}}, nil
	}
	from, err := t.Replay.contents()
	if err != nil || len(t.Origin.Tail) == 0 {
		return from, err
	}
	return from.withTail(walfile.TailFile{Path: t.Tail, After: t.Origin.Archived, Last: t.Origin.Log.Last})
}

// createDatabase makes an empty one, so that a log without a database is always damage.
func createDatabase(path string) error {
	db, err := bbolt.Open(path, fileutil.PrivateFileMode, nil)
	if err != nil {
		return err
	}
	return db.Close()
}

func copyFile(from, to string) error {
	in, _, err := walfile.OpenRegular(from)
	if err != nil {
		return err
	}
	defer walfile.Release(in)
	return createFile(to, func(out *os.File) error { _, err := io.Copy(out, in); return err })
}

func createFile(path string, write func(*os.File) error) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileutil.PrivateFileMode)
	if err != nil {
		return err
	}
	return errors.Join(write(out), out.Close())
}

// replace durably puts a sibling in the place of a path, and what was there, if anything, in its place.
func replace(path, sibling string) error {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Rename(sibling, path)
	} else {
		err = exchange(sibling, path)
	}
	if err != nil {
		return err
	}
	return syncDataDir(filepath.Dir(path))
}

// syncDataDir includes the directory's own name, which may be new.
func syncDataDir(dataDir string) error { return durable.Sync(dataDir, dataDir+"/..") }

// EndRewrite tidies up after a rewrite that was interrupted. It makes the swap durable, if there was
// one, and removes half of a new log or all of the old.
func EndRewrite(dataDir string) error {
	if err := syncDataDir(dataDir); err != nil {
		return ignore(err, fs.ErrNotExist) // it had yet to make the directory
	}
	// A running member swaps only its log.
	if err := ignore(durable.Sync(filepath.Join(dataDir, walfile.MemberName)), fs.ErrNotExist); err != nil {
		return err
	}
	return Discard(dataDir)
}

func exchange(a, b string) error {
	if err := unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE); err != nil {
		return &os.LinkError{Op: "exchange", Old: a, New: b, Err: err}
	}
	return nil
}

func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

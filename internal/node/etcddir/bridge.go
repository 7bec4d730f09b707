package etcddir

import (
	"os"
	"path/filepath"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// Bridge is the end of the log that an override's source applied outside any log of the new history. With the
// archive before it, it is all that is needed to make that source's database again.
type Bridge struct {
	Excerpt
	// Committed is the last entry that kept its revisions. Those after it were moved above the leap.
	Committed fleet.Index
}

// asideTail is the tail that the source was given, if any.
func asideTail(m walfile.Dir) string { return filepath.Join(string(m), "aside.tail") }

// committedOf is the last entry of an override's source that is known to be committed.
func committedOf(o fleet.Origin, d *fleet.Disk) fleet.Index {
	return max(o.Committed.Index, d.Commit.Index)
}

// Bridge reads what an origin took from the directory, and an archive that ends at stored may lack. It refuses
// with Behind if the log does not reach back that far, or if that is more than maxBytes.
func (a Aside) Bridge(o fleet.Origin, stored fleet.Position, maxBytes int) (b Bridge, _ error) {
	c, err := readDir(a.dir, 0)
	if c.disk == nil {
		return b, err
	}
	if len(o.Tail) > 0 {
		if c, err = c.withTail(walfile.TailFile{Path: asideTail(a.dir), After: o.Tail[0].After, Last: o.Log.Last}); err != nil {
			return b, err
		}
	}
	log := c.disk.Log
	if log.Last != o.Log.Last {
		return b, fleet.Refuse(fleet.Mismatch, "the log that was set aside ends at %s, not at %s", log.Last, o.Log.Last)
	}
	b.After, b.Last, b.Committed = stored, log.Last, committedOf(o, c.disk)
	if stored.Index > b.Committed { // from there on the archive may have what replaced these entries
		b.After, _ = log.At(b.Committed)
	}
	if !log.Has(b.After) {
		return b, fleet.Refuse(fleet.Behind, "the log no longer has entry %s, where the archive ends", stored)
	}
	err = c.log().Entries(walfile.After(log, b.After), func(_ walfile.Entry, raw []byte) error {
		maxBytes -= len(raw)
		if maxBytes < 0 {
			return fleet.Refuse(fleet.Behind, "the archive, which ends at %s, lacks too much", stored)
		}
		b.Entries = append(b.Entries, slices.Clone(raw))
		return nil
	})
	return b, err
}

// Cross is Finish for a replay that has reached a bridge. It makes a snapshot of the database that the override's
// source began with, whose log goes on after first.
func (r *Replay) Cross(path string, b Bridge, first fleet.Position, began fleet.Beginning) error {
	if err := r.Add(b.Excerpt, first.Index-1); err != nil {
		return err
	}
	if last := r.history.Log.Last; last != b.Last || r.copy.Disk.Applied.Index > b.Committed {
		return fleet.Damage("the archive leads from entry %s to %s, and the override went on from %s", r.copy.Disk.Applied, last, b.Last)
	}
	if err := r.out.out.Flush(); err != nil {
		return err
	}
	job := beginningOf(began)
	job.Applied, job.Committed, job.Shrink = first, b.Committed, true
	job.Kept.Certain = 1
	if r.copy.db != nil {
		job.Kept.Certain = r.copy.db.Revision
	}
	r.copy.Disk.Log = r.history.Log
	return r.copy.writeSnapshot(path, job, os.Rename)
}

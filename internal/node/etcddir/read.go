// Package etcddir reads and rewrites an etcd data directory as a whole: its log (package walfile) together with its
// database (package etcddb).
package etcddir

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// maxReads bounds the tries on a directory that changes under the reader.
const maxReads = 8

// contents is a directory that was read.
type contents struct {
	dir     walfile.Dir
	db      *etcddb.Database
	disk    *fleet.Disk
	history *walfile.History
	// tail is set if disk describes the log with that tail.
	tail walfile.TailFile
}

// Read says what a data directory holds, and changes no byte. Its member may be running. The error
// is a refusal (Empty or Damaged) only for a definite finding. With a damaged log and a sound
// database it returns both the usable part and the refusal.
//
// It checks every record of the log, but only a few pages of the database.
func Read(dataDir string) (*fleet.Disk, error) {
	c, err := read(dataDir)
	return c.disk, err
}

// ReadRecent is Read for a recovery that waits: on a volume that was just moved, the whole log can take
// seconds. It leaves out older segments whose entries the database has applied, as if etcd had purged
// them, so the log that it returns may begin later than Read's. It finds no damage in those.
func ReadRecent(dataDir string) (*fleet.Disk, error) {
	c, err := readFrom(dataDir, math.MaxUint64)
	return c.disk, err
}

// ReadToStart is ReadRecent, and also checks all that etcd reads when it boots.
func ReadToStart(dataDir string) (*fleet.Disk, error) {
	c, err := readFrom(dataDir, walfile.Locate(dataDir).LastMark())
	return c.disk, err
}

// recentSegments are always read. They reach back far further than a running member lags.
const recentSegments = 4

// recent leaves out the segments that are not needed for the entries from an index on.
func recent(names []walfile.SegmentName, from fleet.Index) []walfile.SegmentName {
	for len(names) > recentSegments && names[1].First < from {
		names = names[1:]
	}
	return names
}

// readFrom reads all of the log only if its part from an index on is not sound.
func readFrom(dataDir string, from fleet.Index) (contents, error) {
	if c, err := readDir(walfile.Locate(dataDir), from); err == nil {
		return c, nil
	}
	return read(dataDir)
}

// read believes damage only when it finds the same twice running: a write in progress, a purged
// segment or a snapshot being installed can each look like it once.
func read(dataDir string) (contents, error) {
	var before error
	for range maxReads {
		c, err := readDir(walfile.Locate(dataDir), 0)
		passing := fleet.IsDamage(err) || errors.Is(err, fs.ErrNotExist)
		if !passing || before != nil && before.Error() == err.Error() {
			return c, err
		}
		before = err
	}
	return contents{}, boltfile.ErrChanged
}

func readDir(m walfile.Dir, from fleet.Index) (contents, error) {
	// The database comes first, so that a running member's log reaches at least as far.
	db, dbErr := etcddb.Read(m.DB())
	names, err := m.Segments()
	switch missing := errors.Is(dbErr, fs.ErrNotExist); {
	case err != nil:
		return contents{}, err
	case len(names) == 0 && missing:
		return contents{}, fleet.Refuse(fleet.Empty, "there is no etcd data")
	case missing:
		return contents{}, fleet.Damage("the database file is missing")
	case dbErr != nil:
		return contents{}, dbErr
	}
	h, damage := &walfile.History{}, fleet.Damage("the log is missing")
	if len(names) > 0 {
		if h, damage = m.Scan(recent(names, min(from, db.Applied.Index)), db.Applied.Index); h == nil {
			return contents{}, damage
		}
	}
	if at := h.Snapshot.Index; at > db.Applied.Index {
		switch incoming, err := etcddb.Read(m.Incoming(at)); {
		case err == nil:
			db = incoming
		case !errors.Is(err, fs.ErrNotExist) && !fleet.IsDamage(err):
			return contents{}, err
		}
	}
	if err := belongs(db, h); err != nil {
		return contents{}, err
	}
	disk, err := describe(db, h)
	return contents{dir: m, db: db, disk: disk, history: h}, cmp.Or(damage, err)
}

// belongs refuses a database that the log can't have produced.
func belongs(db *etcddb.Database, h *walfile.History) error {
	const foreign = "the database is not this log's: "
	applied := db.Applied
	if h.Member == 0 || applied.Index == 0 {
		return nil
	}
	// Both are committed, so one must come before the other in both term and index.
	if known, ok := h.Log.At(min(applied.Index, h.Commit)); ok && known.Term != 0 && applied.Term != 0 &&
		(applied.Term < known.Term || applied.Index == known.Index && applied != known) {
		return fleet.Damage(foreign+"it applied %s, and the log committed %s", applied, known)
	}
	if h.Term != 0 && applied.Term.Generation() > h.Term.Generation() {
		return fleet.Damage(foreign+"it applied %s, of a later generation", applied)
	}
	var accepted []uint64
	if h.Snapshot.Index <= applied.Index {
		accepted = h.Snapshot.Members
	}
	if len(h.Changes) > 0 && h.Changes[0].Index == 1 {
		accepted = append(slices.Clone(accepted), uint64(h.Changes[0].Member))
	}
	for _, id := range accepted {
		if !db.Knows(fleet.MemberID(id)) {
			return fleet.Damage(foreign+"it never had member %s", fleet.MemberID(id))
		}
	}
	for _, m := range db.Members {
		if fleet.MemberID(m.ID) == h.Member && m.Name != "" && h.Name != "" && m.Name != h.Name {
			return fleet.Damage(foreign+"it calls member %s %q, not %q", h.Member, m.Name, h.Name)
		}
		// A namesake's database has the same IDs, and may be too old to have this member.
		if theirs, own := fleet.VolumeID(m.Name), fleet.VolumeID(h.Name); theirs.OfNamesake(own) {
			return fleet.Damage(foreign+"its member %s is of another cluster than %s", theirs, own)
		}
	}
	return nil
}

// describe joins a database and a log into the history that they can reproduce. It returns that
// even if it also finds that something is missing.
func describe(db *etcddb.Database, h *walfile.History) (*fleet.Disk, error) {
	log, applied := h.Log, db.Applied
	if at, ok := log.At(applied.Index); ok && applied.Term == 0 {
		applied = at // etcd 3.4 stored no term
	}
	var err error
	switch {
	case applied.Index < max(log.Base.Index, h.Snapshot.Index):
		err = fleet.Damage("the database stops at entry %d, and the log needs one at %d", applied.Index, max(log.Base.Index, h.Snapshot.Index))
	case h.Commit > log.Last.Index:
		err = fleet.Damage("the log committed entry %d, but ends at %d", h.Commit, log.Last.Index)
	}
	if log.Base.Term == 0 && log.Base.Index != 0 {
		if first, ok := log.At(log.Base.Index + 1); ok && applied.Index != log.Base.Index {
			log = walfile.After(log, first)
		} else if applied.Index >= log.Base.Index { // otherwise its base, which it lacks, would pass for an entry
			log = walfile.After(log, applied)
		}
	}
	// etcd applies committed entries while it is still writing them to its log. So after a crash
	// the database may be ahead of the log, or of the overwriting of a stale tail.
	if at, ok := log.At(applied.Index); !ok || at != applied {
		log = fleet.Log{Base: applied, Last: applied}
	}
	disk := &fleet.Disk{
		EtcdCluster: h.Cluster, Member: h.Member, Log: log, Written: h.Log.Last, Applied: applied,
		Revision: db.Revision, History: db.History, Membership: db.Membership(), Removed: db.Removed, Bytes: db.Bytes,
	}
	disk.Commit, _ = log.At(min(max(h.Commit, applied.Index), log.Last.Index))
	for _, c := range h.Changes {
		if c.Index > applied.Index && c.Index <= log.Last.Index {
			disk.Changes = append(disk.Changes, c)
		}
	}
	return disk, err
}

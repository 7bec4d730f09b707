package etcddir

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
)

// maxReads bounds the tries on a directory that changes under the reader.
const maxReads = 8

// contents is a directory that was read.
type contents struct {
	dir     memberDir
	db      *database
	disk    *fleet.Disk
	history *history
	// tail is set if disk describes the log with that tail.
	tail tailFile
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

// recentSegments are always read. They reach back far further than a running member lags.
const recentSegments = 4

// recent leaves out the segments that are not needed for the entries from an index on.
func recent(names []segmentName, from fleet.Index) []segmentName {
	for len(names) > recentSegments && names[1].first < from {
		names = names[1:]
	}
	return names
}

// readFrom reads all of the log only if its part from an index on is not sound.
func readFrom(dataDir string, from fleet.Index) (contents, error) {
	if c, err := locate(dataDir).read(from); err == nil {
		return c, nil
	}
	return read(dataDir)
}

// read believes damage only when it finds the same twice running: a write in progress, a purged
// segment or a snapshot being installed can each look like it once.
func read(dataDir string) (contents, error) {
	var before error
	for range maxReads {
		c, err := locate(dataDir).read(0)
		passing := isDamage(err) || errors.Is(err, fs.ErrNotExist)
		if !passing || before != nil && before.Error() == err.Error() {
			return c, err
		}
		before = err
	}
	return contents{}, boltfile.ErrChanged
}

func (m memberDir) read(from fleet.Index) (contents, error) {
	// The database comes first, so that a running member's log reaches at least as far.
	db, dbErr := readDatabase(m.db())
	names, err := m.segments()
	switch missing := errors.Is(dbErr, fs.ErrNotExist); {
	case err != nil:
		return contents{}, err
	case len(names) == 0 && missing:
		return contents{}, fleet.Refuse(fleet.Empty, "there is no etcd data")
	case missing:
		return contents{}, damaged("the database file is missing")
	case dbErr != nil:
		return contents{}, dbErr
	}
	h, damage := &history{}, damaged("the log is missing")
	if len(names) > 0 {
		if h, damage = m.scan(recent(names, min(from, db.applied.Index)), db.applied.Index); h == nil {
			return contents{}, damage
		}
	}
	if at := h.snapshot.Index; at > db.applied.Index {
		switch incoming, err := readDatabase(m.incoming(at)); {
		case err == nil:
			db = incoming
		case !errors.Is(err, fs.ErrNotExist) && !isDamage(err):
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
func belongs(db *database, h *history) error {
	const foreign = "the database is not this log's: "
	applied := db.applied
	if h.Member == 0 || applied.Index == 0 {
		return nil
	}
	// Both are committed, so one must come before the other in both term and index.
	if known, ok := h.log.At(min(applied.Index, h.commit)); ok && known.Term != 0 && applied.Term != 0 &&
		(applied.Term < known.Term || applied.Index == known.Index && applied != known) {
		return damaged(foreign+"it applied %s, and the log committed %s", applied, known)
	}
	if h.term != 0 && applied.Term.Generation() > h.term.Generation() {
		return damaged(foreign+"it applied %s, of a later generation", applied)
	}
	var accepted []uint64
	if h.snapshot.Index <= applied.Index {
		accepted = h.snapshot.members
	}
	if len(h.changes) > 0 && h.changes[0].Index == 1 {
		accepted = append(slices.Clone(accepted), uint64(h.changes[0].Member))
	}
	for _, id := range accepted {
		if !db.knows(fleet.MemberID(id)) {
			return damaged(foreign+"it never had member %s", fleet.MemberID(id))
		}
	}
	for _, m := range db.members {
		if fleet.MemberID(m.ID) == h.Member && m.Name != "" && h.name != "" && m.Name != h.name {
			return damaged(foreign+"it calls member %s %q, not %q", h.Member, m.Name, h.name)
		}
		// A namesake's database has the same IDs, and may be too old to have this member.
		if theirs, own := fleet.VolumeID(m.Name), fleet.VolumeID(h.name); theirs.OfNamesake(own) {
			return damaged(foreign+"its member %s is of another cluster than %s", theirs, own)
		}
	}
	return nil
}

// describe joins a database and a log into the history that they can reproduce. It returns that
// even if it also finds that something is missing.
func describe(db *database, h *history) (*fleet.Disk, error) {
	log, applied := h.log, db.applied
	if at, ok := log.At(applied.Index); ok && applied.Term == 0 {
		applied = at // etcd 3.4 stored no term
	}
	var err error
	switch {
	case applied.Index < max(log.Base.Index, h.snapshot.Index):
		err = damaged("the database stops at entry %d, and the log needs one at %d", applied.Index, max(log.Base.Index, h.snapshot.Index))
	case h.commit > log.Last.Index:
		err = damaged("the log committed entry %d, but ends at %d", h.commit, log.Last.Index)
	}
	if log.Base.Term == 0 && log.Base.Index != 0 {
		if first, ok := log.At(log.Base.Index + 1); ok && applied.Index != log.Base.Index {
			log = after(log, first)
		} else if applied.Index >= log.Base.Index { // otherwise its base, which it lacks, would pass for an entry
			log = after(log, applied)
		}
	}
	// etcd applies committed entries while it is still writing them to its log. So after a crash
	// the database may be ahead of the log, or of the overwriting of a stale tail.
	if at, ok := log.At(applied.Index); !ok || at != applied {
		log = fleet.Log{Base: applied, Last: applied}
	}
	disk := &fleet.Disk{
		EtcdCluster: h.Cluster, Member: h.Member, Log: log, Written: h.log.Last, Applied: applied,
		Revision: db.revision, History: db.history, Membership: db.membership(), Removed: db.removed, Bytes: db.bytes,
	}
	disk.Commit, _ = log.At(min(max(h.commit, applied.Index), log.Last.Index))
	for _, c := range h.changes {
		if c.Index > applied.Index && c.Index <= log.Last.Index {
			disk.Changes = append(disk.Changes, c)
		}
	}
	return disk, err
}

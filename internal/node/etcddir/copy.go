package etcddir

import (
	"cmp"
	"crypto/sha256"
	"io"
	"os"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"go.etcd.io/etcd/api/v3/version"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// Copy is what a stopped member of stock etcd holds. No fleet has watched over it, so all of its
// database is read, and its voters are taken from Raft's own records.
type Copy struct {
	// Disk is nil if nothing could be read. Without a sound database it tells only of the log.
	Disk    *fleet.Disk
	Cluster fleet.EtcdClusterID
	// UID is set by a caller that knows which of a fleet's clusters the log is of.
	UID fleet.ClusterUID
	// Term and Vote are the member's last, in an election.
	Term fleet.Term
	Vote fleet.MemberID
	// Alarms are those in force at the end of the log.
	Alarms []Alarm
	// NoLog is set if there is a database and no log.
	NoLog bool

	view    string
	release []func()
	history *walfile.History
	// db is nil unless it is sound. rows sums it up.
	db   *etcddb.Database
	rows *rows
	// replays is set if the log is to be applied to an empty database.
	replays bool
}

// Alarm is one of etcd's, which stops writes until it is disarmed.
type Alarm struct {
	Member fleet.MemberID
	Kind   pb.AlarmType
}

// Corrupt reports whether etcd raised it because the members' data differed.
func (a Alarm) Corrupt() bool { return a.Kind == pb.AlarmType_CORRUPT }

// Open reads a place, and keeps etcd from starting there until Close. It changes no byte. Like Read,
// it returns what it could read along with an error, so the copy is never nil.
func (p Place) Open(exclusive bool) (*Copy, error) {
	c := &Copy{}
	view, remove, err := p.view()
	if err != nil {
		return c, err
	}
	c.view, c.release = view, []func(){remove}
	if owner, err := walfile.Owner(view); err == nil {
		c.Cluster = owner.Cluster
	}
	lock := LockToRead
	if exclusive {
		lock = Lock
	}
	unlock, err := lock(view)
	if err != nil {
		c.Disk, _ = Read(view) // it is only shown
		return c, err
	}
	c.release = append(c.release, unlock)
	return c, c.read()
}

// Close lets etcd start again.
func (c *Copy) Close() {
	for _, release := range slices.Backward(c.release) {
		release()
	}
	c.release = nil
}

func (c *Copy) read() error {
	found, problem := read(c.view)
	if problem != nil && !fleet.IsDamage(problem) {
		return problem
	}
	if found.disk != nil {
		c.history = found.history
		switch err := c.take(found.db, found.disk); {
		case err == nil:
			completeSnapshot(walfile.Locate(c.view), &c.history.Snapshot)
			c.Disk.Membership = raftMembership(c.db, c.history)
			c.NoLog = c.Cluster == 0 && c.history.Log.Last.Index == 0
		case fleet.IsDamage(err):
			problem = err
		default:
			return err
		}
	}
	if c.db == nil {
		if err := c.readLogAlone(); err != nil || c.Disk == nil {
			return cmp.Or(err, problem)
		}
	}
	c.Term, c.Vote = c.history.Term, c.history.Vote
	return cmp.Or(c.readAlarms(), problem)
}

// take adopts a database if every page of it is sound.
func (c *Copy) take(db *etcddb.Database, disk *fleet.Disk) error {
	if err := sums.Scrub(db.Path); err != nil {
		return err
	}
	rows, err := readRows(db.Path)
	if err == nil {
		c.db, c.rows, c.Disk = db, rows, disk
	}
	return err
}

// readLogAlone is for a copy whose database is of no use. Its log still shows what was committed.
func (c *Copy) readLogAlone() error {
	m := walfile.Locate(c.view)
	names, err := m.Segments()
	if err != nil || len(names) == 0 {
		return err
	}
	h, err := m.Scan(names, 0)
	if h == nil || h.Member == 0 {
		return ignoreDamage(err)
	}
	log := h.Log
	if first, ok := log.At(log.Base.Index + 1); ok && log.Base.Index != 0 && log.Base.Term == 0 {
		log = walfile.After(log, first)
	}
	c.history, c.Disk = h, &fleet.Disk{EtcdCluster: h.Cluster, Member: h.Member, Log: log, Written: log.Last}
	c.Disk.Commit, _ = log.At(min(h.Commit, log.Last.Index))
	return nil
}

func ignoreDamage(err error) error {
	if fleet.IsDamage(err) {
		return nil
	}
	return err
}

// readAlarms follows the database's alarms through the entries that it has yet to apply.
func (c *Copy) readAlarms() error {
	if c.rows != nil {
		c.Alarms = slices.Clone(c.rows.alarms)
	}
	tail := c.Disk.Log
	if c.db != nil {
		tail = walfile.After(tail, c.Disk.Applied)
	}
	return walfile.Locate(c.view).Entries(tail, func(e walfile.Entry, _ []byte) error {
		if r := etcddb.Request(e).GetAlarm(); r != nil && r.Action != pb.AlarmRequest_GET {
			alarm := Alarm{fleet.MemberID(r.MemberID), r.Alarm}
			c.Alarms = slices.DeleteFunc(c.Alarms, func(a Alarm) bool { return a == alarm })
			if r.Action == pb.AlarmRequest_ACTIVATE {
				c.Alarms = append(c.Alarms, alarm)
			}
		}
		return nil
	})
}

// HasDatabase reports whether the copy has a database with no bad page.
func (c *Copy) HasDatabase() bool { return c.db != nil }

// AheadOfLog reports whether the database has applied an entry that the log lacks.
func (c *Copy) AheadOfLog() bool { return c.Disk.Written != c.Disk.Log.Last }

// Members returns every member that the database or the log has heard of, removed ones too.
func (c *Copy) Members() (ids []fleet.MemberID) {
	if c.db != nil {
		ids = slices.Clone(c.db.Removed)
		for _, m := range c.db.Members {
			ids = append(ids, fleet.MemberID(m.ID))
		}
	}
	if c.history != nil && c.history.Member != 0 {
		ids = append(ids, c.history.Member)
		for _, id := range c.history.Snapshot.Members {
			ids = append(ids, fleet.MemberID(id))
		}
		for _, change := range c.history.Changes {
			ids = append(ids, change.Member)
		}
	}
	return ids
}

// On returns this copy's log on top of another's database, or on an empty one if base is nil. It
// returns nil if the log does not reach back that far.
func (c *Copy) On(base *Copy) *Copy {
	if c.history == nil || c.history.Log.Last.Index == 0 {
		return nil
	}
	joined := &Copy{Cluster: c.Cluster, Alarms: c.Alarms, view: c.view, history: c.history, replays: base == nil}
	db, h := &etcddb.Database{Revision: 1}, *c.history
	if base != nil {
		db, joined.db, joined.Alarms = base.db, base.db, slices.Concat(c.Alarms, base.Alarms)
	}
	if at, ok := h.Log.At(db.Applied.Index); !ok || at.Term != 0 && at != db.Applied {
		return nil
	}
	h.Snapshot = walfile.SnapshotRecord{} // it only says where etcd would begin
	joined.Disk, _ = describe(db, &h)
	if base != nil {
		joined.Disk.Membership = base.Disk.Membership
	}
	return joined
}

// Self returns the member's name and peer URL, where its database has them.
func (c *Copy) Self() (name, peerURL string) {
	if c.db != nil {
		for _, m := range c.db.Members {
			if fleet.MemberID(m.ID) == c.Disk.Member && len(m.PeerURLs) > 0 {
				return m.Name, m.PeerURLs[0]
			}
		}
	}
	return "", ""
}

// Checksum covers the entries after one index, up to another. Stock etcd can give two histories one
// cluster ID and the same terms, and then only their entries differ.
func (c *Copy) Checksum(above, through fleet.Index) (uint32, error) {
	return walfile.Checksum(c.view, c.Disk.Log, above, through)
}

// contents returns what a new directory or snapshot is made from.
func (c *Copy) contents() (contents, error) {
	if c.db == nil && !c.replays {
		return contents{}, fleet.Damage("it has no sound database")
	}
	return contents{dir: walfile.Locate(c.view), db: c.db, disk: c.Disk}, nil
}

// OpenSnapshot reads a file from `etcdctl snapshot save`. With bare it also takes a database that
// has no checksum.
func OpenSnapshot(path string, bare bool) (*Copy, error) {
	if !bare || HasChecksum(path) {
		in, size, err := walfile.OpenRegular(path)
		if err != nil {
			return nil, err
		}
		defer walfile.Release(in)
		if err := checkSum(in, size, io.Discard); err != nil {
			return nil, err
		}
	}
	db, err := etcddb.Read(path)
	if err != nil {
		return nil, err
	}
	c, at := &Copy{}, db.Applied
	if err := c.take(db, &fleet.Disk{Log: fleet.Log{Base: at, Last: at}, Applied: at, Commit: at, Revision: db.Revision, Bytes: db.Bytes}); err != nil {
		return nil, err
	}
	c.Alarms = c.rows.alarms
	return c, nil
}

// IsBareDatabase reports whether a file is a whole database with no checksum after it.
func IsBareDatabase(path string) bool {
	_, err := etcddb.Read(path)
	return err == nil && !HasChecksum(path)
}

// HasChecksum reports whether a file has the length of a snapshot, which ends with a checksum.
func HasChecksum(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size()%walfile.SectorBytes == sha256.Size
}

// olderThrough returns index if an etcd before 3.7 may have written the copy, and zero otherwise.
func (c *Copy) olderThrough(index fleet.Index) fleet.Index {
	if c.db != nil && c.db.Version != nil && !c.db.Version.LessThan(version.V3_7) {
		return 0
	}
	return index
}

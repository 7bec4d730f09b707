package etcddir

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

// database is the little that a recovery needs to know of etcd's bbolt file.
type database struct {
	path     string
	bytes    int64
	applied  fleet.Position
	revision fleet.Revision
	history  fleet.Revision
	members  []*membership.Member
	removed  []fleet.MemberID
	// conf is the configuration that Raft last gave it, if any.
	conf *raftpb.ConfState
	// version is the cluster's, if it has been decided.
	version *semver.Version
}

// maxDatabaseReads bounds the tries on a running member, which commits ten times a second.
const maxDatabaseReads = 50

// readDatabase reads a few small buckets, and the pages on the way to the newest key, and
// checks what it has read against the digest.
func readDatabase(path string) (d *database, err error) {
	for range maxDatabaseReads {
		d = &database{path: path, revision: 1}
		glance := sums.NewGlance(path)
		if err = boltfile.View(path, func(b *boltfile.File) error { return d.read(b, glance) }); !errors.Is(err, boltfile.ErrChanged) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// HistoryOf returns the number that the last override wrote into a database or snapshot file, or zero.
func HistoryOf(path string) (fleet.Revision, error) {
	db, err := readDatabase(path)
	if err != nil {
		return 0, err
	}
	return db.history, nil
}

func (d *database) read(b *boltfile.File, glance *sums.Glance) error {
	d.bytes = int64(b.Pages) * b.PageSize
	buckets, err := b.Buckets()
	if err != nil {
		return err
	}
	for _, part := range []struct {
		bucket fmt.Stringer
		visit  boltfile.Visitor
	}{
		{schema.Meta, d.readMetaKey}, {schema.Cluster, d.readVersion}, {schema.Members, d.readMember},
		{schema.MembersRemoved, d.readRemoved}, {schema.Key, d.readNewestKey},
	} {
		header := buckets[part.bucket.String()]
		if part.bucket.String() != schema.Key.String() {
			part.visit = glance.Visit(part.bucket.String(), part.visit)
		}
		if err := b.Descend(header, part.visit); err != nil {
			return err
		}
		if header == nil && d.applied.Index != 0 {
			return damaged("the database has no %s bucket", part.bucket)
		}
	}
	if d.applied.Index == 0 && d.revision > 1 {
		return damaged("the database has keys and no consistent index")
	}
	slices.Sort(d.removed)
	return glance.Check(b, buckets, d.revision)
}

func (d *database) readMetaKey(key, value []byte) error {
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName), string(schema.MetaTermKeyName):
		if len(value) != 8 {
			return damaged("the database has a malformed %s", key)
		}
		if n := binary.BigEndian.Uint64(value); string(key) == string(schema.MetaTermKeyName) {
			d.applied.Term = fleet.Term(n)
		} else {
			d.applied.Index = fleet.Index(n)
		}
	case string(historyKey):
		if len(value) != 8 {
			return damaged("the database has a malformed %s", key)
		}
		d.history = fleet.Revision(binary.BigEndian.Uint64(value))
	case string(schema.MetaConfStateName):
		if json.Unmarshal(value, &d.conf) != nil {
			return damaged("the database has a malformed %s", key)
		}
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		// Compaction can remove the newest keys, if they are deletions.
		return d.reach(value)
	}
	return nil
}

func (d *database) readVersion(key, value []byte) (err error) {
	if string(key) != string(schema.ClusterClusterVersionKeyName) {
		return nil
	}
	if d.version, err = semver.NewVersion(string(value)); err != nil {
		return damaged("the database has a malformed cluster version")
	}
	if semver.New(version.Version).LessThan(semver.Version{Major: d.version.Major, Minor: d.version.Minor}) {
		return fmt.Errorf("%s was written by etcd %s, which is newer than %s", d.path, d.version, version.Version)
	}
	return nil
}

func (d *database) readMember(key, value []byte) error {
	m := &membership.Member{}
	if json.Unmarshal(value, m) != nil || m.ID.String() != string(key) {
		return damaged("the database has a malformed member")
	}
	d.members = append(d.members, m)
	return nil
}

func (d *database) readRemoved(key, _ []byte) error {
	id, err := strconv.ParseUint(string(key), 16, 64)
	if err != nil {
		return damaged("the database has a malformed removed member")
	}
	d.removed = append(d.removed, fleet.MemberID(id))
	return nil
}

func (d *database) readNewestKey(key, _ []byte) error {
	if err := d.reach(key); err != nil {
		return err
	}
	return boltfile.ErrEnough
}

func (d *database) reach(encoded []byte) error {
	revision, _, err := sums.ParseRevision(encoded)
	d.revision = max(d.revision, revision)
	return err
}

func (d *database) membership() (m fleet.Membership) {
	for _, member := range d.members {
		m = append(m, fleet.Peer{ID: fleet.MemberID(member.ID), Learner: member.IsLearner, URLs: member.PeerURLs})
	}
	return m.Sorted()
}

// knows reports whether the ID is or ever was a member's.
func (d *database) knows(id fleet.MemberID) bool {
	_, present := d.membership().Find(id)
	return present || slices.Contains(d.removed, id)
}

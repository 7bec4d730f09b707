// Package etcddb reads what a recovery needs from etcd's database, and changes a private copy of one outside any log.
// It also has the keys that Requorum adds to a database.
package etcddb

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

// Database is the little that a recovery needs to know of etcd's bbolt file.
type Database struct {
	Path     string
	Bytes    int64
	Applied  fleet.Position
	Revision fleet.Revision
	History  fleet.Revision
	Members  []*membership.Member
	Removed  []fleet.MemberID
	// Compacted is the last compaction that began, and Swept the last that etcd would not resume.
	Compacted, Swept fleet.Revision
	// Conf is the configuration that Raft last gave it, if any.
	Conf *raftpb.ConfState
	// Version is the cluster's, if it has been decided.
	Version *semver.Version
}

// maxDatabaseReads bounds the tries on a running member, which commits ten times a second.
const maxDatabaseReads = 50

// Read reads a few small buckets, and the pages on the way to the newest key, and
// checks what it has read against the digest.
func Read(path string) (d *Database, err error) {
	for range maxDatabaseReads {
		d = &Database{Path: path, Revision: 1}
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

// ReadCommit is Read for one commit of the file at the path, whose pages the caller keeps from being overwritten.
func ReadCommit(path string, commit *boltfile.File) (*Database, error) {
	d := &Database{Path: path, Revision: 1}
	return d, d.read(commit, sums.NewGlance(path))
}

// HistoryOf returns the number that the last override wrote into a database or snapshot file, or zero.
func HistoryOf(path string) (fleet.Revision, error) {
	db, err := Read(path)
	if err != nil {
		return 0, err
	}
	return db.History, nil
}

func (d *Database) read(b *boltfile.File, glance *sums.Glance) error {
	d.Bytes = int64(b.Pages) * b.PageSize
	buckets, err := b.Buckets()
	if err != nil {
		return err
	}
	for _, part := range []struct {
		bucket fmt.Stringer
		visit  boltfile.Visitor
	}{
		{schema.Meta, d.ReadMetaKey}, {schema.Cluster, d.readVersion}, {schema.Members, d.readMember},
		{schema.MembersRemoved, d.readRemoved}, {schema.Key, d.readNewestKey},
	} {
		header := buckets[part.bucket.String()]
		if part.bucket.String() != schema.Key.String() {
			part.visit = glance.Visit(part.bucket.String(), part.visit)
		}
		if err := b.Descend(header, part.visit); err != nil {
			return err
		}
		if header == nil && d.Applied.Index != 0 {
			return fleet.Damage("the database has no %s bucket", part.bucket)
		}
	}
	if d.Applied.Index == 0 && d.Revision > 1 {
		return fleet.Damage("the database has keys and no consistent index")
	}
	slices.Sort(d.Removed)
	return glance.Check(b, buckets, d.Revision)
}

// ReadMetaKey takes one row of the meta bucket.
func (d *Database) ReadMetaKey(key, value []byte) (err error) {
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName), string(schema.MetaTermKeyName):
		if len(value) != 8 {
			return fleet.Damage("the database has a malformed %s", key)
		}
		if n := binary.BigEndian.Uint64(value); string(key) == string(schema.MetaTermKeyName) {
			d.Applied.Term = fleet.Term(n)
		} else {
			d.Applied.Index = fleet.Index(n)
		}
	case string(historyKey):
		if len(value) != 8 {
			return fleet.Damage("the database has a malformed %s", key)
		}
		d.History = fleet.Revision(binary.BigEndian.Uint64(value))
	case string(schema.MetaConfStateName):
		if json.Unmarshal(value, &d.Conf) != nil {
			return fleet.Damage("the database has a malformed %s", key)
		}
	case string(schema.ScheduledCompactKeyName): // which can remove the newest keys, if they are deletions
		d.Compacted, err = d.reach(value)
	case string(schema.FinishedCompactKeyName):
		d.Swept, err = d.reach(value)
	}
	return err
}

func (d *Database) readVersion(key, value []byte) (err error) {
	if string(key) != string(schema.ClusterClusterVersionKeyName) {
		return nil
	}
	if d.Version, err = semver.NewVersion(string(value)); err != nil {
		return fleet.Damage("the database has a malformed cluster version")
	}
	if semver.New(version.Version).LessThan(semver.Version{Major: d.Version.Major, Minor: d.Version.Minor}) {
		return fmt.Errorf("%s was written by etcd %s, which is newer than %s", d.Path, d.Version, version.Version)
	}
	return nil
}

func (d *Database) readMember(key, value []byte) error {
	m := &membership.Member{}
	if json.Unmarshal(value, m) != nil || m.ID.String() != string(key) {
		return fleet.Damage("the database has a malformed member")
	}
	d.Members = append(d.Members, m)
	return nil
}

func (d *Database) readRemoved(key, _ []byte) error {
	id, err := strconv.ParseUint(string(key), 16, 64)
	if err != nil {
		return fleet.Damage("the database has a malformed removed member")
	}
	d.Removed = append(d.Removed, fleet.MemberID(id))
	return nil
}

func (d *Database) readNewestKey(key, _ []byte) error {
	if _, err := d.reach(key); err != nil {
		return err
	}
	return boltfile.ErrEnough
}

func (d *Database) reach(encoded []byte) (fleet.Revision, error) {
	revision, _, err := sums.ParseRevision(encoded)
	d.Revision = max(d.Revision, revision)
	return revision, err
}

// Membership is the members bucket's.
func (d *Database) Membership() (m fleet.Membership) {
	for _, member := range d.Members {
		m = append(m, fleet.Peer{ID: fleet.MemberID(member.ID), Learner: member.IsLearner, URLs: member.PeerURLs})
	}
	return m.Sorted()
}

// Knows reports whether the ID is or ever was a member's.
func (d *Database) Knows(id fleet.MemberID) bool {
	_, present := d.Membership().Find(id)
	return present || slices.Contains(d.Removed, id)
}

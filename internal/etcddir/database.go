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

	"requorum/internal/fleet"
)

// database is the little that a recovery needs to know of etcd's bbolt file.
type database struct {
	path     string
	bytes    int64
	applied  fleet.Position
	revision fleet.Revision
	members  []*membership.Member
	removed  []fleet.MemberID
	// version is the cluster's, if it has been decided.
	version *semver.Version
}

// maxDatabaseReads bounds the tries on a running member, which commits ten times a second.
const maxDatabaseReads = 50

// readDatabase reads a few small buckets, and the pages on the way to the newest key.
func readDatabase(path string) (d *database, err error) {
	for range maxDatabaseReads {
		d = &database{path: path, revision: 1}
		if err = viewBolt(path, d.read); !errors.Is(err, errChanged) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

func (d *database) read(b *bolt) error {
	d.bytes = int64(b.pages) * b.pageSize
	buckets, err := b.buckets()
	if err != nil {
		return err
	}
	for _, part := range []struct {
		bucket fmt.Stringer
		visit  visitor
	}{
		{schema.Meta, d.readMetaKey}, {schema.Cluster, d.readVersion}, {schema.Members, d.readMember},
		{schema.MembersRemoved, d.readRemoved}, {schema.Key, d.readNewestKey},
	} {
		header := buckets[part.bucket.String()]
		if err := b.walk(header, part.visit); err != nil {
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
	return nil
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
	return errEnough
}

func (d *database) reach(encoded []byte) error {
	revision, _, err := parseRevision(encoded)
	d.revision = max(d.revision, revision)
	return err
}

// parseRevision reads "<revision>_<part of it>", which a "t" follows in a deletion's key.
func parseRevision(b []byte) (r fleet.Revision, deleted bool, err error) {
	if len(b) != 17 && len(b) != 18 || b[8] != '_' || b[0] >= 0x80 {
		return 0, false, damaged("the database has a malformed revision")
	}
	return fleet.Revision(binary.BigEndian.Uint64(b)), len(b) == 18, nil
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

package etcddir

import (
	"fmt"
	"hash/maphash"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

var seed = maphash.MakeSeed()

// rows sums up a database, in 32 bytes for each revision of a key.
type rows struct {
	// keys are in the order of their revisions.
	keys      []row
	compacted fleet.Revision
	// rest covers the leases, users and roles.
	rest   uint64
	alarms []Alarm
}

type row struct {
	revision fleet.Revision
	key, sum uint64
	deleted  bool
}

func readRows(path string) (*rows, error) {
	r := &rows{}
	return r, boltfile.View(path, func(b *boltfile.File) error {
		buckets, err := b.Buckets()
		if err != nil {
			return err
		}
		for bucket, visit := range map[string]boltfile.Visitor{
			schema.Key.String(): r.addKey, schema.Meta.String(): r.addMeta, schema.Alarm.String(): r.addAlarm,
			schema.AuthUsers.String(): r.addUser,
			schema.AuthRoles.String(): func(_, role []byte) error { r.rest += maphash.Bytes(seed, role); return nil },
			// A lease's row has its remaining time, which members store or not by a flag of their own.
			schema.Lease.String(): func(id, _ []byte) error { r.rest += maphash.Bytes(seed, id); return nil },
		} {
			if err := b.Ascend(buckets[bucket], nil, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *rows) addKey(key, value []byte) error {
	kv, deleted, err := sums.ParseRow(key, value)
	if kv == nil {
		return err
	}
	revision, _, err := sums.ParseRevision(key)
	name := maphash.Bytes(seed, kv.Key)
	sum := maphash.Comparable(seed, [...]uint64{
		maphash.Bytes(seed, key), name, maphash.Bytes(seed, kv.Value), uint64(kv.CreateRevision), uint64(kv.Version), uint64(kv.Lease),
	})
	r.keys = append(r.keys, row{revision, name, sum, deleted})
	return err
}

func (r *rows) addMeta(key, value []byte) error {
	if name := string(key); name != string(schema.ScheduledCompactKeyName) && name != string(schema.FinishedCompactKeyName) {
		return nil
	}
	revision, _, err := sums.ParseRevision(value)
	r.compacted = max(r.compacted, revision)
	return err
}

func (r *rows) addAlarm(key, _ []byte) error {
	var alarm pb.AlarmMember
	if proto.Unmarshal(key, &alarm) != nil {
		return fleet.Damage("the database has a malformed alarm")
	}
	r.alarms = append(r.alarms, Alarm{fleet.MemberID(alarm.MemberID), alarm.Alarm})
	return nil
}

// addUser leaves the password out, which each member of an old cluster salted for itself.
func (r *rows) addUser(name, value []byte) error {
	var user authpb.User
	if proto.Unmarshal(value, &user) != nil {
		return fleet.Damage("the database has a malformed user")
	}
	r.rest += maphash.String(seed, fmt.Sprintf("%q %q", name, user.Roles))
	return nil
}

// between returns the rows after one revision, up to another.
func (r *rows) between(above, through fleet.Revision) []row {
	end := func(revision fleet.Revision) int {
		i, _ := slices.BinarySearchFunc(r.keys, revision, func(k row, revision fleet.Revision) int {
			if k.revision <= revision {
				return -1
			}
			return 1
		})
		return i
	}
	return r.keys[end(above):end(through)]
}

// sumAt covers the keys that existed at a revision, however far a compaction to it has come.
func (r *rows) sumAt(revision fleet.Revision) (sum uint64) {
	live := map[uint64]uint64{}
	for _, k := range r.between(0, revision) {
		live[k.key] = k.sum
		if k.deleted {
			delete(live, k.key)
		}
	}
	for _, s := range live {
		sum += s
	}
	return sum
}

// Compare says how two databases differ, if they can't both have come from one log. compared is
// false if one lacks a database, or has compacted all that the other holds.
func (c *Copy) Compare(other *Copy) (difference string, compared bool) {
	if c.rows == nil || other.rows == nil {
		return "", false
	}
	a, b := c, other
	if a.db.Applied.Index > b.db.Applied.Index {
		a, b = b, a
	}
	// An entry takes the revision up by one at most.
	entries := b.db.Applied.Index - a.db.Applied.Index
	if a.db.Revision > b.db.Revision || uint64(b.db.Revision-a.db.Revision) > uint64(entries) {
		return fmt.Sprintf("one has revision %d at entry %d, and the other %d at entry %d", c.db.Revision, c.db.Applied.Index, other.db.Revision, other.db.Applied.Index), true
	}
	compacted, common := max(a.rows.compacted, b.rows.compacted), a.db.Revision
	switch {
	case compacted > common:
		return "", false
	case a.rows.sumAt(compacted) != b.rows.sumAt(compacted), !slices.Equal(a.rows.between(compacted, common), b.rows.between(compacted, common)):
		return fmt.Sprintf("their keys differ at or before revision %d", common), true
	case entries == 0 && a.rows.rest != b.rows.rest:
		return fmt.Sprintf("their leases, users or roles differ at entry %d", a.db.Applied.Index), true
	}
	return "", true
}

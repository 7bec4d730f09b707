package etcddir

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	serverversion "go.etcd.io/etcd/server/v3/etcdserver/version"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/fatal"
	"requorum/internal/node/tickets"
	"requorum/internal/node/walfile"
)

// Stage builds in the data directory out what Rewrite would make of the copy, with no alarm. The
// result suits the version of stock etcd that wrote the copy, from 3.5 on. It takes effect with
// Publish; until then out should be sealed, or etcd would start an empty cluster there.
// It refuses if it can't keep every write up to guaranteed.
func (c *Copy) Stage(out string, t Target, guaranteed fleet.Index) error {
	from, err := c.contents()
	if err != nil {
		return err
	}
	if err := cmp.Or(t.Check(), t.accepts(c.Disk)); err != nil {
		return err
	}
	// Before 3.7, the log must begin at a .snap file, whose membership we know only as of the database.
	t.stock, t.KeepFrom, t.olderThrough = true, math.MaxUint64, c.olderThrough(guaranteed)
	// Entries can only remove members that both Raft and the database know, and as the same thing.
	t.settled = c.db == nil || len(c.Alarms) > 0 || !slices.EqualFunc(c.db.Membership(), c.Disk.Membership, func(a, b fleet.Peer) bool {
		return a.ID == b.ID && a.Learner == b.Learner
	})
	// Stock etcd renews no lease past its checkpoint, unless it is told to make them. An older one that did was told so.
	uncheckpoint := t.olderThrough == 0
	if !t.settled && uncheckpoint {
		if t.settled, err = etcddb.HasCheckpoints(c.db.Path); err != nil {
			return err
		}
	}
	// Stock etcd must not meet an entry that would end it, or that it would apply otherwise. Its compaction may drop a current value.
	t.settled = t.settled || c.db.Swept < c.db.Compacted
	known := slices.Concat(everyMember(c.Disk), c.Disk.Removed)
	err = from.log().Entries(walfile.After(c.Disk.Log, c.Disk.Applied), func(e walfile.Entry, _ []byte) error {
		r := etcddb.Request(e)
		_, ticketed := tickets.Of(r)
		t.settled = t.settled || ticketed || fatal.Suspect(r) || namesStranger(e, known) || etcddb.IsReplacing(r) || r.GetCompaction() != nil || uncheckpoint && r.GetLeaseCheckpoint() != nil
		return nil
	})
	if err != nil {
		return err
	}
	return build(walfile.Dir(filepath.Join(out, stagedName)), t, from, copyFile)
}

// namesStranger reports whether an entry gives the name and address of a member that the cluster never had.
func namesStranger(e walfile.Entry, known []fleet.MemberID) bool {
	var r pb.InternalRaftRequest
	return e.Kind == raftpb.EntryNormal && proto.Unmarshal(e.Payload, &r) == nil && r.ClusterMemberAttrSet != nil &&
		!slices.Contains(known, fleet.MemberID(r.ClusterMemberAttrSet.Member_ID))
}

// Publish puts what Stage built in the place of the directory's seal.
func Publish(out string) error {
	live, staged := filepath.Join(out, walfile.MemberName), filepath.Join(out, stagedName)
	err := replace(live, staged)
	if lacksExchange(err) { // for a moment, out is as empty to etcd as it was to begin with
		if err = os.Remove(live); err == nil {
			err = replace(live, staged)
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(staged)
}

// IsUnpublished reports whether Publish was killed after it had removed the seal.
func IsUnpublished(out string) bool {
	_, err := os.Stat(filepath.Join(out, stagedName))
	return err == nil && !hasMember(out)
}

// Discard removes what Stage built.
func Discard(out string) error { return os.RemoveAll(filepath.Join(out, stagedName)) }

// writeSnap writes the .snap file that etcd 3.5 and 3.6 take the membership from.
func writeSnap(m walfile.Dir, l newLog) error {
	base := l.kept.Base
	if base.Index == 0 {
		return nil
	}
	db, err := etcddb.Read(m.DB())
	if err != nil {
		return err
	}
	cluster := membership.NewCluster(nil)
	cluster.SetBackend(storedCluster{db: db})
	cluster.UnsafeLoad()
	return snap.New(zap.NewNop(), m.Snap()).SaveSnap(&raftpb.Snapshot{
		Data:     etcdserver.GetMembershipInfoInV2Format(zap.NewNop(), cluster),
		Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(base.Index)), Term: new(uint64(base.Term)), ConfState: confState(l.members)},
	})
}

// storedCluster lets etcd's membership code load what was read from a database. It can't be written to.
type storedCluster struct {
	membership.MembershipBackend
	db *etcddb.Database
}

func (storedCluster) MustCreateBackendBuckets()                              {}
func (storedCluster) DowngradeInfoFromBackend() *serverversion.DowngradeInfo { return nil }
func (s storedCluster) ClusterVersionFromBackend() *semver.Version           { return s.db.Version }

func (s storedCluster) MustReadMembersFromBackend() (map[types.ID]*membership.Member, map[types.ID]bool) {
	members, removed := map[types.ID]*membership.Member{}, map[types.ID]bool{}
	for _, m := range s.db.Members {
		members[m.ID] = m
	}
	for _, id := range s.db.Removed {
		removed[types.ID(id)] = true
	}
	return members, removed
}

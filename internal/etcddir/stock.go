package etcddir

import (
	"bytes"
	"encoding/json"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	serverversion "go.etcd.io/etcd/server/v3/etcdserver/version"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/fleet"
)

// Stage builds in the data directory out what Rewrite would make of dataDir, which it does not
// change. The result suits the version of stock etcd that wrote dataDir, from 3.5 on. It takes effect
// with Publish; until then out should be sealed, or etcd would start an empty cluster there.
func Stage(dataDir, out string, t Target) error {
	if err := t.Check(); err != nil {
		return err
	}
	// Before 3.7, the log must begin at a .snap file, whose membership we know only as of the database.
	t.stock, t.KeepFrom = true, math.MaxUint64
	from, _, err := t.material(dataDir)
	if err != nil {
		return err
	}
	return memberDir(filepath.Join(out, stagedName)).build(t, from, copyFile)
}

// Publish puts what Stage built in the place of the directory's seal.
func Publish(out string) error {
	staged := filepath.Join(out, stagedName)
	if err := replace(filepath.Join(out, memberName), staged); err != nil {
		return err
	}
	return os.RemoveAll(staged)
}

// Discard removes what Stage built.
func Discard(out string) error { return os.RemoveAll(filepath.Join(out, stagedName)) }

// writeSnap writes the .snap file that etcd 3.5 and 3.6 take the membership from.
func (m memberDir) writeSnap(l newLog) error {
	base := l.kept.Base
	if base.Index == 0 {
		return nil
	}
	db, err := readDatabase(m.db())
	if err != nil {
		return err
	}
	cluster := membership.NewCluster(nil)
	cluster.SetBackend(storedCluster{db: db})
	cluster.UnsafeLoad()
	return snap.New(zap.NewNop(), m.snap()).SaveSnap(&raftpb.Snapshot{
		Data:     etcdserver.GetMembershipInfoInV2Format(zap.NewNop(), cluster),
		Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(base.Index)), Term: new(uint64(base.Term)), ConfState: confState(l.members)},
	})
}

// storedCluster lets etcd's membership code load what was read from a database. It can't be written to.
type storedCluster struct {
	membership.MembershipBackend
	db *database
}

func (storedCluster) MustCreateBackendBuckets()                              {}
func (storedCluster) DowngradeInfoFromBackend() *serverversion.DowngradeInfo { return nil }
func (s storedCluster) ClusterVersionFromBackend() *semver.Version           { return s.db.version }

func (s storedCluster) MustReadMembersFromBackend() (map[types.ID]*membership.Member, map[types.ID]bool) {
	members, removed := map[types.ID]*membership.Member{}, map[types.ID]bool{}
	for _, m := range s.db.members {
		members[m.ID] = m
	}
	for _, id := range s.db.removed {
		removed[types.ID(id)] = true
	}
	return members, removed
}

// Checksum covers the entries of a directory's log l from after one index up to another. Stock etcd
// can give two histories one cluster ID and the same terms, and then only their entries differ.
func Checksum(dataDir string, l fleet.Log, above, through fleet.Index) (sum uint32, err error) {
	base, _ := l.At(above)
	part := after(l, base)
	part.Last, _ = l.At(through)
	err = locate(dataDir).entries(part, func(e entry, _ []byte) error {
		sum = crc32.Update(sum, castagnoli, e.payload)
		return nil
	})
	return sum, err
}

// UsesV2 reports whether clients wrote to a directory, whose log is l, through the v2 API of etcd
// 3.5. Those keys are not in the database, and no rewrite keeps them.
func UsesV2(dataDir string, l fleet.Log) (bool, error) {
	m := locate(dataDir)
	db, err := readDatabase(m.db())
	if err != nil || db.version != nil && !db.version.LessThan(version.V3_6) {
		return false, err
	}
	err = m.entries(l, func(e entry, _ []byte) error {
		if e.kind == raftpb.EntryNormal && isV2Write(e.payload) {
			return errV2
		}
		return nil
	})
	if err != nil {
		return errors.Is(err, errV2), ignore(err, errV2)
	}
	files, err := os.ReadDir(m.snap())
	for _, f := range slices.Backward(files) {
		if filepath.Ext(f.Name()) != ".snap" {
			continue
		}
		type node struct{ Children map[string]node }
		var store struct{ Root node }
		// etcd too falls back on an older one.
		if s, err := snap.Read(zap.NewNop(), filepath.Join(m.snap(), f.Name())); err == nil && json.Unmarshal(s.Data, &store) == nil {
			return len(store.Root.Children["1"].Children) > 0, nil
		}
	}
	return false, err
}

var errV2 = errors.New("a v2 write")

// isV2Write matches {id, method, path} with a client's path. etcd keeps its own keys under /0.
func isV2Write(payload []byte) bool {
	var texts [2][]byte
	_, _, n := protowire.ConsumeField(payload)
	for i := range texts {
		if n < 0 || n >= len(payload) || uint64(payload[n]) != protowire.EncodeTag(protowire.Number(2+i), protowire.BytesType) {
			return false
		}
		payload = payload[n+1:]
		texts[i], n = protowire.ConsumeBytes(payload)
	}
	return slices.Contains([]string{"PUT", "POST"}, string(texts[0])) && bytes.HasPrefix(texts[1], []byte("/1"))
}

func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

package etcddb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/tickets"
)

// followingKey is a row of the meta bucket, in the copy of a cluster that is being adopted. It is null once that has opened,
// since a reader would see its deletion only after the next commit.
var followingKey = []byte("requorumFollowing")

// markField holds a fed request's mark. Protobuf lets no message declare this number.
const markField = protowire.LastReservedNumber

// ErrOutOfOrder is the outcome of a fed request that changes nothing.
var ErrOutOfOrder = errors.New("requorum: it does not follow the last request that was fed to this copy")

// Following returns the database's note that it follows an old cluster, or nil.
func Following(be backend.Backend) *adoption.Copy {
	c, _ := readNote(be)
	return c
}

// Follows reports whether a cluster whose database this is follows an old one. A restore under another name keeps the note, and follows nothing.
func Follows(be backend.Backend, uid fleet.ClusterUID) bool {
	note := Following(be)
	return note != nil && note.Of == uid
}

// CutOver reports whether the database once followed an old cluster, and has opened.
func CutOver(be backend.Backend) bool {
	c, found := readNote(be)
	return found && c == nil
}

func readNote(be backend.Backend) (c *adoption.Copy, found bool) {
	tx := be.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	_, values := tx.UnsafeRange(schema.Meta, followingKey, nil, 0)
	if len(values) > 0 {
		_ = json.Unmarshal(values[0], &c) // the row has a checksum
	}
	return c, len(values) > 0
}

// FollowingIn is Following for a snapshot file.
func FollowingIn(path string) (c *adoption.Copy, _ error) {
	err := boltfile.View(path, func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		return cmp.Or(err, f.Ascend(buckets[schema.Meta.String()], followingKey, func(key, value []byte) error {
			if !bytes.Equal(key, followingKey) {
				return nil
			}
			return json.Unmarshal(value, &c)
		}))
	})
	return c, err
}

func noteFollowing(be backend.Backend, c *adoption.Copy) {
	text, _ := json.Marshal(c) // it has no field that can fail
	tx := be.BatchTx()
	tx.LockOutsideApply() // a commit of this row alone must not count the request as applied
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, followingKey, text)
}

// Marked encodes a request for a copy. It keeps its user and its ticket, and loses its ID, since nobody there waits for it.
func Marked(r *pb.InternalRaftRequest, m adoption.Mark) ([]byte, error) {
	r.ID, r.Header = 0, &pb.RequestHeader{Username: r.GetHeader().GetUsername(), AuthRevision: r.GetHeader().GetAuthRevision()}
	mark, err := binary.Append(nil, binary.BigEndian, m)
	if err != nil {
		return nil, err
	}
	var kept []byte
	if t, found := tickets.Of(r); found {
		kept = tickets.Attach(nil, t)
	}
	r.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(kept, markField, protowire.BytesType), mark))
	return proto.Marshal(r)
}

// MarkOf returns the mark of a fed request.
func MarkOf(r *pb.InternalRaftRequest) (m adoption.Mark, found bool) {
	for rest := r.ProtoReflect().GetUnknown(); len(rest) > 0; {
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if field == markField && size > binary.Size(m) {
			_, err := binary.Decode(rest[size-binary.Size(m):size], binary.BigEndian, &m)
			return m, err == nil
		}
		rest = rest[size:]
	}
	return m, false
}

// OwnUpkeep reports whether a request is a compaction, a revocation or a checkpoint that was not fed. A copy that follows applies none.
func OwnUpkeep(r *pb.InternalRaftRequest) bool {
	if r.Compaction == nil && r.LeaseRevoke == nil && r.LeaseCheckpoint == nil {
		return false
	}
	_, fed := MarkOf(r)
	return !fed
}

// TakeFed must be called before each request is applied, with the index of its entry. It refuses a fed one that is not the next.
func TakeFed(be backend.Backend, r *pb.InternalRaftRequest, entry fleet.Index) error {
	if r.GetHeader().GetID() != 0 {
		return nil
	}
	mark, fed := MarkOf(r)
	if !fed {
		return nil
	}
	was := Following(be)
	if was == nil {
		return ErrOutOfOrder
	}
	switch now, taken := was.Take(mark, entry); {
	case mark.Opens:
		noteFollowing(be, nil)
	case !taken, was.Standby && alarmed(be):
		return ErrOutOfOrder
	default:
		noteFollowing(be, &now)
	}
	return nil
}

// alarmed reports whether an alarm is up. A copy would then refuse puts that its source took, and go on with other entries.
func alarmed(be backend.Backend) (found bool) {
	tx := be.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	_ = tx.UnsafeForEach(schema.Alarm, func(_, _ []byte) error { // which never fails
		found = true
		return nil
	})
	return found
}

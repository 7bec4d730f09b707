// Package etcddir reads and rewrites an etcd data directory. It is the only code that knows etcd's
// format on disk.
package etcddir

import (
	"errors"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// MaxLearners is for embed.Config. etcd checks it when it applies an entry, so it must be the
	// same on every member, and too large ever to reject one.
	MaxLearners = 1 << 20
	// SegmentBytes is the size of a log segment after UseSmallSegments.
	SegmentBytes = 4 << 20
)

// UseSmallSegments lowers the space that etcd preallocates for its log, from 128 MB a member. Call
// it once, before the process starts an etcd or rewrites a directory.
func UseSmallSegments() { wal.SegmentSizeBytes = SegmentBytes }

// IDs say whose log a directory holds.
type IDs struct {
	Cluster fleet.EtcdClusterID
	Member  fleet.MemberID
}

// Target is what a rewrite makes of a directory.
type Target struct {
	Kind api.RewriteKind
	// IDs are the new ones. Terms start at the FirstTerm of Generation.
	IDs        IDs
	Generation fleet.Generation
	// Name and PeerURL are a source's own.
	Name, PeerURL string
	// Origin is the generation's. A source is made from Snapshot if that is set, from nothing if
	// Origin.Log is zero, and otherwise from the directory's data.
	Origin fleet.Origin
	// Snapshot is the path of a snapshot file. It is left as it is.
	Snapshot string
	// KeepFrom asks a source to keep the entries after this index, where they are on disk.
	KeepFrom fleet.Index
}

// Durable is what a running member's synced log holds.
type Durable struct {
	// Commit is the highest committed entry; Last is the last one, committed or not.
	Commit, Last fleet.Position
}

// Follower follows the log of a running member. It is safe for concurrent use.
type Follower struct{}

var errPending = errors.New("etcddir: not written yet")

// Read says what a data directory holds, and changes no byte. Its member may be running. The error
// is a refusal (Empty or Damaged) only for a definite finding. With a damaged log and a sound
// database it returns both the usable part and the refusal.
func Read(dataDir string) (*fleet.Disk, error) { return nil, errPending }

// Owner returns the IDs in the log's metadata, which a rewrite changes atomically with all the rest.
// It refuses with Empty if there is no log, and with Damaged if the metadata is.
func Owner(dataDir string) (IDs, error) { return IDs{}, errPending }

// Rewrite atomically and durably makes a stopped member's directory into the target. It does nothing
// if the directory has the target's IDs already.
func Rewrite(dataDir string, t Target) error { return errPending }

// Follow returns a follower of a directory's log. It opens nothing until Sync.
func Follow(dataDir string) *Follower { return &Follower{} }

// Sync reads what was appended since the last call, syncs it and says what the log holds.
func (f *Follower) Sync() (Durable, error) { return Durable{}, errPending }

// Close releases the follower's file.
func (f *Follower) Close() error { return nil }

// Prefetch reads a directory into the page cache, to hide a cold boot. Run it beside the boot.
func Prefetch(dataDir string) error { return errPending }

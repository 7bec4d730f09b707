package etcddir

import (
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// These are for callers that have yet to name the package that has them.
type (
	// IDs is in package walfile.
	IDs = walfile.IDs
	// Follower is in package walfile.
	Follower = walfile.Follower
)

// As above.
const MaxLearners, SegmentBytes, WaitLease = walfile.MaxLearners, walfile.SegmentBytes, etcddb.WaitLease

// As above.
var (
	AuthSince        = etcddb.AuthSince
	History          = etcddb.History
	HistoryOf        = etcddb.HistoryOf
	KeptRevisions    = etcddb.KeptRevisions
	LeavesOldRights  = etcddb.LeavesOldRights
	LongestGrant     = etcddb.LongestGrant
	MarkReplacing    = etcddb.MarkReplacing
	NoteAuthSince    = etcddb.NoteAuthSince
	NoteLongestGrant = etcddb.NoteLongestGrant
	ReadyReplacement = etcddb.ReadyReplacement
	Follow           = walfile.Follow
	IDsOf            = walfile.IDsOf
	IsSealed         = walfile.IsSealed
	LogFiles         = walfile.LogFiles
	Owner            = walfile.Owner
	UseSmallSegments = walfile.UseSmallSegments
)

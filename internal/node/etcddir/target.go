package etcddir

import (
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// Target is what a rewrite makes of a directory.
type Target struct {
	Kind fleet.RewriteKind
	// IDs are the new ones. Terms start at the FirstTerm of Generation.
	IDs        walfile.IDs
	Generation fleet.Generation
	// UID is the cluster's, if it is a fleet's.
	UID fleet.ClusterUID
	// Name is the one that etcd will be started with. From then on, a database that knows the
	// member by another is refused as not its own. A learner may leave it out.
	Name string
	// PeerURL is a source's own.
	PeerURL string
	// Origin is the generation's. A source is made from Snapshot if that is set, from nothing if
	// Origin.Log is zero, and otherwise from the directory's data.
	Origin fleet.Origin
	// Tail is the path of the stored tail, for a source whose origin has one. It is left as it is.
	Tail string
	// Snapshot is the path of a snapshot file. It is left as it is, unless Spend lets it become the database.
	Snapshot string
	Spend    bool
	// Replay has the entries from Snapshot, or from nothing, up to Origin.Archived.
	Replay *Replay
	// From, if set, has a source undo all that it applied after that point, so that its tail may replace committed entries.
	From *Point
	// KeepFrom asks for the entries after this index to be kept, where they are on disk.
	KeepFrom fleet.Index
	// Shared is as in message.RewriteRequest.
	Shared fleet.Index
	// SetAside, if set, keeps the old member directory as an Aside with this note.
	SetAside []byte
	// Before, if set, is given the data that the target is made from, before anything changes. Its error ends the rewrite.
	Before func(fleet.Disk) error `json:"-"`
	// stock is set for a directory that stock etcd will start, under any name.
	stock bool
	// settled asks for the log to be applied to the database, and not kept.
	settled bool
	// olderThrough is as in settlement.
	olderThrough fleet.Index
}

func (t Target) metadata() walfile.Metadata {
	if t.stock {
		return walfile.Metadata{IDs: t.IDs}
	}
	return walfile.Metadata{IDs: t.IDs, Name: t.Name}
}

// Check refuses a target that is incomplete, before anything is touched.
func (t Target) Check() error {
	if t.IDs.Member == 0 || t.IDs.Cluster == 0 || t.Generation == 0 {
		return fleet.Refuse(fleet.Invalid, "a rewrite needs a member ID, a cluster ID and a generation")
	}
	switch t.Kind {
	case fleet.AsWarm, fleet.AsEmpty:
		return nil
	case fleet.AsSource:
		if urls, err := types.NewURLs([]string{t.PeerURL}); err != nil {
			return fleet.Refuse(fleet.Invalid, "peer URL %q: %v", t.PeerURL, err)
		} else if urls[0].Fragment != "" || urls[0].String() != t.PeerURL {
			return fleet.Refuse(fleet.Invalid, "peer URL %q is not of the form https://host:port", t.PeerURL)
		}
		if t.Origin.FromArchive() && (t.Replay == nil || t.Replay.history.Log.Last != t.Origin.Archived) {
			return fleet.Refuse(fleet.Empty, "the archive does not reach entry %s", t.Origin.Archived)
		}
		if len(t.Origin.Tail) > 0 && (t.Tail == "" || t.Snapshot != "" && t.Replay == nil) {
			return fleet.Refuse(fleet.Invalid, "the origin has a tail, which needs a tail's file and a base with a log")
		}
		if t.Origin.Backup != nil && t.Origin.Backup.Key != "" && t.Snapshot == "" {
			return fleet.Refuse(fleet.Invalid, "the origin is a backup, and no snapshot file was given")
		}
		return nil
	}
	return fleet.Refuse(fleet.Invalid, "unknown kind of rewrite %q", t.Kind)
}

// usesData reports whether the target is built from what the directory holds.
func (t Target) usesData() bool {
	return t.Kind == fleet.AsWarm || t.Kind == fleet.AsSource && t.Snapshot == "" && t.Replay == nil && t.Origin.Log.Last.Index != 0
}

// accepts refuses data that the target can't be made from.
func (t Target) accepts(d *fleet.Disk) error {
	switch last := d.Log.Last; {
	case t.Kind == fleet.AsWarm && !t.Origin.Admits(d.Commit, t.Generation, t.Shared):
		return fleet.Refuse(fleet.Diverged, "it committed %s, which the source's log, ending at %s, does not hold", d.Commit, t.Origin.Log.Last)
	case t.Kind == fleet.AsSource && last != t.Origin.Log.Last:
		return fleet.Refuse(fleet.Mismatch, "the log ends at %s, not at %s", last, t.Origin.Log.Last)
	case last.Term.Generation() > t.Generation, t.Kind == fleet.AsSource && last.Term.Generation() == t.Generation:
		return fleet.Refuse(fleet.Mismatch, "the log has entry %s, so it can't begin generation %d", last, t.Generation)
	case slices.Contains(d.Removed, t.IDs.Member), slices.Contains(everyMember(d), t.IDs.Member):
		return fleet.Refuse(fleet.Mismatch, "member ID %s has been used before", t.IDs.Member)
	}
	return nil
}

// everyMember returns the IDs that may be members once the whole log is applied. Whether etcd will
// accept each change does not matter, since it also rejects the removal of a stranger.
func everyMember(d *fleet.Disk) (ids []fleet.MemberID) {
	for _, p := range d.Membership {
		ids = append(ids, p.ID)
	}
	for _, c := range d.Changes {
		ids = append(ids, c.Member)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// plan returns the log that makes the data into the target. No data is the zero Disk.
func (t Target) plan(from contents) newLog {
	d := from.disk
	l := newLog{Metadata: t.metadata(), from: from.log(), members: d.Membership, term: max(t.Generation.FirstTerm(), d.Log.Last.Term)}
	base, _ := d.Log.At(max(min(t.KeepFrom, d.Applied.Index), d.Log.Base.Index))
	l.kept = walfile.After(d.Log, base)
	if t.Kind != fleet.AsSource {
		// It is in no membership, so it can't campaign. The leader's log or snapshot will add it.
		l.commit = d.Commit.Index
		return l
	}
	self, old := newMember(t.IDs.Member, t.Name, t.PeerURL), everyMember(d)
	if len(old) == 0 {
		l.change(raftpb.ConfChangeAddNode, t.IDs.Member, self)
		return l
	}
	// Raft panics if it has no voter, so the source comes in before the others go. etcd would reject
	// it for sharing a URL with one of them, but it compares only strings, and dials without the fragment.
	l.change(raftpb.ConfChangeAddNode, t.IDs.Member, newMember(t.IDs.Member, t.Name, t.urlFor(t.IDs.Member)))
	for _, id := range old {
		l.change(raftpb.ConfChangeRemoveNode, id, nil)
	}
	l.change(raftpb.ConfChangeUpdateNode, t.IDs.Member, self)
	return l
}

// urlFor is the source's address, in a form that no other member has.
func (t Target) urlFor(id fleet.MemberID) string { return t.PeerURL + "#" + id.String() }

// planSettled returns the log of a source whose database was changed outside the log. It begins at
// a position that no other log has, so every joiner must take a snapshot.
func (t Target) planSettled(last fleet.Index) newLog {
	base := fleet.Position{Term: t.Generation.FirstTerm(), Index: last + 1}
	return newLog{
		Metadata: t.metadata(), kept: fleet.Log{Base: base, Last: base},
		members: fleet.Membership{{ID: t.IDs.Member}}, term: base.Term, commit: base.Index,
	}
}

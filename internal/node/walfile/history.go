package walfile

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// History is what a series of records amounts to. It does no I/O and keeps no payload.
type History struct {
	Metadata
	// Log is the unbroken run of entries at the end. Where older segments were purged, the term of
	// its base is not known, and is zero.
	Log     fleet.Log
	Changes []fleet.LoggedChange
	// Term, vote and commit are the last hard state's.
	Term   fleet.Term
	Vote   fleet.MemberID
	Commit fleet.Index
	// Snapshot is the one that etcd would boot from. It writes a leader's snapshot first and then
	// the hard state that commits it, so until then that one is only offered. Its own marks can come
	// in between, so offered has them all, lowest first.
	Snapshot SnapshotRecord
	offered  []SnapshotRecord
	// Anchored is set once the next entry's index is known, and served by the first ordinary entry.
	Anchored, served bool
}

// SnapshotRecord marks an entry that the database had reached.
type SnapshotRecord struct {
	fleet.Position
	// Members includes the learners.
	Members, Learners []uint64
}

func (h *History) add(r Record) error {
	switch r.Kind {
	case wal.EntryType:
		e, err := ParseEntry(r.Data)
		if err != nil {
			return err
		}
		return h.AddEntry(e)
	case wal.StateType:
		f, ok := ParseFields(r.Data)
		if !ok || f.bytes != nil {
			return fleet.Damage("the log has a malformed hard state")
		}
		h.Term, h.Vote, h.Commit = fleet.Term(f.Number[1]), fleet.MemberID(f.Number[2]), fleet.Index(f.Number[3])
	case wal.SnapshotType:
		var s walpb.Snapshot
		if proto.Unmarshal(r.Data, &s) != nil || (s.GetIndex() == 0) != (s.GetTerm() == 0) {
			return fleet.Damage("the log has a malformed snapshot record")
		}
		h.Anchored = h.Anchored || s.GetIndex() == 0
		h.offer(SnapshotRecord{
			fleet.Position{Term: fleet.Term(s.GetTerm()), Index: fleet.Index(s.GetIndex())},
			MembersOf(s.GetConfState()), s.GetConfState().GetLearners(),
		})
	case wal.MetadataType:
		m, err := parseMetadata(r.Data)
		if err != nil {
			return err
		}
		if h.Member != 0 && m != h.Metadata {
			return fleet.Damage("the log has segments of both member %s and member %s", h.Member, m.Member)
		}
		h.Metadata = m
	default:
		return fleet.Damage("the log has a record of unknown type %d", r.Kind)
	}
	for len(h.offered) > 0 && h.offered[0].Index <= h.Commit {
		h.acceptSnapshot(0)
	}
	return nil
}

func (h *History) offer(s SnapshotRecord) {
	if s.Index != 0 && s.Index >= h.Snapshot.Index {
		h.offered = append(h.offered, s)
		slices.SortStableFunc(h.offered, func(a, b SnapshotRecord) int { return cmp.Compare(a.Index, b.Index) })
	}
}

// acceptSnapshot takes one of those on offer, and drops the earlier ones.
func (h *History) acceptSnapshot(i int) {
	h.Snapshot, h.offered = h.offered[i], h.offered[i+1:]
	at := h.Snapshot.Position
	switch {
	case at.Index < h.Log.Base.Index:
	case at.Index == h.Log.Base.Index && h.Log.Base.Term == 0:
		h.Log.Base = at
	case !h.Log.Holds(at):
		h.Restart(at)
	case !h.served && at == h.Log.Last:
		// `etcdutl snapshot restore` invents the entries before its snapshot. They don't lead to its database.
		h.Restart(at)
	}
}

// Restart drops every entry, and goes on after base.
func (h *History) Restart(base fleet.Position) {
	h.Log, h.Changes = fleet.Log{Base: base, Last: base}, nil
}

// AddEntry appends an entry, in place of any that it overwrites.
func (h *History) AddEntry(e Entry) error {
	if i := slices.IndexFunc(h.offered, func(o SnapshotRecord) bool {
		return e.Index == o.Index+1 && e.Term >= o.Term && !h.Log.Holds(o.Position)
	}); i >= 0 {
		h.acceptSnapshot(i)
	}
	switch gap := e.Index > h.Log.Last.Index+1; {
	case gap && h.Anchored:
		return fleet.Damage("the log jumps from entry %s to %s", h.Log.Last, e.Position)
	case gap, e.Index <= h.Log.Base.Index:
		h.Restart(fleet.Position{Index: e.Index - 1})
	case e.Index <= h.Log.Last.Index:
		h.Log.Last, _ = h.Log.At(e.Index - 1)
		h.Log.Runs = slices.DeleteFunc(h.Log.Runs, func(p fleet.Position) bool { return p.Index >= e.Index })
		h.Changes = slices.DeleteFunc(h.Changes, func(c fleet.LoggedChange) bool { return c.Index >= e.Index })
	}
	if e.Term < h.Log.Last.Term {
		return fleet.Damage("the log's term falls from entry %s to %s", h.Log.Last, e.Position)
	}
	if e.Kind == raftpb.EntryConfChange {
		change, err := ParseChange(e)
		if err != nil {
			return err
		}
		h.Changes = append(h.Changes, change)
	}
	if len(h.Log.Runs) == 0 || e.Term != h.Log.Last.Term {
		h.Log.Runs = append(h.Log.Runs, e.Position)
	}
	h.Log.Last, h.Anchored, h.served = e.Position, true, h.served || e.Kind == raftpb.EntryNormal
	return nil
}

// After returns the part of a log that follows one of its entries.
func After(l fleet.Log, base fleet.Position) fleet.Log {
	rest := fleet.Log{Base: base, Last: base}
	if next, ok := l.At(base.Index + 1); ok {
		rest.Last, rest.Runs = l.Last, []fleet.Position{next}
		for _, run := range l.Runs {
			if run.Index > next.Index {
				rest.Runs = append(rest.Runs, run)
			}
		}
	}
	return rest
}

// MembersOf lists a configuration's voters and learners.
func MembersOf(conf *raftpb.ConfState) []uint64 {
	return slices.Concat(conf.GetVoters(), conf.GetLearners())
}

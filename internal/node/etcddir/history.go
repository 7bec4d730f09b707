package etcddir

import (
	"cmp"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// history is what a series of records amounts to. It does no I/O and keeps no payload.
type history struct {
	metadata
	// log is the unbroken run of entries at the end. Where older segments were purged, the term of
	// its base is not known, and is zero.
	log     fleet.Log
	changes []fleet.LoggedChange
	// term, vote and commit are the last hard state's.
	term   fleet.Term
	vote   fleet.MemberID
	commit fleet.Index
	// snapshot is the one that etcd would boot from. It writes a leader's snapshot first and then
	// the hard state that commits it, so until then that one is only offered. Its own marks can come
	// in between, so offered has them all, lowest first.
	snapshot snapshotRecord
	offered  []snapshotRecord
	// anchored is set once the next entry's index is known, and served by the first ordinary entry.
	anchored, served bool
}

type snapshotRecord struct {
	fleet.Position
	// members includes the learners.
	members, learners []uint64
}

func (h *history) add(r record) error {
	switch r.kind {
	case wal.EntryType:
		e, err := parseEntry(r.data)
		if err != nil {
			return err
		}
		return h.addEntry(e)
	case wal.StateType:
		f, ok := parseFields(r.data)
		if !ok || f.bytes != nil {
			return damaged("the log has a malformed hard state")
		}
		h.term, h.vote, h.commit = fleet.Term(f.number[1]), fleet.MemberID(f.number[2]), fleet.Index(f.number[3])
	case wal.SnapshotType:
		var s walpb.Snapshot
		if proto.Unmarshal(r.data, &s) != nil || (s.GetIndex() == 0) != (s.GetTerm() == 0) {
			return damaged("the log has a malformed snapshot record")
		}
		h.anchored = h.anchored || s.GetIndex() == 0
		h.offer(snapshotRecord{
			fleet.Position{Term: fleet.Term(s.GetTerm()), Index: fleet.Index(s.GetIndex())},
			idsOf(s.GetConfState()), s.GetConfState().GetLearners(),
		})
	case wal.MetadataType:
		m, err := parseMetadata(r.data)
		if err != nil {
			return err
		}
		if h.Member != 0 && m != h.metadata {
			return damaged("the log has segments of both member %s and member %s", h.Member, m.Member)
		}
		h.metadata = m
	default:
		return damaged("the log has a record of unknown type %d", r.kind)
	}
	for len(h.offered) > 0 && h.offered[0].Index <= h.commit {
		h.acceptSnapshot(0)
	}
	return nil
}

func (h *history) offer(s snapshotRecord) {
	if s.Index != 0 && s.Index >= h.snapshot.Index {
		h.offered = append(h.offered, s)
		slices.SortStableFunc(h.offered, func(a, b snapshotRecord) int { return cmp.Compare(a.Index, b.Index) })
	}
}

// acceptSnapshot takes one of those on offer, and drops the earlier ones.
func (h *history) acceptSnapshot(i int) {
	h.snapshot, h.offered = h.offered[i], h.offered[i+1:]
	at := h.snapshot.Position
	switch {
	case at.Index < h.log.Base.Index:
	case at.Index == h.log.Base.Index && h.log.Base.Term == 0:
		h.log.Base = at
	case !h.log.Holds(at):
		h.restart(at)
	case !h.served && at == h.log.Last:
		// `etcdutl snapshot restore` invents the entries before its snapshot. They don't lead to its database.
		h.restart(at)
	}
}

func (h *history) restart(base fleet.Position) {
	h.log, h.changes = fleet.Log{Base: base, Last: base}, nil
}

func (h *history) addEntry(e entry) error {
	if i := slices.IndexFunc(h.offered, func(o snapshotRecord) bool {
		return e.Index == o.Index+1 && e.Term >= o.Term && !h.log.Holds(o.Position)
	}); i >= 0 {
		h.acceptSnapshot(i)
	}
	switch gap := e.Index > h.log.Last.Index+1; {
	case gap && h.anchored:
		return damaged("the log jumps from entry %s to %s", h.log.Last, e.Position)
	case gap, e.Index <= h.log.Base.Index:
		h.restart(fleet.Position{Index: e.Index - 1})
	case e.Index <= h.log.Last.Index:
		h.log.Last, _ = h.log.At(e.Index - 1)
		h.log.Runs = slices.DeleteFunc(h.log.Runs, func(p fleet.Position) bool { return p.Index >= e.Index })
		h.changes = slices.DeleteFunc(h.changes, func(c fleet.LoggedChange) bool { return c.Index >= e.Index })
	}
	if e.Term < h.log.Last.Term {
		return damaged("the log's term falls from entry %s to %s", h.log.Last, e.Position)
	}
	if e.kind == raftpb.EntryConfChange {
		change, err := parseChange(e)
		if err != nil {
			return err
		}
		h.changes = append(h.changes, change)
	}
	if len(h.log.Runs) == 0 || e.Term != h.log.Last.Term {
		h.log.Runs = append(h.log.Runs, e.Position)
	}
	h.log.Last, h.anchored, h.served = e.Position, true, h.served || e.kind == raftpb.EntryNormal
	return nil
}

// after returns the part of a log that follows one of its entries.
func after(l fleet.Log, base fleet.Position) fleet.Log {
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

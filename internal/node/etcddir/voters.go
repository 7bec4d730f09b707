package etcddir

import (
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// raftMembership returns Raft's own configuration as of what the database has applied.
//
// The members bucket won't do: etcd 3.5.1 to 3.5.19 never store a promotion there, and upgrades
// carry stale members along. Nor will the database's confState alone: a restored snapshot keeps that
// of the cluster that it came from. So this does as Raft does, from the log's snapshot and changes.
func raftMembership(db *etcddb.Database, h *walfile.History) fleet.Membership {
	stored := db.Membership()
	// Only the database shows which additions etcd rejected, as it does one that repeats a URL.
	accepted := func(id fleet.MemberID) bool {
		return db.Knows(id) || slices.Contains(walfile.MembersOf(db.Conf), uint64(id))
	}
	conf, ok := replayChanges(h, db.Applied, accepted)
	if !ok {
		conf = db.Conf
		if len(conf.GetVoters()) == 0 || slices.ContainsFunc(walfile.MembersOf(conf), func(id uint64) bool { return !db.Knows(fleet.MemberID(id)) }) {
			return stored
		}
	}
	var m fleet.Membership
	for _, id := range walfile.MembersOf(conf) {
		known, _ := stored.Find(fleet.MemberID(id))
		m = append(m, fleet.Peer{ID: fleet.MemberID(id), Learner: slices.Contains(conf.Learners, id), URLs: known.URLs})
	}
	return m.Sorted()
}

// completeSnapshot takes the members from the .snap file, where etcd 3.4 recorded none in the log.
func completeSnapshot(m walfile.Dir, r *walfile.SnapshotRecord) {
	if r.Index == 0 || len(r.Members) > 0 {
		return
	}
	if s, err := snap.Read(zap.NewNop(), filepath.Join(m.Snap(), fmt.Sprintf("%016x-%016x.snap", uint64(r.Term), uint64(r.Index)))); err == nil {
		conf := s.GetMetadata().GetConfState()
		r.Members, r.Learners = walfile.MembersOf(conf), conf.GetLearners()
	}
}

// replayChanges fails if the log does not lead from a known configuration to the applied entry.
func replayChanges(h *walfile.History, applied fleet.Position, accepted func(fleet.MemberID) bool) (*raftpb.ConfState, bool) {
	from := h.Snapshot
	if at, ok := h.Log.At(applied.Index); !ok || at != applied || from.Index > applied.Index || from.Index < h.Log.Base.Index ||
		from.Index != 0 && len(from.Members) == 0 {
		return nil, false
	}
	members, learners := slices.Clone(from.Members), slices.Clone(from.Learners)
	var removed []uint64
	for _, c := range h.Changes {
		id := uint64(c.Member)
		is := func(other uint64) bool { return other == id }
		switch present := slices.Contains(members, id); {
		case c.Index <= from.Index || c.Index > applied.Index:
		case c.Kind == fleet.Promote:
			learners = slices.DeleteFunc(learners, is)
		case c.Kind == fleet.Remove && present:
			members, learners, removed = slices.DeleteFunc(members, is), slices.DeleteFunc(learners, is), append(removed, id)
		case present || slices.Contains(removed, id) || !accepted(c.Member):
		case c.Kind == fleet.AddLearner:
			members, learners = append(members, id), append(learners, id)
		case c.Kind == fleet.AddVoter:
			members = append(members, id)
		}
	}
	voters := slices.DeleteFunc(members, func(id uint64) bool { return slices.Contains(learners, id) })
	return &raftpb.ConfState{Voters: voters, Learners: learners}, true
}

package etcddir

import (
	"fmt"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

// raftMembership returns Raft's own configuration as of what the database has applied.
//
// The members bucket won't do: etcd 3.5.1 to 3.5.19 never store a promotion there, and upgrades
// carry stale members along. Nor will the database's confState alone: a restored snapshot keeps that
// of the cluster that it came from. So this does as Raft does, from the log's snapshot and changes.
func raftMembership(db *database, h *history) fleet.Membership {
	stored := db.membership()
	// Only the database shows which additions etcd rejected, as it does one that repeats a URL.
	accepted := func(id fleet.MemberID) bool { return db.knows(id) || slices.Contains(idsOf(db.conf), uint64(id)) }
	conf, ok := replayChanges(h, db.applied, accepted)
	if !ok {
		conf = db.conf
		if len(conf.GetVoters()) == 0 || slices.ContainsFunc(idsOf(conf), func(id uint64) bool { return !db.knows(fleet.MemberID(id)) }) {
			return stored
		}
	}
	var m fleet.Membership
	for _, id := range idsOf(conf) {
		known, _ := stored.Find(fleet.MemberID(id))
		m = append(m, fleet.Peer{ID: fleet.MemberID(id), Learner: slices.Contains(conf.Learners, id), URLs: known.URLs})
	}
	return m.Sorted()
}

// completeSnapshot takes the members from the .snap file, where etcd 3.4 recorded none in the log.
func (m memberDir) completeSnapshot(r *snapshotRecord) {
	if r.Index == 0 || len(r.members) > 0 {
		return
	}
	if s, err := snap.Read(zap.NewNop(), filepath.Join(m.snap(), fmt.Sprintf("%016x-%016x.snap", uint64(r.Term), uint64(r.Index)))); err == nil {
		conf := s.GetMetadata().GetConfState()
		r.members, r.learners = idsOf(conf), conf.GetLearners()
	}
}

// replayChanges fails if the log does not lead from a known configuration to the applied entry.
func replayChanges(h *history, applied fleet.Position, accepted func(fleet.MemberID) bool) (*raftpb.ConfState, bool) {
	from := h.snapshot
	if at, ok := h.log.At(applied.Index); !ok || at != applied || from.Index > applied.Index || from.Index < h.log.Base.Index ||
		from.Index != 0 && len(from.members) == 0 {
		return nil, false
	}
	members, learners := slices.Clone(from.members), slices.Clone(from.learners)
	var removed []uint64
	for _, c := range h.changes {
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

func idsOf(conf *raftpb.ConfState) []uint64 {
	return slices.Concat(conf.GetVoters(), conf.GetLearners())
}

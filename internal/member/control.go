package member

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/rpc"
)

// hashWait is how long a member may take to reach the revision that it is asked to hash.
const hashWait = 2 * time.Second

func (m *member) controlCalls() http.Handler {
	mux := http.NewServeMux()
	api.LookMember.Handle(mux, m.look)
	api.FollowMember.HandleStream(mux, m.follow)
	api.PushLease.Handle(mux, m.takeLease)
	api.Propose.Handle(mux, m.propose)
	api.HandOver.Handle(mux, m.handOver)
	api.Rule.Handle(mux, m.rule)
	api.ListKeys.HandleStream(mux, m.listKeys)
	api.ShowKey.Handle(mux, m.showKey)
	api.ListFormers.Handle(mux, m.listFormers)
	api.SendFormer.HandleStream(mux, m.sendFormer)
	api.Hash.Handle(mux, m.hash)
	api.Ready.Handle(mux, m.ready)
	api.SnapshotMember.HandleStream(mux, m.snapshot)
	return mux
}

// state never waits for the database, nor for more than a moment for the disk.
func (m *member) state() api.MemberState {
	if !m.isBooted() {
		return api.MemberState{Ruling: m.gate.Ruling()}
	}
	now := m.standing()
	s := api.MemberState{
		Booted: true, Leader: now.leader, Leased: now.leased, Membership: now.membership, Term: fleet.Term(m.node.Term()),
		Commit: fleet.Index(m.node.CommittedIndex()), Applied: fleet.Index(m.node.AppliedIndex()),
	}
	s.NoSpace = slices.ContainsFunc(m.node.Alarms(), func(a *pb.AlarmMember) bool { return a.Alarm == pb.AlarmType_NOSPACE })
	s.Ruling = m.gate.Ruling()
	m.disk.describe(m.node, &s)
	m.pulse.describe(&s)
	return s
}

func (m *member) look(ctx context.Context, req api.LookRequest) (api.MemberState, error) {
	if err := m.expect(req.Identity); err != nil {
		return api.MemberState{}, err
	}
	if req.Prove <= 0 || !m.isBooted() || !m.node.HasLeader() {
		return m.state(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, req.Prove)
	defer cancel()
	// Only a barrier proposed after a membership was applied shows that a majority has synced its commit.
	for before := m.node.membership(); m.node.Barrier(ctx) == nil; {
		s := m.state()
		if s.Membership.Equal(before) {
			s.Proved, s.Revision = true, fleet.Revision(m.node.KV().Rev())
			return s, nil
		}
		before = s.Membership
	}
	return m.state(), nil
}

func (m *member) follow(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expect(id); err != nil {
		return err
	}
	out := json.NewEncoder(w)
	for ctx.Err() == nil {
		changed, due := m.gate.Changed(), time.Now().Add(untilChore())
		if out.Encode(m.state()) != nil || http.NewResponseController(w).Flush() != nil {
			panic(http.ErrAbortHandler)
		}
		select {
		case <-changed:
		case <-time.After(time.Until(due)):
			m.pulse.beat(due)
		case <-ctx.Done():
		}
	}
	return nil
}

func (m *member) ready(ctx context.Context, req api.ReadyRequest) (bool, error) {
	if own := m.Identity.Volume.Cluster(); req.Cluster != own {
		return false, fleet.Refuse(fleet.Mismatch, "this is a member of %s, not of %s", own, req.Cluster)
	}
	return m.gate.Await(ctx, req.Wait) == nil, nil
}

func (m *member) rule(_ context.Context, req api.RuleRequest) (none rpc.None, _ error) {
	if err := m.expect(req.Identity); err != nil {
		return none, err
	}
	m.gate.Rule(req.Ruling)
	return none, m.notes.markRuling(req.Ruling)
}

func (m *member) hash(ctx context.Context, req api.HashRequest) (api.HashReply, error) {
	if err := m.expectBooted(req.Identity); err != nil {
		return api.HashReply{}, err
	}
	waiting, cancel := context.WithTimeout(ctx, hashWait)
	defer cancel()
	if poll(waiting, func() (bool, error) { return m.node.KV().Rev() >= int64(req.Revision), nil }) != nil {
		return api.HashReply{}, fleet.Refuse(fleet.Behind, "the member has not reached revision %d", req.Revision)
	}
	reply, err := m.node.hash(ctx, req.Revision)
	reply.Overwrites = m.notes.overwritten()
	return reply, err
}

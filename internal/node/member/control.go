package member

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/strain"
	"requorum/internal/durable/budget"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
	"requorum/internal/node/threads"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// hashWait is how long a member may take to reach the revision that it is asked to hash.
const hashWait = 2 * time.Second

func (m *member) controlCalls() http.Handler {
	mux := http.NewServeMux()
	api.LookMember.Handle(mux, m.look)
	api.FollowMember.HandleStream(mux, m.follow)
	api.PushLease.Handle(mux, m.takeLease)
	api.PushRevoked.Handle(mux, func(_ context.Context, revoked pki.Revoked) (none rpc.None, _ error) {
		m.creds.TurnAway(revoked)
		return none, nil
	})
	api.TellTrust.Handle(mux, m.hearTrust)
	api.PushLeaseBound.Handle(mux, m.takeLeaseBound)
	api.Propose.Handle(mux, m.propose)
	api.Fill.Handle(mux, m.fill)
	api.FeedMember.HandleUpload(mux, m.feed)
	api.HandOver.Handle(mux, m.handOver)
	api.NoteSick.Handle(mux, m.noteSick)
	api.Warn.Handle(mux, m.takeWarning)
	api.SendClientsAway.Handle(mux, m.sendClientsAway)
	api.NoteDown.Handle(mux, m.noteDown)
	api.Doubt.Handle(mux, m.takeDoubt)
	api.PrepareCarry.Handle(mux, m.prepareCarry)
	api.NameHeir.Handle(mux, m.noteHeir)
	api.RaiseAlarm.Handle(mux, m.raiseAlarm)
	api.ClearAlarm.Handle(mux, m.clearAlarm)
	api.NoteDispute.Handle(mux, m.noteDispute)
	api.ListKeys.HandleStream(mux, m.listKeys)
	api.ListRows.HandleStream(mux, m.listRows)
	api.ShowKey.Handle(mux, m.showKey)
	api.TellMirrors.Handle(mux, m.tellMirrors)
	api.Freeze.Handle(mux, m.freeze)
	api.ReadMemberTail.HandleStream(mux, m.readTail)
	api.CarryMember.Handle(mux, m.carry)
	api.RejoinMember.Handle(mux, m.rejoin)
	api.NoteArchived.Handle(mux, m.noteArchived)
	api.Defragment.Handle(mux, m.defragment)
	api.Admit.Handle(mux, m.takeAdmission)
	mux.Handle("GET /metrics", metricsHandler())
	api.Hash.Handle(mux, m.hash)
	api.SumRows.Handle(mux, m.sumRows)
	api.SumAndScrub.Handle(mux, m.sumAndScrub)
	api.HandleNews(mux, m.readiness, m.news, m.gate.Changed)
	api.AskToRedial.Handle(mux, m.askToRedial)
	api.InviteToRedial.Handle(mux, m.inviteToRedial)
	api.SnapshotMember.HandleStream(mux, m.snapshot)
	api.StreamBackup.HandleStream(mux, m.backUp)
	api.ExportMember.HandleStream(mux, m.exportUnopened)
	api.Vouch.Handle(mux, m.vouch)
	api.TellOfStandby.Handle(mux, m.hearOfStandby)
	m.node.copy.Handle(mux)
	// An agent can give a lease and read the whole database.
	return rpc.Only(pki.Identity{Role: pki.Agent, Name: string(m.Machine)}, mux)
}

// stateOf never waits for the database, nor for more than a moment for the disk. It is refused if the
// member has another identity by the end, since the floor of one generation must not pass for another's.
func (m *member) stateOf(id fleet.Identity) (message.MemberState, error) {
	if !m.isBooted() {
		toiling := m.log.Load() != nil && m.pulse.toils(m.node)
		return message.MemberState{Release: fleet.NewestVersion, Mirrors: m.mirrors(), ShutBy: m.shutBy(), Toiling: toiling, BootWork: bootWork()}, m.expect(id)
	}
	now, laps := m.standing(), m.node.port.laps.told.Load() // before the floor, which must cover them
	s := message.MemberState{
		Release: fleet.NewestVersion, Booted: true, Leader: now.leader, Leased: now.leased, Membership: now.membership, Term: fleet.Term(m.node.Term()),
		Commit: fleet.Index(m.node.CommittedIndex()), Applied: fleet.Index(m.node.AppliedIndex()),
	}
	if s.Applied == 0 { // etcd counts only what this process has applied, and a joiner's log may have nothing to replay
		s.Applied = fleet.Index(etcdhooks.ConsistentIndex(m.node.EtcdServer).ConsistentIndex())
	}
	if s.Leader == id.Member {
		s.LogBase = m.log.Load().memory.Base()
	}
	s.NoSpace, s.Corrupt, s.Barred = m.node.alarmed(pb.AlarmType_NOSPACE), m.node.alarmed(pb.AlarmType_CORRUPT), m.notes.barred()
	s.Tight, s.Bloated, s.Defragmenting = m.upkeep.tight.Load(), m.upkeep.bloated.Load(), m.upkeep.busy.Load()
	s.OutOfDisk, s.CertificateEnds = m.growth.stopped.Load(), m.ending.end(time.Now())
	m.disk.describe(m.node, &s)
	s.LeaseBound, s.WantedBound = m.node.bound.State()
	s.Promise, s.Sync = m.log.Load().promised(), m.log.Load().syncs.soFar(api.Now()).Typical(api.Now())
	s.CPU = strain.Percent(m.aside.cpu.Load())
	m.node.port.pauses.describe(&s)
	own := s.Latency
	m.pulse.describe(&s)
	if !m.node.port.long.excuse(time.Now()) {
		own = s.Latency
	}
	s.Toiling, s.Uncompared = m.pulse.toils(m.node), !m.node.compared.Load()
	s.Rejoined, s.Calls = m.node.rejoined.Load(), int(m.calls.Load())+m.intake.Waiting()
	s.Limits, s.Clients, s.ClientCA = m.node.limiter.Limits(), m.intake.Level(), m.clientCA.current.Load().text
	s.Laps = laps
	m.latency.Store(int64(own))
	if s.Floor.Commit.Term.Generation() != id.Generation() {
		s.Floor = fleet.Floor{}
	}
	s.Alarm, s.Frozen, s.Mirrors = m.alarm.Load(), m.manifest.Load().Sealed(), m.mirrors()
	word, _ := m.word(m.otherVoters())
	s.Quiet, s.Alarm = word.Quiet, s.Alarm && word.Quiet >= message.AlarmAfter // it may have heard since it last looked
	s.Alarm, s.Misses = s.Alarm || m.lostMajority(), m.node.port.doubts.missed()
	return s, m.expect(id)
}

func (m *member) look(ctx context.Context, req api.LookRequest) (message.MemberState, error) {
	if err := m.expect(req.Identity); err != nil {
		return message.MemberState{}, err
	}
	if req.Prove <= 0 || !m.isBooted() || !m.node.HasLeader() {
		return m.stateOf(req.Identity)
	}
	ctx, cancel := context.WithTimeout(ctx, req.Prove)
	defer cancel()
	// Only a barrier proposed after a membership was applied shows that a majority has synced its commit.
	for before := m.node.membership(); m.node.Barrier(ctx) == nil; {
		s, err := m.stateOf(req.Identity)
		if err != nil || s.Frozen {
			return s, err
		}
		if s.Membership.Equal(before) {
			s.Proved, s.Revision, s.LeaseWait = true, fleet.Revision(m.node.KV().Rev()), m.leases.Lessor().WaitLeft()
			s.Kept, err = etcddb.KeptRevisions(m.node.Backend())
			return s, err
		}
		before = s.Membership
	}
	return m.stateOf(req.Identity)
}

func (m *member) takeAdmission(_ context.Context, req message.AdmitRequest) (none rpc.None, _ error) {
	if err := m.expect(req.Identity); err != nil {
		return none, err
	}
	m.node.limiter.Set(req.Limits)
	defer m.gate.Wake() // so that its agent hears at once
	return none, m.trustClients(req.ClientCA)
}

func (m *member) follow(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expect(id); err != nil {
		return err
	}
	out := json.NewEncoder(w)
	var counted uint64
	for onTime := true; ctx.Err() == nil; {
		changed, due := m.gate.Changed(), time.Now().Add(pace.UntilChore())
		s, err := m.stateOf(m.node.identity())
		if err != nil {
			continue // it has just been carried
		}
		s.At = api.Now()
		line := api.Followed{MemberState: s, Copy: m.copyUnderWay()}
		if onTime && s.Booted { // news of an election or a recovery stays short
			line.Reading, counted = m.intake.Tally.ReadAfter(counted)
		}
		if out.Encode(line) != nil || http.NewResponseController(w).Flush() != nil {
			panic(http.ErrAbortHandler)
		}
		select {
		case <-changed:
		case <-time.After(time.Until(due)):
		case <-ctx.Done():
		}
		onTime = !time.Now().Before(due)
	}
	return nil
}

func (m *member) awaitRevision(ctx context.Context, id fleet.Identity, revision fleet.Revision) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, hashWait)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) { return m.node.KV().Rev() >= int64(revision), nil }) != nil {
		return fleet.Refuse(fleet.Behind, "the member has not reached revision %d", revision)
	}
	return nil
}

func (m *member) hash(ctx context.Context, req api.HashRequest) (message.HashReply, error) {
	if err := m.awaitRevision(ctx, req.Identity, req.Revision); err != nil {
		return message.HashReply{}, err
	}
	defer threads.Toil(1)()
	reply, err := m.node.hash(ctx, req.Revision, budget.Read(diskshare.Standing).Pass)
	if err != nil {
		return reply, err
	}
	// Old volumes are deleted on the strength of this, so the copy proves all of its rows.
	return reply, m.node.sums.Backend().ScrubAtPace(ctx, budget.ReadDirectly(diskshare.Standing), nil)
}

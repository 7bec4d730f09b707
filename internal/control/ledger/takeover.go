package ledger

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/saves"
)

// Rule 19: an operator whose replica has no quorum seals all places but one, and goes on as the only voter
// of a new generation. The times here only keep it from doing so needlessly.

const (
	// beatEvery is how often a ledger with a quorum says so to the holders. One that has not heard that for quietAfter may be sealed.
	beatEvery, quietAfter = 200 * time.Millisecond, 700 * time.Millisecond
	// quietAfterRival replaces that for a holder which another survivor has sealed, so that two don't take turns.
	quietAfterRival = 3 * time.Second
	// electWithin is how long replicas that may yet elect a leader are left to: those that hear each other, or have just started.
	electWithin = 5 * time.Second
	// askBeforeStart is how long a start waits for holders that are starting too. Some need the ledger in order to.
	askBeforeStart = 3 * time.Second
)

// keepWatch takes the ledger over when it has lost its quorum. So does its leader if a survivor has sealed some
// holders and got no further, since only a later epoch can use those again.
func (s *Store) keepWatch(ctx context.Context) {
	r := s.replica
	var tried fleet.Epoch
	for led := time.Now(); len(r.peers) > 1 && beat.Next(ctx, stepEvery); {
		server := r.state.Load().server
		// This only begins the wait for quiet holders sooner. Nothing is sealed while Raft has a leader.
		outnumbered := s.outnumbered()
		leaderless := outnumbered || !r.hasLeader(server)
		// One that begins a generation is its only voter, so to take it over would only make it start again.
		if m := r.notes.get(); !leaderless || r.barred(m) != "" || m.Begins != 0 {
			led, leaderless = time.Now(), false
			r.obstacle.Store(nil)
		}
		if leaderless && (outnumbered || time.Since(led) > electWithin || !r.mayElect(server)) || server != nil && leads(server) && r.hasRival() {
			err := s.takeOver(ctx, !leaderless, &tried)
			if err == nil {
				led = time.Now()
				continue
			}
			if was := r.obstacle.Swap(new(err.Error())); ctx.Err() == nil && (was == nil || *was != err.Error()) {
				slog.Info("this operator can't take the ledger over yet", "operator", r.self, "why", err)
			}
			pause(ctx, stepEvery+rand.N(2*stepEvery))
		}
	}
}

// hasLeader takes Raft's word for a voter. A learner never campaigns, so Raft has it keep a dead leader for good.
func (r *replica) hasLeader(server *etcdserver.EtcdServer) bool {
	if server == nil || server.Leader() == 0 {
		return false
	}
	seat := r.seatOf(server, r.self)
	if leads(server) || seat.ID == fleet.MemberID(server.MemberID()) && !seat.Learner {
		return true
	}
	_, _, answers := r.leader()
	return answers
}

// latestEpoch looks for a takeover before a replica starts. Replicas that were taken over would otherwise elect a leader and
// commit entries that their successor lacks, and then could never go on from its log if it has died.
func (s *Store) latestEpoch(ctx context.Context, m manifest) fleet.Epoch {
	if m.Begins != 0 || s.replica.isVouchedFor(m.Member.Generation()) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, askBeforeStart)
	defer cancel()
	c := &claimant{Store: s}
	for {
		err := c.survey(ctx, func(api.Claimed) time.Duration { return 0 })
		epoch := c.freshest.History.Epoch()
		if err == nil || errors.Is(err, errNoHeir) || fleet.Generation(epoch) > m.Member.Generation() || !pause(ctx, 2*stepEvery) {
			return epoch
		}
	}
}

// hasRival reports whether a holder or another replica is sealed against this generation.
func (r *replica) hasRival() bool {
	return r.outbid.Load() || r.newestGeneration() > r.notes.get().Member.Generation()
}

// noteStoreActivity reads the store at the first sign of a lost quorum. It has no clock, so only two readings show it to be quiet.
func (s *Store) noteStoreActivity(ctx context.Context) {
	if len(s.replica.peers) > 1 {
		_, _ = (&claimant{Store: s}).call(ctx, place.TheStore, "", api.ClaimRequest{}, false) // the survey then takes longer
	}
}

// mayElect reports whether the replica hears most voters, or has yet to start. One that replays its log passes through the
// voters of earlier generations, which don't count.
func (r *replica) mayElect(server *etcdserver.EtcdServer) bool {
	if server == nil {
		return true
	}
	voters, heard, answers, generation := 0, 0, r.answers.all(), fleet.MemberID(server.MemberID()).Generation()
	for name := range r.peers {
		if seat, a := r.seatOf(server, name), answers[name]; seat.ID.Generation() == generation && !seat.Learner {
			voters++
			if name == r.self || a.Witness && a.Member == seat.ID && time.Since(a.at) < 2*exchangeEvery {
				heard++
			}
		}
	}
	return voters == 0 || heard >= fleet.Majority(voters)
}

// takeOver seals nothing until it has seen that it can finish. leading is set if this replica leads a quorum.
// tried is the epoch of its last try.
func (s *Store) takeOver(ctx context.Context, leading bool, tried *fleet.Epoch) error {
	r, c, began := s.replica, &claimant{Store: s}, time.Now()
	member, newest := r.notes.get().Member, r.newestGeneration()
	own, err := s.own.Claim(ctx, api.ClaimRequest{})
	if err != nil {
		return err
	}
	ownEpoch := max(own.Floor.Epoch(), *tried)
	beats := leading && r.open.Load() != nil
	err = c.survey(ctx, func(reply api.Claimed) time.Duration {
		switch {
		case reply.Sealed > ownEpoch:
			return quietAfterRival
		case beats && fleet.Generation(reply.Floor.Epoch()) <= member.Generation(): // the quorum that it hears of is this one
			return 0
		}
		return quietAfter
	})
	if err == nil {
		err = c.checkNotRebuilt(ctx)
	}
	if err != nil {
		return err
	}
	disk, err := etcddir.ReadRecent(r.dir.data())
	if err == nil {
		_, err = c.topUp(ctx, *disk)
	}
	// Meanwhile it may have found a leader, have rejoined, or have lost to a rival, whose new ledger its seals would stop.
	m := r.notes.get()
	overtaken := m.Member != member || r.barred(m) != "" || r.newestGeneration() > newest
	if overtaken || !leading && r.hasLeader(r.state.Load().server) {
		return nil
	} else if err != nil {
		return err
	}
	generation := generationAfter(max(newest, fleet.Generation(c.sealed)), time.Now(), uint32(slices.Index(r.peers.names(), r.self)))
	*tried = fleet.Epoch(generation)
	if r.worksAfterTakeover() {
		r.bid.Store(uint64(generation))
	}
	surveyed := time.Now()
	if err := c.seal(ctx, *tried); err != nil {
		return err
	}
	sealed := time.Now()
	r.seize()
	defer r.data.Unlock()
	m = r.notes.get()
	if why := r.barred(m); why != "" {
		return fleet.Refuse(fleet.Sealed, "its replica %s", why)
	}
	if disk, err = examine(r.dir, m); err != nil {
		return err
	}
	tail, err := c.topUp(ctx, *disk)
	if err == nil {
		err = r.goOnAlone(generation, tail, c.freshest.History.Floor())
	}
	if err == nil {
		s.tookOver.Store(true)
		slog.Warn("this operator has taken the ledger over", "operator", r.self, "generation", generation, "fetched", len(tail.Entries), "wentBack", tail.from != nil,
			"survey", surveyed.Sub(began), "seal", sealed.Sub(surveyed), "rewrite", time.Since(sealed))
	}
	return err
}

// seize stops etcd, and locks the data directory.
func (r *replica) seize() {
	for !r.data.TryLock() {
		if interrupt := r.interrupt.Load(); interrupt != nil {
			(*interrupt)()
		}
		time.Sleep(time.Millisecond)
	}
}

// goOnAlone makes the stopped replica, with a tail, the only voter of a generation. The database is copied only if it must go back.
func (r *replica) goOnAlone(generation fleet.Generation, tail topUp, inherits fleet.LedgerFloor) error {
	r.disk = nil
	t := target(fleet.AsSource, fleet.NewMemberID(generation, 1))
	t.Name, t.PeerURL, t.Origin = string(r.self), r.peers.url(r.self), fleet.Origin{Log: fleet.LogAt(tail.Last()), Revision: tail.reaches}
	t.From = tail.from
	if len(tail.Entries) > 0 {
		var text bytes.Buffer
		_ = saves.WriteTail(&text, tail.After, tail.Entries) // a buffer takes everything
		t.Tail, t.Origin.Tail = r.dir.path("tail"), []fleet.Stretch{{After: tail.After, Last: tail.Last()}}
		defer os.Remove(t.Tail)
		if err := os.WriteFile(t.Tail, text.Bytes(), 0o600); err != nil {
			return err
		}
	}
	if err := r.notes.update(func(m *manifest) { m.Begins, m.Inherits = generation, inherits }); err != nil {
		return err
	}
	if err := etcddir.Rewrite(r.dir.data(), t); err != nil {
		return err
	}
	r.answers.forgetAll()
	return r.finishTakeover()
}

// finishTakeover makes the manifest agree with the data, which a takeover that was killed may or may not have rewritten.
func (r *replica) finishTakeover() error {
	was := r.notes.get()
	if was.Begins <= was.Member.Generation() {
		return nil
	}
	owner, err := walfile.Owner(r.dir.data())
	if err == nil {
		err = etcddir.EndRewrite(r.dir.data())
	}
	if unlessFinding(err) != nil {
		return err
	}
	return r.notes.update(func(m *manifest) {
		m.Begins, m.Inherits = 0, fleet.LedgerFloor{}
		if owner.Member.Generation() == was.Begins {
			*m = m.succeed(owner.Member)
			m.Begins, m.Inherits = was.Begins, was.Inherits
		}
	})
}

// leadAlone spares the only voter an election's time-out.
func leadAlone(ctx context.Context, server *etcdserver.EtcdServer) {
	node := *etcdhooks.RaftNode(server)
	for ok := true; ok && server.Leader() == 0; ok = pause(ctx, 2*time.Millisecond) {
		if s := node.Status(); s.RaftState == raft.StateFollower && len(s.Config.Voters.IDs()) == 1 && s.Applied >= s.GetCommit() {
			_ = node.Campaign(ctx) // the time-out is still there
		}
	}
}

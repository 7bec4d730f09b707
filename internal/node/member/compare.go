package member

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	compareEvery = 5 * time.Second
	// compareWait is how long a follower may take to reach the leader's mark.
	compareWait = time.Minute
	// markWait is how long another member may take to give a mark that can be compared.
	markWait = 5 * time.Second
	// askAgain spaces the tries of a start whose comparison had no verdict.
	askAgain = 100 * time.Millisecond
	// vouchWait is how long a backup waits for the other voters' marks.
	vouchWait = 2 * time.Second
)

// sample is the mark of the last entry that a member has applied, and the sum of its keys as of that.
type sample struct {
	sums.Mark
	Keys   *sums.KeySum   `json:"keys,omitempty"`
	Volume fleet.VolumeID `json:"volume,omitempty"`
	// Archived is how a follower learns how much log it must hold back.
	Archived *fleet.Index `json:"archived,omitempty"`
}

var askMark = rpc.New[peering.Ref, sample]("peer/mark", pki.Member)

func (m *member) giveMark(_ context.Context, ref peering.Ref) (sample, error) {
	if err := m.others.Expect(ref); err != nil {
		return sample{}, err
	}
	applied := fleet.Index(m.node.AppliedIndex()) // first, since an install replaces the backend
	db := m.node.sums.Backend()
	mark, ok := db.MarkAt(applied)
	if !ok {
		return sample{}, fleet.Refuse(fleet.Busy, "member %s is still catching up with its own database", m.node.id())
	}
	archived, _ := m.log.Load().held.word()
	return sample{mark, db.KeysThrough(mark.Revision), m.Identity.Volume, archived}, nil
}

// compareCopies shuts the cluster if this copy and the leader's are each sound and yet differ, as
// after a bug in applying an entry. Marks are compared at one entry of the log and cover all
// history, so no compaction, restart or later write hides a difference. It reads nothing from disk.
func (m *member) compareCopies(ctx context.Context) {
	m.compareAfresh(ctx)
	var agreed fleet.Index
	for last := time.Now(); pace.NextChore(ctx); {
		_, holdsLog := m.log.Load().held.word()
		if time.Since(last) < compareEvery || fleet.Index(m.node.AppliedIndex()) == agreed && !holdsLog || m.node.Barred() || m.node.leads() {
			continue
		}
		last = time.Now()
		switch verdict, theirs, _ := m.compareWith(ctx, fleet.MemberID(m.node.Lead())); verdict {
		case sums.Same:
			agreed = theirs.Index
		case sums.Different:
			m.shutCluster(ctx)
		}
	}
}

// compareAfresh is for a copy that has just been opened, or received.
func (m *member) compareAfresh(ctx context.Context) {
	m.compareAtStart(ctx)
	m.node.compared.Store(true)
	m.gate.Wake()
}

// compareAtStart returns when the gate may open: the copy is like another voter's, there is no other, or the
// alarm is raised. One that starts with no keys gets them all from the leader.
func (m *member) compareAtStart(ctx context.Context) {
	for m.node.KV().Rev() > 1 && len(m.otherVoters()) > 0 && ctx.Err() == nil {
		changed, verdict := m.gate.Changed(), sums.Unknown
		if m.node.HasLeader() {
			verdict = m.verdictOfOthers(ctx)
		}
		switch verdict {
		case sums.Same:
			return
		case sums.Different:
			m.shutClusterSurely(ctx)
			return
		}
		select {
		case <-changed:
		case <-time.After(askAgain):
		case <-ctx.Done():
		}
	}
}

func (m *member) shutClusterSurely(ctx context.Context) {
	for !m.node.Barred() && ctx.Err() == nil {
		m.shutCluster(ctx)
		if !m.node.Barred() {
			pace.NextChore(ctx)
		}
	}
}

// verdictOfOthers takes the leader's word, or as the leader that of the first follower to give one.
func (m *member) verdictOfOthers(ctx context.Context) sums.Verdict {
	others := referees(m.node.id(), fleet.MemberID(m.node.Lead()), m.otherVoters())
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make(chan sums.Verdict, len(others))
	for _, other := range others {
		go func() {
			verdict, _ := m.awaitVerdict(ctx, other)
			verdicts <- verdict
		}()
	}
	for range others {
		if verdict := <-verdicts; verdict != sums.Unknown {
			return verdict
		}
	}
	return sums.Unknown
}

// referees are none for a joiner that has yet to learn of its leader's entry. The voters that it knows may be long dead.
func referees(self, leader fleet.MemberID, others []fleet.MemberID) []fleet.MemberID {
	return slices.DeleteFunc(others, func(other fleet.MemberID) bool { return leader != self && other != leader })
}

// vouch asks every voter, since this copy and the leader's may be wrong alike.
func (m *member) vouch(ctx context.Context, id fleet.Identity) (none fleet.Vouchers, _ error) {
	if err := m.expect(id); err != nil {
		return none, err
	} else if !m.isBooted() {
		return none, fleet.Refuse(fleet.Behind, "member %s has not booted", id.Volume)
	}
	others := m.otherVoters()
	verdicts, samples := make([]sums.Verdict, len(others)), make([]sample, len(others))
	brief, cancel := context.WithTimeout(ctx, vouchWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { verdicts[i], samples[i] = m.awaitVerdict(brief, other) })
	}
	asking.Wait()
	found := fleet.Vouchers{Volumes: []fleet.VolumeID{id.Volume}}
	for i, verdict := range verdicts {
		if verdict == sums.Different {
			m.shutCluster(ctx)
			return none, fleet.Refuse(fleet.Diverged, "%s differs from another copy, so it is not backed up", id.Volume)
		} else if verdict == sums.Same && samples[i].Volume != "" {
			found.Volumes = append(found.Volumes, samples[i].Volume)
		}
	}
	found.All = len(others) >= 2 && len(found.Volumes) > len(others)
	return found, nil
}

// awaitVerdict asks again while the other is behind this copy's database, which it soon won't be. With an error there is no verdict.
func (m *member) awaitVerdict(ctx context.Context, other fleet.MemberID) (verdict sums.Verdict, theirs sample) {
	deadline := time.Now().Add(markWait)
	_ = pace.Poll(ctx, func() (_ bool, err error) {
		if verdict, theirs, err = m.compareWith(ctx, other); fleet.ReasonOf(err) == fleet.Busy {
			err = nil
		}
		return verdict != sums.Unknown || time.Now().After(deadline), err
	})
	return verdict, theirs
}

func (m *member) shutCluster(ctx context.Context) {
	if err := m.node.raiseCorrupt(ctx); err != nil {
		slog.Warn("can't raise the alarm", "error", err)
	}
	m.gate.Wake()
}

// compareWith looks twice at a difference, since that shuts a cluster.
func (m *member) compareWith(ctx context.Context, other fleet.MemberID) (sums.Verdict, sample, error) {
	verdict, theirs, err := m.compareOnce(ctx, other)
	if verdict == sums.Different {
		verdict, theirs, err = m.compareOnce(ctx, other)
	}
	if verdict == sums.Different {
		slog.Error("this copy differs from another member's", "member", other, "entry", theirs.Index)
	}
	return verdict, theirs, err
}

// sampleOf returns another member's, once this one has applied the same entry.
func (m *member) sampleOf(ctx context.Context, other fleet.MemberID) (sample, error) {
	peer, ok := m.node.membership().Find(other)
	if !ok {
		return sample{}, fleet.Refuse(fleet.NotFound, "%s is no member", other)
	}
	ask, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	theirs, err := askMark.Call(ask, m.others.Client, peering.Address(peer), peering.RefOf(m.node.identity(), other))
	if err != nil {
		return sample{}, err
	}
	m.log.Load().held.hear(theirs.Archived)
	ctx, cancel = context.WithTimeout(ctx, compareWait)
	defer cancel()
	return theirs, m.node.awaitApplied(ctx, theirs.Index)
}

func (m *member) compareOnce(ctx context.Context, other fleet.MemberID) (sums.Verdict, sample, error) {
	theirs, err := m.sampleOf(ctx, other)
	if err != nil {
		return sums.Unknown, sample{}, err
	}
	// The keys come first, since a copy that was adopted takes up the other's history.
	db := m.node.sums.Backend()
	_, applied := db.MarkAt(theirs.Index)
	keys := db.KeysThrough(theirs.Revision)
	if applied && keys.Differs(theirs.Keys) {
		return sums.Different, theirs, nil
	}
	verdict := db.Compare(theirs.Mark)
	sweeping := verdict == sums.Same && !keys.Comparable(theirs.Keys)
	m.node.sweeping.Store(sweeping)
	if sweeping && (m.node.compared.Load() || !m.alikeOnceSwept(ctx, other, theirs.Revision)) { // it is asked again
		verdict = sums.Unknown
	}
	return verdict, theirs, nil
}

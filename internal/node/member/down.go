package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// told is the operators' last word of what is down.
type told struct {
	message.Down
	at api.Uptime
}

func (m *member) noteDown(ctx context.Context, down message.Down) (rpc.None, error) {
	if !m.isBooted() {
		return rpc.None{}, nil
	}
	m.node.port.hearing.seek(down.Members)
	m.askAfter(down.Members)
	m.brace(down.Members)
	if down.Early {
		return rpc.None{}, nil
	}
	go m.heedDown(context.WithoutCancel(ctx), m.node.port.hearing.add(down))
	return rpc.None{}, nil
}

// add joins a word to what still stands of the last. A zone may fall in pieces, and the words on those come in any order.
func (h *hearing) add(down message.Down) *told {
	now := api.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := h.told.Load(); last != nil && now.Sub(last.at) < detect.Timeout {
		standing := func(ids []fleet.MemberID) []fleet.MemberID {
			return slices.DeleteFunc(slices.Clone(ids), func(id fleet.MemberID) bool { return detect.Refuted(now.Sub(last.at), h.unheard(id, now)) })
		}
		down = message.Down{Members: union(down.Members, standing(last.Members)), Exited: union(down.Exited, standing(last.Exited)), Keepers: union(down.Keepers, last.Keepers)}
	}
	word := &told{down, now}
	h.told.Store(word)
	return word
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// unheard is called with the lock held.
func (h *hearing) unheard(id fleet.MemberID, now api.Uptime) time.Duration {
	return now.Sub(max(h.of(id).raft, h.of(id).answer))
}

// seek notes that those peers are being asked for a sign of life, unless a question of this trouble is still open.
func (h *hearing) seek(peers []fleet.MemberID) {
	now := api.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range peers {
		if peer := h.of(id); peer.sought <= max(peer.raft, peer.answer) || now.Sub(peer.sought) > detect.Timeout {
			peer.sought = now
		}
	}
}

// down returns the peers that are said to be down and have gone unheard here too, and those whose processes have ended.
func (h *hearing) down() (missed, exited []fleet.MemberID) {
	word, now := h.told.Load(), api.Now()
	if word == nil {
		return nil, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	age := now.Sub(word.at)
	missed = slices.DeleteFunc(slices.Clone(word.Members), func(id fleet.MemberID) bool {
		return !detect.Missed(age, now.Sub(h.of(id).sought), h.unheard(id, now))
	})
	exited = slices.DeleteFunc(slices.Clone(word.Exited), func(id fleet.MemberID) bool { return detect.Refuted(age, h.unheard(id, now)) })
	return missed, exited
}

// lostPeers are those that this member takes for dead. A follower hears only its leader, so while it does it knows of none.
func (m *member) lostPeers() []fleet.MemberID {
	missed, _ := m.node.port.hearing.down()
	if len(missed) == 0 || m.node.HasLeader() && !m.node.leads() && !m.node.port.frozen() && !slices.Contains(missed, fleet.MemberID(m.node.Lead())) {
		return nil
	}
	return missed
}

// lostAddresses are their peer addresses, by which a gateway knows them.
func (m *member) lostAddresses() (addresses []string) {
	for _, id := range m.lostPeers() {
		if peer, found := m.node.membership().Find(id); found {
			addresses = append(addresses, peering.Address(peer))
		}
	}
	return addresses
}

// votersBut returns the voters that are not among those, and whether they are a majority.
func (m *member) votersBut(gone []fleet.MemberID) (left []fleet.MemberID, enough bool) {
	voters := m.node.membership().Voters()
	needed := fleet.Majority(len(voters))
	left = slices.DeleteFunc(voters, func(id fleet.MemberID) bool { return slices.Contains(gone, id) })
	return left, len(left) >= needed
}

// lostMajority reports whether this voter has no need to wait for its own time-out before it raises the alarm.
func (m *member) lostMajority() bool {
	lost := m.lostPeers()
	if len(lost) == 0 || !m.node.Voter() || m.node.port.frozen() {
		return false
	}
	_, enough := m.votersBut(lost)
	return !enough
}

// markDownKeepers marks the mirrors whose keepers are said to be down.
func (m *member) markDownKeepers(all []message.MirrorStatus) []message.MirrorStatus {
	if word := m.node.port.hearing.told.Load(); word != nil {
		for i, s := range all {
			all[i].Down = slices.ContainsFunc(m.manifest.Load().Mirrors.Waits, func(l fleet.MirrorLink) bool {
				return l.ID == s.ID && slices.Contains(word.Keepers, l.Keeper)
			})
		}
	}
	return all
}

// heedDown acts on one word until that runs out, or the next has come.
func (m *member) heedDown(ctx context.Context, word *told) {
	h, generation := &m.node.port.hearing, m.node.identity().Generation()
	defer m.gate.Announce()
	defer h.told.CompareAndSwap(word, nil)
	if len(word.Keepers) > 0 {
		m.gate.Announce()
	}
	var said []fleet.MemberID
	for age := time.Duration(0); age < detect.DownLife && h.told.Load() == word && m.node.identity().Generation() == generation; age = api.Now().Sub(word.at) {
		if lost := m.lostPeers(); !slices.Equal(lost, said) {
			said = lost
			m.gate.Announce()
		}
		m.replaceLeader(ctx)
		pause := detect.NextHeed(age)
		if missed, _ := h.down(); len(missed) == len(word.Members) { // it is borne out, and only a refutation is left to see
			pause = max(pause, detect.AnswerWait)
		}
		pace.Sleep(ctx, pause)
	}
}

// rank gives this voter's turn to campaign. It is false unless the leader is down or silent, and a majority is not.
func (m *member) rank(leader uint64) (_ int, wanted bool) {
	missed, exited := m.node.port.hearing.down()
	gone := slices.Concat(missed, exited)
	if silent := m.node.port.doubts.silentLeader.Load(); silent != raft.None {
		gone = append(gone, fleet.MemberID(silent))
	}
	if len(gone) == 0 || leader != raft.None && !slices.Contains(gone, fleet.MemberID(leader)) || m.node.port.frozen() {
		return 0, false
	}
	left, enough := m.votersBut(gone)
	rank := slices.Index(left, m.node.id())
	if rank >= 0 && len(m.mirrors()) > 0 { // it is better led by one whose writes wait for no mirror
		rank += len(left)
	}
	return rank, enough && rank >= 0
}

// replaceLeader returns at once if there is no need. It goes on through later words, since a new start would cut an election short.
func (m *member) replaceLeader(ctx context.Context) {
	h, began := &m.node.port.hearing, api.Now()
	rank, wanted := m.rank(m.node.Lead())
	if !wanted || !h.electing.TryLock() {
		return
	}
	defer h.electing.Unlock()
	succession := detect.NewSuccession(rank, fleet.Term(raftStatus().GetTerm()))
	for {
		rival := h.takeRival()
		status := raftStatus()
		if _, wanted := m.rank(status.Lead); !wanted {
			return
		}
		_, last, _ := m.log.Load().progress()
		race := detect.Race{
			Since: api.Now().Sub(began), Term: fleet.Term(status.GetTerm()), Follows: status.Lead != raft.None,
			Stalled: slices.ContainsFunc(m.mirrors(), func(s message.MirrorStatus) bool { return s.Down || s.Overdue }),
			Self:    detect.Candidate{ID: m.node.id(), Last: last}, Rival: rival.Candidate,
			Split: status.RaftState == raft.StateCandidate && rival.standsIn == fleet.Term(status.GetTerm()),
		}
		m.tellRaft(ctx, succession.Next(race), status)
		pace.Sleep(ctx, max(detect.SuccessionEvery, race.Since/16))
	}
}

// takeRival returns the last voter that has asked for a vote or a pre-vote, once.
func (h *hearing) takeRival() (last rival) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last, h.rival = h.rival, last
	return last
}

package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// After longQuiet, a voter that hears nobody asks only on the beat.
	longQuiet = 5 * time.Second
	// One turn of asking counts as longestTurn at most, since the process may have been paused in it.
	longestTurn = 25 * time.Millisecond
	// wordLife is how long an answer stands for its voter, and how long one is waited for.
	wordLife = 600 * time.Millisecond
	// stallNews is when a wait for a mirror is worth telling the agent of.
	stallNews = 500 * time.Millisecond
)

// ping asks a voter of the same generation how it fares.
var ping = rpc.New[peering.Ref, detect.Word]("peer/ping", pki.Member)

// hearing is when a member last heard from whom.
type hearing struct {
	// ignored is a leader that is taken for dead, whatever it says.
	ignored atomic.Uint64
	told    atomic.Pointer[told]
	// electing is held while a leader that is down is being replaced.
	electing sync.Mutex

	mu     sync.Mutex
	leader api.Uptime
	peers  map[fleet.MemberID]*heard
	// rival has asked for a vote or a pre-vote since a leader was last heard.
	rival rival
}

type rival struct {
	detect.Candidate
	// standsIn is the term in which it has voted for itself, and zero for a pre-vote.
	standsIn fleet.Term
}

type heard struct {
	// raft is its last message of Raft's, and answer its last word. It is not asked before again.
	raft, answer, again api.Uptime
	// sought is when it was asked for a sign of life, because it was said to be down.
	sought api.Uptime
	word   detect.Word
	asking bool
}

// of is called with the lock held.
func (h *hearing) of(id fleet.MemberID) *heard {
	if h.peers == nil {
		h.peers = map[fleet.MemberID]*heard{}
	}
	if h.peers[id] == nil {
		h.peers[id] = new(heard)
	}
	return h.peers[id]
}

func (h *hearing) hear(m *raftpb.Message) {
	now := api.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	peer := h.of(fleet.MemberID(m.GetFrom()))
	peer.raft = now
	if t := m.GetType(); t == raftpb.MsgApp || t == raftpb.MsgHeartbeat || t == raftpb.MsgSnap {
		h.leader, h.rival = now, rival{}
	} else if t == raftpb.MsgPreVote || t == raftpb.MsgVote {
		h.rival = rival{Candidate: detect.Candidate{ID: fleet.MemberID(m.GetFrom()), Last: position(m.GetLogTerm(), m.GetIndex())}}
		if t == raftpb.MsgVote {
			h.rival.standsIn = fleet.Term(m.GetTerm())
		}
	}
}

// quiet is how long no leader has been heard, or else since this was first asked. It is called with the lock held.
func (h *hearing) quiet(now api.Uptime) time.Duration {
	if h.leader == 0 { // which is the machine's boot
		h.leader = now
	}
	return now.Sub(h.leader)
}

// word describes this member, and gives how long it has heard no majority by any means.
func (m *member) word(others []fleet.MemberID) (w detect.Word, alone time.Duration) {
	_, last, _ := m.log.Load().progress()
	w = detect.Word{ID: m.node.id(), Leads: m.node.leads(), Stalled: m.stalled() >= detect.Slow, Mirrored: len(m.mirrors()) > 0, Last: last, Sick: m.inSickPlace() || m.standsAside()}
	h, now := &m.node.port.hearing, api.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	var byRaft, byAny []time.Duration
	for _, id := range others {
		peer := h.of(id)
		byRaft, byAny = append(byRaft, now.Sub(peer.raft)), append(byAny, now.Sub(max(peer.raft, peer.answer)))
	}
	w.Quiet = h.quiet(now)
	if w.Leads {
		h.leader = max(h.leader, now.Add(-detect.Silence(byRaft)))
		w.Quiet = h.quiet(now)
	}
	return w, min(w.Quiet, detect.Silence(byAny))
}

func (m *member) otherVoters() []fleet.MemberID {
	return slices.DeleteFunc(m.node.membership().Voters(), func(id fleet.MemberID) bool { return id == m.node.id() })
}

func (m *member) answerPing(_ context.Context, ref peering.Ref) (detect.Word, error) {
	if err := m.others.Expect(ref); err != nil {
		return detect.Word{}, err
	}
	w, _ := m.word(m.otherVoters())
	w.Lag = m.lagAtWorst()
	return w, nil
}

// keepContact raises the alarm when the member has lost its majority, and has a leader elected at once
// when it has lost only that.
func (m *member) keepContact(ctx context.Context) {
	h := &m.node.port.hearing
	h.mu.Lock()
	h.leader = max(h.leader, api.Now())
	h.mu.Unlock()
	// asked is how long it has been asking while it ran. A process that was paused has heard nothing either.
	var asked, pause time.Duration
	var stalled bool
	for ; pace.Sleep(ctx, pause); pause = max(pause, time.Millisecond) {
		began, others := api.Now(), m.otherVoters()
		self, alone := m.word(others)
		var advice detect.Advice
		leader := fleet.MemberID(m.node.Lead())
		left := detect.Worry(leader == 0) - self.Quiet
		worried := left <= 0 && m.node.Voter() && !m.node.port.frozen()
		m.paceTicks(self.Quiet)
		if !worried {
			asked, pause = 0, beat.Until(detect.Beat)
			if left > 0 {
				pause = min(pause, left)
			}
		} else {
			pause = detect.Rest(self.Quiet, alone, leader == 0)
			if self.Quiet > longQuiet && alone > longQuiet {
				pause = pace.UntilChore()
			}
			words := m.ask(ctx, others)
			advice = detect.Advise(detect.Situation{Self: self, Voters: len(others) + 1, Leader: leader, Others: words})
			m.heed(ctx, advice)
		}
		m.node.port.yielding.Store(advice.Yield)
		alarm, waited := alone >= message.AlarmAfter && asked >= message.AlarmAfter-2*detect.Slow, m.stalled()
		if m.alarm.Swap(alarm) != alarm || stalled != (waited >= stallNews) {
			stalled = waited >= stallNews
			m.gate.Wake()
		}
		if waited > 0 && !stalled {
			pause = min(pause, stallNews-waited)
		}
		if worried {
			asked += pause + min(api.Now().Sub(began), longestTurn)
		}
	}
}

// ask pings each voter that has not just been asked, and returns the recent answers.
func (m *member) ask(ctx context.Context, voters []fleet.MemberID) (words []detect.Word) {
	h, members := &m.node.port.hearing, m.node.membership()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range voters {
		peer := h.of(id)
		// One from before the leader was last heard is of an earlier trouble.
		if age := api.Now().Sub(peer.answer); age < wordLife && peer.answer > h.leader && !h.ignores(id) {
			words = append(words, peer.word)
		}
		if voter, found := members.Find(id); found && !peer.asking && api.Now() >= peer.again {
			peer.asking, peer.again = true, api.Now().Add(detect.AskEvery)
			go func() {
				ctx, cancel := context.WithTimeout(ctx, wordLife)
				defer cancel()
				word, err := ping.Call(ctx, m.others.Client, peering.Address(voter), peering.RefOf(m.node.identity(), id))
				if err != nil {
					<-ctx.Done() // one that refuses at once is not asked more often
				}
				h.mu.Lock()
				defer h.mu.Unlock()
				peer.asking = false
				if err == nil {
					peer.answer, peer.word = api.Now(), word
				}
			}()
		}
	}
	return words
}

func (m *member) heed(ctx context.Context, a detect.Advice) {
	if !a.Forget && !a.Campaign {
		return
	}
	status := raftStatus()
	// Neither a vote that it has just given nor an election of its own is cut short.
	a.Campaign = a.Campaign && status.RaftState != raft.StateCandidate && (status.Lead == raft.None || a.Forget)
	m.tellRaft(ctx, a, status)
}

// tellRaft's messages are only short cuts, so their errors don't matter.
func (m *member) tellRaft(ctx context.Context, a detect.Advice, status raft.Status) {
	ctx, cancel := context.WithTimeout(ctx, wordLife)
	defer cancel()
	if a.Forget {
		_ = m.node.tell(ctx, m.node.id(), &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(status.GetTerm())})
	}
	if a.Campaign {
		_ = m.node.port.Campaign(ctx)
	}
}

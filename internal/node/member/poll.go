package member

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/leases"
)

// A poll's messages travel with Raft's, and never reach it. They borrow two types that Raft drops when they come from
// a peer. Index names the poll, Reject denies an answer's hold, and
// Context has the renewals.
const (
	pollQuestion = raftpb.MsgCheckQuorum
	pollAnswer   = raftpb.MsgBeat
)

// polls makes this member's polls, and answers those of others (rule 8).
type polls struct {
	node *node
	send func([]*raftpb.Message)
	// mirrors are those that the volume notes.
	mirrors func() fleet.MirrorNotes
	touches *touches
	leases  *leases.Leases
	// lull is set while endLull waits.
	lull atomic.Bool

	mu sync.Mutex
	// Calls wait for the awaited polls. None waits for last, which decides how the next round is made.
	awaited map[uint64]poll
	last    poll
	// shortlist has the voters that won a recent poll. Asking only those saves the others a sync.
	shortlist gate.Shortlist
}

type poll struct {
	*gate.Poll
	// id is random, since an answer may be for an earlier process of this member.
	id       uint64
	began    time.Time
	over     chan struct{}
	renewals leases.Polled
	term     uint64
	// unasked are the voters that are asked only if the others have not ended the poll within patience.
	unasked  []fleet.MemberID
	patience time.Duration
}

// answerPolls must be called before the server starts.
func (m *member) answerPolls() {
	p := &m.node.port.polls
	p.node, p.touches, p.leases, p.awaited = m.node, newTouches(m.node.port.share.counted(m.lock.Touch)), m.leases, map[uint64]poll{}
	p.mirrors = func() fleet.MirrorNotes { return m.manifest.Load().Mirrors }
}

// Confirm makes a round: by a poll if that wins, and otherwise by a commit.
func (n *node) Confirm(ctx context.Context) error {
	if n.port.polls.win(ctx) {
		n.port.polls.endLull()
		return nil
	}
	return n.CommitNothing(ctx)
}

func (p *polls) win(ctx context.Context) bool {
	n := p.node
	asked, wait := p.begin()
	if !wait || !p.endsInTime(asked) {
		return false
	}
	if commit := uint64(asked.Commit()); n.AppliedIndex() < commit {
		select {
		case <-n.ApplyWait(commit):
		case <-ctx.Done():
		}
	}
	return asked.Won(fleet.Index(n.AppliedIndex()), n.Terms(), n.membership().Voters())
}

// endLull sees that an entry follows soon. No call waits for it.
func (p *polls) endLull() {
	if p.lull.Swap(true) {
		return
	}
	applied := p.node.AppliedIndex()
	time.AfterFunc(gate.LongestLull, func() {
		p.lull.Store(false)
		if p.node.AppliedIndex() == applied {
			ctx, cancel := context.WithTimeout(context.Background(), livegate.BarrierLife)
			defer cancel()
			_ = p.node.CommitNothing(ctx) // or after the next poll
		}
	})
}

func (p *polls) endsInTime(asked poll) bool {
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.awaited, asked.id)
		p.last = asked
		if len(asked.unasked) == 0 && asked.Commit() != 0 {
			p.shortlist.Choose(asked.Winners())
		}
	}()
	if len(asked.unasked) > 0 {
		select {
		case <-asked.over:
			return true
		case <-time.After(asked.patience):
		}
		p.mu.Lock()
		p.shortlist.Forget()
		p.mu.Unlock()
		p.ask(asked, asked.unasked)
	}
	for late := false; !late; {
		select {
		case <-asked.over:
			return true
		case <-time.After(gate.PollPatience):
		}
		p.mu.Lock()
		late = !asked.Over() && asked.Late(time.Since(asked.began))
		p.mu.Unlock()
	}
	return false
}

// begin asks the voters if that is due, and says whether to wait for them.
func (p *polls) begin() (_ poll, wait bool) {
	term, voters := p.node.Term(), p.node.membership().Voters()
	asked := poll{Poll: gate.NewPoll(fleet.Term(term), voters), id: rand.Uint64(), term: term, began: time.Now(), over: make(chan struct{})}
	p.mu.Lock()
	asked.renewals = p.leases.TakePolled()
	due, wait := p.last.Next(asked.began.Sub(p.last.began))
	if wait {
		voters, asked.unasked = p.shortlist.Split(voters)
		asked.patience = p.shortlist.Patience()
		p.awaited[asked.id] = asked
	} else if due {
		p.last = asked
	}
	p.mu.Unlock()
	if due {
		p.ask(asked, voters)
	}
	return asked, wait
}

// ask puts a poll's question to some voters, of which this member may be one.
func (p *polls) ask(asked poll, voters []fleet.MemberID) {
	self, renewals := p.node.id(), asked.renewals.Question()
	var questions []*raftpb.Message
	for _, voter := range voters {
		if voter != self {
			questions = append(questions, &raftpb.Message{Type: pollQuestion.Enum(), From: new(uint64(self)), To: new(uint64(voter)), Term: &asked.term, Index: &asked.id, Context: renewals})
		}
	}
	p.send(questions)
	if len(questions) < len(voters) {
		p.answer(renewals, func(a gate.Answer, renewed []byte) { p.count(asked.id, self, a, renewed) })
	}
}

// hear takes a message of this generation, and reports whether it was a poll's. It waits for no disk.
func (p *polls) hear(m *raftpb.Message) bool {
	switch m.GetType() {
	case pollQuestion:
		self := uint64(p.node.id())
		p.answer(m.Context, func(a gate.Answer, renewed []byte) {
			p.send([]*raftpb.Message{{
				Type: pollAnswer.Enum(), From: &self, To: m.From, Index: m.Index, Context: renewed,
				Term: new(uint64(a.Term)), Commit: new(uint64(a.Commit)), Reject: new(!a.Holds),
			}})
		})
	case pollAnswer:
		a := gate.Answer{Term: fleet.Term(m.GetTerm()), Commit: fleet.Index(m.GetCommit()), Holds: m.Reject != nil && !*m.Reject}
		p.count(m.GetIndex(), fleet.MemberID(m.GetFrom()), a, m.Context)
	default:
		return false
	}
	return true
}

// answer asks Raft itself, whose term a freeze has stepped before the member testifies.
func (p *polls) answer(renewals []byte, reply func(_ gate.Answer, renewed []byte)) {
	mayHold := gate.MayHold(p.mirrors()) // before the term, since a member that rejoins forgets its sealed mirrors
	offered := *p.node.offers.highest.Load()
	status := raftStatus()
	a := gate.Answer{Term: fleet.Term(status.GetTerm())}
	if status.RaftState == raft.StateLeader {
		a.Commit = gate.Promised(a.Term, fleet.Index(status.GetCommit()), offered)
	} else {
		renewals = nil
	}
	go func() {
		renewed := p.leases.Lessor().RenewPolled(renewals)
		a.Holds = mayHold && p.touches.sync()
		reply(a, renewed)
	}()
}

// count leaves a poll as it is once it is over, since its caller then reads it.
func (p *polls) count(id uint64, from fleet.MemberID, a gate.Answer, renewed []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	asked, awaited := p.awaited[id]
	if !awaited {
		asked = p.last
	}
	if asked.Poll == nil || asked.id != id || asked.Over() {
		return
	}
	asked.Hear(from, a, time.Since(asked.began))
	asked.renewals.Hear(renewed, a.Term)
	if asked.Over() {
		close(asked.over)
	}
}

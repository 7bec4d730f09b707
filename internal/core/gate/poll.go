package gate

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// These choose between a poll and a commit. Neither decides whether a call is answered.
const (
	// PollPatience is the least that a poll's answers are waited for. It is longer than most commits take.
	PollPatience = 10 * time.Millisecond
	// pollRest spaces the polls that no call waits for, which only find out whether polls work again.
	pollRest = time.Second
)

// LongestLull is how long after a poll a member proposes an entry, if it has applied none. Only an entry shows up
// a voter that can't be heard, or a disk that takes no writes.
const LongestLull = time.Second

// MayHold reports whether a voter can know that its log is its own. A mirror's keeper could testify without its knowledge.
func MayHold(mirrors fleet.MirrorNotes) bool { return len(mirrors.Waits) == 0 }

// Answer is what a member that is not frozen says to a poll.
type Answer struct {
	Term fleet.Term
	// Commit is zero unless it leads.
	Commit fleet.Index
	// Holds is set if it may hold its log, and its volume has synced a write that began after the question arrived.
	// Any disk can be taken from a live machine, if only by a hypervisor, and nothing but a write shows that.
	Holds bool
}

// Poll is a round with no entry: the member asks the voters directly (rule 8).
type Poll struct {
	term    fleet.Term
	voters  []fleet.MemberID
	answers map[fleet.MemberID]Answer
	// most and last are how long a majority's answers took, and the last one.
	most, last time.Duration
}

// NewPoll begins one with the term of the last entry that the member has applied, and the voters as of then or later.
func NewPoll(term fleet.Term, voters []fleet.MemberID) *Poll {
	return &Poll{term: term, voters: voters, answers: make(map[fleet.MemberID]Answer, len(voters))}
}

// Hear takes an answer to this very poll, so long after it began.
func (p *Poll) Hear(from fleet.MemberID, a Answer, since time.Duration) {
	if !slices.Contains(p.voters, from) {
		return
	}
	p.answers[from], p.last = a, since
	if len(p.answers) == fleet.Majority(len(p.voters)) {
		p.most = since
	}
}

// Commit returns the leader's commit index, or zero until the answers show that no other leader or generation had
// taken a write when the poll began. That takes a majority which holds its logs.
func (p *Poll) Commit() (commit fleet.Index) {
	var holders int
	for _, a := range p.answers {
		if a.Term != p.term {
			continue
		}
		commit = max(commit, a.Commit)
		if a.Holds {
			holders++
		}
	}
	if holders < fleet.Majority(len(p.voters)) {
		return 0
	}
	return commit
}

// Winners returns the voters whose answers count, which are the leader and those that hold their logs, and how long they took.
func (p *Poll) Winners() (winners []fleet.MemberID, took time.Duration) {
	for _, voter := range p.voters {
		if a := p.answers[voter]; a.Term == p.term && (a.Holds || a.Commit != 0) {
			winners = append(winners, voter)
		}
	}
	return winners, p.last
}

// Over reports whether there is no answer left to wait for.
func (p *Poll) Over() bool { return len(p.answers) == len(p.voters) || p.Commit() != 0 }

// Won reports whether the round has succeeded, given what the member has applied. The terms and voters are read after that.
// A member that was behind may have asked a membership that has since been replaced.
func (p *Poll) Won(applied fleet.Index, t Terms, voters []fleet.MemberID) bool {
	commit := p.Commit()
	return commit != 0 && applied >= commit && t == Terms{p.term, p.term} && slices.Equal(voters, p.voters)
}

// Late reports whether a commit would be quicker than waiting any longer. That needs only a majority, but needs it
// twice, and a sync.
func (p *Poll) Late(since time.Duration) bool {
	if len(p.answers) < fleet.Majority(len(p.voters)) {
		return since >= RetryEvery/2
	}
	return since >= max(PollPatience, 3*p.most)
}

// Next says how the round after this poll is made. A call waits for a poll only if the last had enough answers in
// time, so a slow or silent voter holds up one round, and the rest commit at once. A nil poll is none so far.
func (p *Poll) Next(since time.Duration) (poll, wait bool) {
	if p == nil {
		return true, true
	}
	enough := p.Commit() != 0
	return enough || since >= pollRest, enough && !p.Late(p.last)
}

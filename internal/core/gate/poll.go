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

// Hold is what a voter knows of its log being its own, so that no recovery or other process has read it.
type Hold uint8

// The holds. They are sent between members, so their numbers are fixed.
const (
	// NoHold is a mirrored voter's: its keeper could testify for it, and it would not know.
	NoHold Hold = iota
	// Local is for a volume that never leaves its machine. It can't be read unless the voter is frozen or stopped first.
	Local
	// Synced is for any other volume, once it has taken a write that began after the question arrived.
	Synced
)

// HoldOf returns the hold that a voter may claim. For Synced it must first write to its volume.
func HoldOf(mirrors fleet.MirrorNotes, localVolume bool) Hold {
	switch {
	case len(mirrors.Waits) > 0:
		return NoHold
	case localVolume:
		return Local
	}
	return Synced
}

// Answer is what a member that is not frozen says to a poll.
type Answer struct {
	Term fleet.Term
	// Commit is zero unless it leads.
	Commit fleet.Index
	Hold   Hold
}

// Poll is a round with no entry: the member asks every voter at once (rule 8).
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
//
// A local volume is only the platform's word, and a person can move a disk all the same. So unless the majority
// has synced, every voter must answer: any one that is frozen, stopped or in a later term then ends all polls.
func (p *Poll) Commit() (commit fleet.Index) {
	var agree, hold, synced int
	for _, a := range p.answers {
		if a.Term != p.term {
			continue
		}
		agree, commit = agree+1, max(commit, a.Commit)
		if a.Hold == Local || a.Hold == Synced {
			hold++
		}
		if a.Hold == Synced {
			synced++
		}
	}
	if most := fleet.Majority(len(p.voters)); synced >= most || hold >= most && agree == len(p.voters) {
		return commit
	}
	return 0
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

package detect

import (
	"cmp"
	"time"

	"requorum/internal/core/fleet"
)

// This file decides what a voter makes of the operators' word that others are down.

const (
	// DownLife is how long that word counts. By then the voter's own time-outs have taken over.
	DownLife = 2 * Timeout
	// heartbeat is Raft's. A peer that has gone unheard for overdue has missed one.
	heartbeat = Timeout / 10
	overdue   = heartbeat + heartbeat/10
	// AnswerWait is what a peer that may be resting gets to answer in. It is asked that long before the verdict.
	AnswerWait = Timeout / 20
	// The voters that are left campaign rankApart from each other, and make way for a fitter one for yieldFor.
	rankApart, yieldFor = Timeout / 100, Timeout / 20
	// The first election is left alone for firstRound, in which two disks must sync in turn. Each later one gets half as long again.
	firstRound = Timeout / 8
	// SuccessionEvery is how often a Succession wants to be asked.
	SuccessionEvery = rankApart / 4
)

// Refuted reports whether word that a peer is down, which came so long ago, counts no more. Messages that came
// just after it may have been sent before the end, and so refute nothing.
func Refuted(told, unheard time.Duration) bool { return told >= DownLife || told-unheard > heartbeat }

// Missed reports whether the voter's own ears bear such word out. The operators hear only agents, which can fail without their members.
// asked is how long ago it asked the peer for a sign of life.
func Missed(told, asked, unheard time.Duration) bool {
	unanswered := asked >= AnswerWait && asked < unheard
	return !Refuted(told, unheard) && (unanswered && unheard >= overdue || unheard >= Beat+AnswerWait)
}

// NextHeed is how long a voter leaves word of that age before it weighs it again.
func NextHeed(told time.Duration) time.Duration { return max(rankApart/2, told/4) }

// Succession is one voter's part in replacing a leader that is known to be down. It asks only for pre-votes,
// so a majority that has had no such word keeps its leader. It asks no other voter first, since that takes handshakes.
type Succession struct {
	// turn is how long it leaves to those of a better rank.
	turn       time.Duration
	term       fleet.Term
	due, round time.Duration
	campaigned bool
}

// Candidate is a voter, and where its log ends.
type Candidate struct {
	ID   fleet.MemberID
	Last fleet.Position
}

// Race is what a voter knows of the election.
type Race struct {
	// Since is the time since the succession began.
	Since time.Duration
	Term  fleet.Term
	// Follows is set while its Raft still names the old leader, and Stalled while it can save nothing.
	Follows, Stalled bool
	// Rival, unless it is zero, has asked for a vote or a pre-vote since the last advice.
	Self, Rival Candidate
	// Split is set if both have voted for themselves in this term.
	Split bool
}

// NewSuccession is for the voter with that rank among those that are left, counted from zero.
func NewSuccession(rank int, term fleet.Term) *Succession {
	turn := time.Duration(rank) * rankApart
	return &Succession{turn: turn, term: term, due: turn, round: firstRound}
}

// Next returns what to tell Raft now.
func (s *Succession) Next(r Race) Advice {
	// Of two equal logs, the first to ask goes on. If both have asked, the lower ID does.
	tie := 1
	if s.campaigned {
		tie = cmp.Compare(r.Self.ID, r.Rival.ID)
	}
	outdone := r.Rival.ID != 0 && cmp.Or(r.Rival.Last.Compare(r.Self.Last), tie) > 0
	if r.Term != s.term {
		s.term, s.due, s.round = r.Term, r.Since+s.round+2*s.turn, s.round*3/2
	} else if outdone {
		s.due = max(s.due, r.Since+yieldFor+s.turn)
	}
	if r.Split && !outdone { // the other waits out its round
		s.due = r.Since
	}
	campaign := r.Since >= s.due && !r.Stalled
	if campaign { // it asks again, since the others refuse until they have had the word too
		s.due, s.campaigned = r.Since+max(rankApart/2, r.Since/8), true
	}
	return Advice{Forget: r.Follows, Campaign: campaign}
}

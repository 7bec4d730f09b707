// Package gate decides whether a member may answer a client (rules 8 and 11). It is pure: the member
// and the seeded simulation both tell it what they see, and do what it asks.
package gate

import (
	"errors"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
)

// Why a gate does not answer.
var (
	ErrNotVoter = errors.New("this member is not a voter")
	ErrBarred   = errors.New("this cluster's copies differ (alarm CORRUPT), and a person must choose one")
	ErrFrozen   = errors.New("this member is sealed while its cluster is being recovered")
	ErrUnopened = errors.New("this member has yet to hear that its generation has opened")
	ErrFull     = errors.New("this member is its cluster's only voter, and its mirror is full: writes resume when a second has joined")
	ErrNoLease  = errors.New("this member holds no lease")
	ErrNoLeader = errors.New("this member has no leader")
	// ErrUncompared lasts for about a round trip, or until a compaction has ended.
	ErrUncompared = errors.New("this member has started, and has yet to compare its copy with another")
	// ErrNoQuorum means that the call needs a round which has yet to succeed.
	ErrNoQuorum = errors.New("this member can't prove that its cluster has a quorum")
)

// Gate is one process's gate. Its zero value is shut.
type Gate struct {
	lease fleet.Uptime
	// opened is the latest generation that it knows to have opened.
	opened fleet.Generation
	// Rounds are numbered as they begin. These are the latest that has begun, that has succeeded,
	// that a call has waited for, and that was begun for such calls.
	begun, proved, wanted, barrier Round
	// earlier are the barriers before that one, the latest first.
	earlier [Overlapping - 1]Round
	// void is the last that began before a freeze.
	void Round
}

// View is what a member sees of itself at one moment.
type View struct {
	Now           fleet.Uptime
	Generation    fleet.Generation
	Voter, Leader bool
	// Frozen is set from a freeze until it leads or rejoins another generation.
	Frozen bool
	// Rejoined is set from when it is carried into a generation as a joiner, until it votes. It has kept
	// its clients, and a learner's rounds show as much as a voter's.
	Rejoined bool
	// Full is set if it is the only voter, and a mirror of its log is at its size limit.
	Full bool
	// Barred is set once it has applied word that its cluster's copies differ.
	Barred bool
	// Uncompared is set from a start until its copy is like another voter's, or it is the only voter.
	Uncompared bool
	// Standby is zero unless its cluster has a standby in another fleet.
	Standby standby.Permission
}

// Terms are the term of the last entry that a member has applied, and Raft's own, read after that.
type Terms struct{ Applied, Current fleet.Term }

// Committed reports whether all that was applied is known to be committed. A leader that takes this
// process for its successor on a moved volume sends that one's commit index, and Raft applies its own
// old tail up to it. A restarted lone voter has applied too little until its term has an entry.
func (t Terms) Committed() bool { return t.Applied == t.Current && t.Current != 0 }

// Shut returns why the gate takes no call, or nil.
func (g *Gate) Shut(v View) error {
	if err := g.mute(v); err != nil {
		return err
	}
	if !v.Leader {
		return ErrNoLeader
	}
	if v.Uncompared {
		return ErrUncompared
	}
	return nil
}

// Writes returns why an open gate takes no write from a tenant, or nil. A lone voter can't do without
// its mirror, so room is left there for rounds and for the changes that add a second voter (rule 15).
func (g *Gate) Writes(v View) error {
	if v.Full {
		return ErrFull
	}
	return nil
}

// Open marks a generation as opened, on the word of the ledger or of a voter that has the mark (rule 13).
// Time left on a lease is no such word: it may be from an earlier generation.
func (g *Gate) Open(generation fleet.Generation) { g.opened = max(g.opened, generation) }

// Leased reports whether the member has a lease, and the mark of its own generation.
func (g *Gate) Leased(v View) bool { return g.Opened(v) && g.LeaseLeft(v.Now) > 0 }

// Opened reports whether it has that mark.
func (g *Gate) Opened(v View) bool { return g.opened != 0 && g.opened == v.Generation }

// mute returns why not even a finished call may be answered.
func (g *Gate) mute(v View) error {
	switch {
	case !v.Voter && !v.Rejoined:
		return ErrNotVoter
	case v.Barred:
		return ErrBarred
	case v.Frozen:
		return ErrFrozen
	case !g.Opened(v):
		return ErrUnopened
	case g.LeaseLeft(v.Now) <= 0:
		return ErrNoLease
	}
	return v.Standby.Refusal(v.Now)
}

// Pass is asked before a call reads the database, and again before each reply or event leaves, since
// the process may have been paused or deposed in between. Once it has let a call read, the database has
// every write that was acknowledged, in any generation, before the call arrived.
// After ErrNoQuorum, the call may come back when the round in need has succeeded.
func (g *Gate) Pass(need *Round, v View, t Terms) error {
	if why := g.mute(v); why != nil {
		return why
	}
	if !t.Committed() {
		// What it has applied stands only if an entry of the new term comes to follow it.
		*need = g.Arrive()
	}
	if !g.Ask(*need) {
		return ErrNoQuorum
	}
	return nil
}

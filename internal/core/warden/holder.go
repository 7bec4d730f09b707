package warden

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// The shares of a lease that are left when a machine turns to the wardens. An operator renews it at five
// sixths, so each has missed that at least once. Wardens go first, so that they have time to lend.
const mintBelow, borrowBelow = 2.0 / 3, 1.0 / 2

// Holder is one life of an agent's lease. It is kept in memory only: a disk can go back in time.
type Holder struct {
	self fleet.MachineID
	// list is the newest that it has seen, since listed. The lease is that list and the time until.
	list   *List
	listed fleet.Uptime
	until  fleet.Uptime
	length time.Duration
	// read is set once it has read the ledger. Until then it may lack a fence that its last life vouched for.
	read bool
	// rounds counts them, and answered are the wardens that have answered the last.
	rounds   uint64
	answered []fleet.MachineID
}

// NewHolder returns a holder with no lease. known are wardens from an earlier life, and only say whom to borrow from.
func NewHolder(self fleet.MachineID, known fleet.WardenSet) *Holder {
	return &Holder{self: self, list: &List{Set: known}}
}

// List is the newest that it has seen.
func (h *Holder) List() *List { return h.list }

// Length is how long a whole lease is, or zero if it has yet to hear.
func (h *Holder) Length() time.Duration { return h.length }

// For returns the end of a member's lease, or zero if it has none.
func (h *Holder) For(id fleet.Identity) fleet.Uptime {
	if h.list.Stops(id) {
		return 0
	}
	return h.until
}

// Read mints a lease from a read of the ledger that began after it was asked for.
func (h *Holder) Read(asked fleet.Uptime, list *List, length time.Duration, now fleet.Uptime) {
	if asked > h.listed && list.Stamp != h.list.Stamp { // the ledger's later word stands, whatever its number
		h.list, h.listed = list, now
	}
	h.See(list, now)
	h.until, h.length, h.read = max(h.until, asked.Add(length)), length, true
}

// See keeps a list if it is newer.
func (h *Holder) See(list *List, now fleet.Uptime) {
	if list != nil && list.Number > h.list.Number {
		h.list, h.listed = list, now
	}
}

// mints reports whether it is a warden that is not mute.
func (h *Holder) mints() bool {
	return h.read && slices.ContainsFunc(h.list.Set.Wardens, func(w fleet.Warden) bool { return w.Machine == h.self })
}

// Due is when it should ask the wardens, unless an operator has answered by then.
func (h *Holder) Due() fleet.Uptime {
	below := borrowBelow
	if h.mints() {
		below = mintBelow
	}
	return h.until.Add(-time.Duration(below * float64(h.length)))
}

// Round is one asking of the wardens.
type Round struct {
	// Wardens are those to ask, until the lease is no longer due. If Mints is set, that takes a majority of them.
	Wardens []fleet.Warden
	Mints   bool
	// Has goes with each question.
	Has Stamp

	number uint64
	asked  fleet.Uptime
}

// Ask begins a round, and ends any earlier one.
func (h *Holder) Ask(now fleet.Uptime) Round {
	h.rounds, h.answered = h.rounds+1, nil
	return Round{Wardens: h.list.Set.Wardens, Mints: h.mints(), Has: h.list.Stamp, number: h.rounds, asked: now}
}

// Answer is a vote toward a new lease and a loan of the one held, in one.
type Answer struct {
	From fleet.MachineID `json:"from"`
	// List is nil if the asker has it.
	List *List `json:"list,omitempty"`
	// Vouches is set unless it is mute.
	Vouches bool          `json:"vouches,omitempty"`
	Left    time.Duration `json:"left,omitempty"`
	Length  time.Duration `json:"length,omitempty"`
}

// Answer is what it tells one who has a list.
func (h *Holder) Answer(has Stamp, now fleet.Uptime) Answer {
	return Answer{From: h.self, List: h.list.Unless(has), Vouches: h.read, Left: max(0, h.until.Sub(now)), Length: h.length}
}

// Hear takes an answer to a round. Whatever time it gives runs from the asking.
func (h *Holder) Hear(r Round, a Answer, now fleet.Uptime) {
	if a.List != nil {
		h.list, h.listed = h.list.join(a.List), now
	}
	if lent := r.asked.Add(a.Left); a.Left > 0 && lent > h.until {
		h.until, h.length = lent, a.Length
	}
	if !r.Mints || r.number != h.rounds || !a.Vouches {
		return
	}
	// An answer may have brought news of other wardens, and only those count.
	h.answered = append(h.answered, a.From)
	if CanMint(h.list.Set, func(w fleet.Warden) bool { return slices.Contains(h.answered, w.Machine) }) {
		h.until = max(h.until, r.asked.Add(h.length))
	}
}

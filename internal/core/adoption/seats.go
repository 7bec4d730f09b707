package adoption

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Seat is a place in the old cluster's membership that the fleet holds.
type Seat struct {
	URL     string  `json:"url"`
	Attempt Attempt `json:"attempt"`
	// Rank is its place in the order in which an attempt's seats are added. They are removed last first.
	Rank int `json:"rank"`
}

// Member is one that the old cluster lists. Its ID is stock etcd's, and names no generation.
type Member struct {
	ID             fleet.MemberID
	Name           string
	Learner        bool
	Peers, Clients []string
}

// Held is a seat that the old cluster lists.
type Held struct {
	Member
	Seat
}

// Membership is the old cluster's, split into its real members and the fleet's seats.
type Membership struct {
	Real []Member
	// Seats are in the order of their ranks.
	Seats []Held
}

// Split tells the record's seats from the real members. Release ddde32ba left the UID out of their names.
func (r Record) Split(listed []Member) (m Membership) {
	for _, one := range listed {
		is := func(s Seat) bool {
			return slices.Contains(one.Peers, s.URL) && slices.Contains([]string{"", r.SeatName(s.Rank), fmt.Sprint(SeatPrefix, s.Rank)}, one.Name)
		}
		if i := slices.IndexFunc(r.Seats, is); i >= 0 {
			m.Seats = append(m.Seats, Held{one, r.Seats[i]})
		} else {
			m.Real = append(m.Real, one)
		}
	}
	slices.SortFunc(m.Seats, func(a, b Held) int { return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Attempt, b.Attempt)) })
	return m
}

// SeatPrefix begins the name under which the old cluster lists a seat.
const SeatPrefix = "requorum-seat-"

const seatNames = SeatPrefix + "%d-%s"

// SeatName is given to a seat before it votes. So the old cluster itself says which votes are this adoption's, even if the record is lost.
func (r Record) SeatName(rank int) string { return fmt.Sprintf(seatNames, rank, r.UID) }

// Fenced reports whether the seats of any adoption have half of a cluster's votes.
func Fenced(listed []Member) bool {
	balance := 0
	for _, m := range (Membership{Real: listed}).Voters() {
		if strings.HasPrefix(m.Name, SeatPrefix) {
			balance++
		} else {
			balance--
		}
	}
	return balance >= 0
}

// Voters returns the real members that vote.
func (m Membership) Voters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Real), func(one Member) bool { return one.Learner })
}

// Votes counts the seats that vote.
func (m Membership) Votes() (n int) {
	for _, s := range m.Seats {
		if !s.Learner {
			n++
		}
	}
	return n
}

// Speakers returns the seats that answer Raft. So few do that every quorum still has a majority of the real
// voters. The old cluster therefore loses nothing by what a seat says or forgets, and a seat needs no disk.
// Every second one speaks, so that this is also true of each membership on the way here and back.
func (m Membership) Speakers() (ids []fleet.MemberID) {
	voters := len(m.Voters())
	spare := fleet.Majority(voters+m.Votes()) - fleet.Majority(voters)
	for _, s := range m.Seats {
		switch {
		case s.Rank%2 == 1:
		case s.Learner:
			ids = append(ids, s.ID)
		case spare > 0:
			ids, spare = append(ids, s.ID), spare-1
		}
	}
	return ids
}

// Armed reports whether every quorum needs a seat, and all seats are one attempt's. An earlier attempt
// may only be paused, and would answer for its own again.
func (m Membership) Armed(by Attempt) bool {
	return len(m.Real) > 0 && m.Votes() >= len(m.Voters()) && !slices.ContainsFunc(m.Seats, func(s Held) bool { return s.Attempt != by })
}

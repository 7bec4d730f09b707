package gate

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// A shortlist is waited for twice as long as it took when it was chosen, within these bounds. The upper one is all
	// that a slow or silent voter can add to a call.
	leastPatience, mostPatience = 2 * time.Millisecond, PollPatience
	// shortlistUses is how many questions go to one shortlist before everyone is asked again, in case others are now quicker.
	shortlistUses = 32
)

// Shortlist saves asking every voter a question that a few can settle. It has those whose answers settled it when
// everyone was last asked. The others are asked as well once those are late, so it decides only how soon an answer
// comes, and never whether it is right. The zero value asks everyone.
type Shortlist struct {
	quickest []fleet.MemberID
	took     time.Duration
	uses     int
}

// Split returns the voters to ask now, and the rest, who are asked if the question is still open after Patience.
func (s *Shortlist) Split(voters []fleet.MemberID) (first, rest []fleet.MemberID) {
	for _, voter := range voters {
		if slices.Contains(s.quickest, voter) {
			first = append(first, voter)
		} else {
			rest = append(rest, voter)
		}
	}
	if s.uses++; len(first) == 0 || len(first) < len(s.quickest) || s.uses > shortlistUses {
		return voters, nil
	}
	return first, rest
}

// Patience is how long the first voters have to themselves.
func (s *Shortlist) Patience() time.Duration { return min(max(2*s.took, leastPatience), mostPatience) }

// Choose takes the voters who settled a question that everyone was asked at once, and how long they took.
func (s *Shortlist) Choose(quickest []fleet.MemberID, took time.Duration) {
	*s = Shortlist{quickest: quickest, took: took}
}

// Forget makes the next question go to everyone. It is for a shortlist that was late.
func (s *Shortlist) Forget() { *s = Shortlist{} }

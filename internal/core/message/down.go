package message

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Down tells a member which of those that it works with are held to be down now. It is a hint, and waives no rule.
type Down struct {
	// Members are in a rack or zone that most operators have stopped hearing, and so are Keepers.
	Members []fleet.MemberID  `json:"members,omitempty"`
	Keepers []fleet.MachineID `json:"keepers,omitempty"`
	// Exited are the members whose agents say that their processes have ended.
	Exited []fleet.MemberID `json:"exited,omitempty"`
	// Early is set if there is no verdict yet. The member only asks those peers for a sign of life, so that it has missed them by then.
	Early bool `json:"early,omitempty"`
}

// Equal reports whether both name the same, in the same order.
func (d Down) Equal(e Down) bool {
	return d.Early == e.Early && slices.Equal(d.Members, e.Members) && slices.Equal(d.Keepers, e.Keepers) && slices.Equal(d.Exited, e.Exited)
}

package api

import (
	"requorum/internal/core/activity"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// AskActivity is answered by an agent, from memory. Operators ask when they have time, so none of this is in a report.
var AskActivity = rpc.New[ActivityRequest, Activity]("agent/activity", pki.Operator)

// ActivityRequest asks for the copies, and for the readings too unless OnlyCopies is set.
type ActivityRequest struct {
	OnlyCopies bool `json:"onlyCopies,omitzero"`
}

// Activity is what a machine's members are doing.
type Activity struct {
	// Readings has the runs that have counted anything, and for a while those that have ended.
	Readings []activity.Reading `json:"readings,omitempty"`
	Copies   []activity.Copy    `json:"copies,omitempty"`
}

// Followed is one line of FollowMember's stream.
type Followed struct {
	message.MemberState
	// Reading is set if it has changed since the stream last gave it.
	Reading *activity.Reading `json:"reading,omitzero"`
	// Copy is set while the member receives one.
	Copy *activity.Copy `json:"copy,omitzero"`
}

package fleet

// A standby cluster follows a cluster of another fleet, its source, and can be promoted in that one's place (rule 26).
// It has nothing to do with the standbys of a will, which are mirrors.

// StandbyID names one standby cluster, from when it is added until it is promoted or removed.
type StandbyID string

// StandbyFate is what the standby's backup store says of it. The zero value says nothing.
type StandbyFate string

// The fates. Only the first can change.
const (
	StandbyFollows  StandbyFate = "follows"
	StandbyPromoted StandbyFate = "promoted"
	StandbyRemoved  StandbyFate = "removed"
)

// Binds reports whether a source's members must mind such a standby.
func (f StandbyFate) Binds() bool { return f == StandbyFollows || f == StandbyPromoted }

// Cause says to people why a source with such a standby is shut.
func (f StandbyFate) Cause() Reason {
	if f == StandbyPromoted {
		return "replaced-by-a-standby"
	}
	return "waiting-to-hear-of-a-standby"
}

// StandbyCluster is what a source's record has of its standby.
type StandbyCluster struct {
	ID StandbyID `json:"id"`
	// Store is the URL of the standby's backup store, where the source asks about it.
	Store string      `json:"store"`
	Fate  StandbyFate `json:"fate"`
}

package mirror

import "requorum/internal/core/fleet"

// Hello is a keeper's answer to a new connection: what it holds, and where it should begin if that is no use.
type Hello struct {
	Hard Hard        `json:"hard"`
	Log  fleet.Log   `json:"log"`
	From fleet.Index `json:"from"`
}

// Align returns the save that makes a mirror equal to the member's state, less the entries: the caller
// adds those after save.After. The volume wins, so whatever else the mirror has from there on goes.
func (s State) Align(theirs Hello) Save {
	after, ok := s.Log.Shared(theirs.Log)
	if !ok || theirs.Log.Last.Index == 0 {
		// A log's base must be committed.
		after = s.Log.After(min(theirs.From, s.Hard.Commit)).Base
	}
	return Save{Hard: s.Hard, After: after, Changes: s.Changes, Config: s.Config}
}

// Forgot reports whether a mirror has neither the last save that it answered, which ended at held, nor the one
// in flight. It may have forgotten a seal too, so the member does not align it again.
func (s State) Forgot(theirs Hello, held fleet.Position) bool {
	return theirs.Log.Last != held && theirs.Log.Last != s.Log.Last
}

// Outrun reports whether a mirror has more than the volume of a member that is starting. That may be a save which
// never ended, or one that the volume has undone, so the member neither aligns it nor starts beside it.
func (s State) Outrun(theirs Hello) bool {
	if theirs.Hard.Term == s.Hard.Term && theirs.Hard.Vote != 0 && theirs.Hard.Vote != s.Hard.Vote {
		return true
	}
	return theirs.Hard.Term > s.Hard.Term || theirs.Log.Last.Compare(s.Log.Last) > 0
}

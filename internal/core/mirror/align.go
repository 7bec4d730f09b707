package mirror

import (
	"cmp"

	"requorum/internal/core/fleet"
)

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
	return Save{Hard: s.Hard, After: after, Changes: s.Changes, Config: s.Config, Certificate: s.Certificate}
}

// Forgot reports whether a mirror has neither the last save that it answered, which ended at held, nor the one
// in flight. It may have forgotten a seal too, so the member does not align it again.
func (s State) Forgot(theirs Hello, held fleet.Position) bool {
	return theirs.Log.Last != held && theirs.Log.Last != s.Log.Last
}

// ForgotFloor is Forgot for a member that is starting, and knows only its floor. With none it asks for the volume's commit,
// and may so give up a mirror that lacks only the saves in flight. A keeper refuses an empty mirror by itself.
func (s State) ForgotFloor(theirs Hello, floor fleet.Index) bool {
	return theirs.Log.Last.Index != 0 && theirs.Log.Last.Index < cmp.Or(floor, s.Hard.Commit)
}

// Outrun reports whether a mirror has more than the volume of a member that is starting. That may be a save which
// never ended, or one that the volume has undone, so the member takes it before it aligns the mirror or starts.
func (s State) Outrun(theirs Hello) bool {
	if theirs.Hard.Term == s.Hard.Term && theirs.Hard.Vote != 0 && theirs.Hard.Vote != s.Hard.Vote {
		return true
	}
	return theirs.Hard.Term > s.Hard.Term || theirs.Log.Last.Compare(s.Log.Last) > 0
}

// TopUp returns the save that gives a volume all that such a mirror has, less the entries: the caller adds the mirror's
// from save.After to last. There is none across a gap, as a snapshot leaves, or from a mirror that contradicts the volume.
func (s State) TopUp(theirs Hello) (save Save, last fleet.Position, possible bool) {
	hard := theirs.Hard
	if hard.Term < s.Hard.Term || hard.Term == s.Hard.Term && s.Hard.Vote != 0 && s.Hard.Vote != hard.Vote {
		return Save{}, last, false
	}
	after, joined := s.Log.Shared(theirs.Log)
	if last = theirs.Log.Last; after == last { // it has only a term or a vote more
		after, last = s.Log.Last, s.Log.Last
	}
	hard.Commit = max(s.Hard.Commit, min(hard.Commit, theirs.Log.Last.Index))
	return Save{Hard: hard, After: after}, last, joined && after.Index >= s.settled()
}

// settled is the last entry of the log that is known to be committed. The database may know more than the log.
func (s State) settled() fleet.Index {
	if s.Config != nil && s.Log.Has(s.Config.At) {
		return max(s.Hard.Commit, s.Config.At.Index)
	}
	return min(s.Hard.Commit, s.Log.Last.Index)
}
